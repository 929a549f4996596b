//! Writes the node's log lines from a thread of its own. Standard error may be a file on a disk
//! that hangs or is full, or a pipe that nobody reads, and no protocol may wait or fail for that.

use std::cell::RefCell;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use stratum_access::AUDIT;

/// Further lines are dropped, and counted.
const LINES_WAITING_MAX: usize = 4096;
const FLUSH_WAIT_MAX: Duration = Duration::from_secs(1);

thread_local! {
    /// Set while the log's own thread makes a line.
    static OWN_NOTE: RefCell<Option<Vec<u8>>> = const { RefCell::new(None) };
}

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
                let is_lost = sink.write_all(&line).is_err();
                let count = dropped.swap(0, Relaxed) + u64::from(is_lost);
                if count > 0 && sink.write_all(&note_of_dropped(count)).is_err() {
                    dropped.fetch_add(count, Relaxed);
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

/// In the log's own format. It passes by the queue, which may still be full, and no filter drops its target.
fn note_of_dropped(count: u64) -> Vec<u8> {
    OWN_NOTE.set(Some(Vec::new()));
    tracing::warn!(target: AUDIT, "{count} lines of this log were dropped, as it was blocked");
    OWN_NOTE.take().unwrap_or_default()
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        // A thread that is ending has no such variable.
        let add_to_note =
            |note: &RefCell<Option<Vec<u8>>>| note.borrow_mut().as_mut().map(|it| it.extend(line));
        let is_note = OWN_NOTE.try_with(add_to_note) == Ok(Some(()));
        if !is_note && self.lines.try_send((line.to_vec(), None)).is_err() {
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
