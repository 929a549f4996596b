//! Writes the node's log lines from a thread of its own. Standard error may be a file on a disk
//! that hangs or is full, or a pipe that nobody reads, and no protocol may wait or fail for that.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

/// Further lines are dropped, and counted.
const LINES_WAITING_MAX: usize = 4096;
const FLUSH_WAIT_MAX: Duration = Duration::from_secs(1);

/// Each write is one line, and never waits or fails. Clones share the thread.
#[derive(Clone)]
pub(super) struct LogWriter {
    /// The sender that comes with a line is dropped once that is written.
    lines: SyncSender<(Vec<u8>, Option<SyncSender<()>>)>,
    dropped: Arc<AtomicU64>,
}

impl LogWriter {
    pub fn start(mut sink: impl Write + Send + 'static) -> io::Result<Self> {
        let (lines, waiting) = sync_channel(LINES_WAITING_MAX);
        let writer = Self { lines, dropped: Arc::default() };
        let dropped = writer.dropped.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for (line, _awaited) in waiting {
                let _nobody_to_tell = sink.write_all(&line);
                if let count @ 1.. = dropped.swap(0, Relaxed) {
                    tracing::warn!("{count} lines of this log were dropped, as it was too slow");
                }
            }
        })?;
        Ok(writer)
    }

    /// Gives the lines so far a moment to be written, before the process ends.
    pub fn finish(&self) {
        let (awaited, written) = sync_channel(0);
        if self.lines.try_send((Vec::new(), Some(awaited))).is_ok() {
            let _ = written.recv_timeout(FLUSH_WAIT_MAX);
        }
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.lines.try_send((line.to_vec(), None)).is_err() {
            self.dropped.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_sink_that_nobody_reads_holds_up_no_writer() {
        let (mut unread, sink) = io::pipe().unwrap();
        let mut writer = LogWriter::start(sink).unwrap();
        (0..4 * LINES_WAITING_MAX).for_each(|_| writer.write_all(&[b'x'; 1000]).unwrap());
        drop(writer);
        let kept = unread.read_to_end(&mut Vec::new()).unwrap() / 1000;
        assert!((LINES_WAITING_MAX..4 * LINES_WAITING_MAX).contains(&kept), "{kept}");
    }
}
