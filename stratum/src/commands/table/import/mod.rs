//! `stratum table import`.
//!
//! The input is taken a chunk at a time. Other threads parse the next few chunks while one is
//! written, and a bookmark is moved past each once all of its rows are saved.

mod array;
mod bookmark;
mod chunk;
mod delimited;
mod exported;
mod format;
mod layout;
mod line;
mod missing;
mod objects;
mod records;
mod repeats;

use std::fs::File;
use std::io::{self, Cursor, Read, Seek};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, anyhow, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use stratum_client::{Description, Error, Mutation, Settings, Table};
use tokio::task::{JoinSet, spawn_blocking};

use self::bookmark::Bookmark;
use self::chunk::{Chunks, Parsed, Write};
use self::format::{Format, Malformed, Options};
use self::repeats::SeenKeys;
use crate::cluster_file::Target;

/// Each has a client and connections of its own, and so a thread here and one on each node.
pub const LANES: usize = 4;
/// In each lane. Its client gathers them into one batch for each node, and a shard into few
/// entries.
const WRITES_IN_FLIGHT: usize = 2048;
/// About the same for entries of global indexes, each of which is a part of a transaction.
const ENTRIES_IN_FLIGHT: usize = 256;
const CHUNKS_AHEAD: usize = 3;
/// The header of CSV is looked for in so much of the input.
const HEAD_BYTES: u64 = 1 << 20;

#[derive(clap::Args)]
#[command(after_help = r#"For CSV with a header, or plain JSON objects, name the key's columns:
  stratum table import hosts hosts.csv --partition rack --sort name --type cores=integer
Otherwise each line is a row as `stratum table scan --json` prints it:
  {"partition": "rack-7", "sort": "web-1", "columns": {"owner": "ada", "cores": 8}}
If an import stops, run it again to go on."#)]
pub struct Import {
    table: String,
    /// With -, the standard input, which cannot be resumed
    file: PathBuf,
    /// Where to note how far it has come [default: FILE.TABLE.bookmark]
    #[arg(long, value_name = "FILE")]
    bookmark: Option<PathBuf>,
    /// Begin at the first line, whatever the bookmark says
    #[arg(long)]
    restart: bool,
    /// Add only the rows that the table lacks, and leave the others as they are
    #[arg(long, conflicts_with = "last_wins")]
    if_absent: bool,
    #[command(flatten)]
    options: Options,
}

pub struct Imported {
    /// With those of earlier runs.
    pub rows: u64,
    /// By this run, with `--if-absent`.
    pub added: Option<u64>,
}

struct Source {
    /// From where the import is to go on.
    input: Box<dyn Read + Send>,
    format: Format,
    /// Of all of the input, if that is known.
    size: Option<u64>,
    bookmark: Bookmark,
}

/// The table, as it was when the import began.
struct Destination {
    name: String,
    id: u32,
    history: Option<u64>,
    lanes: Vec<Table>,
}

impl Import {
    pub async fn run(&self, target: &Target, settings: Settings) -> anyhow::Result<Imported> {
        // An import waits out overload, and is never refused for it.
        let settings = Settings { backing_off_max: usize::MAX, ..settings };
        let lanes = (0..LANES).map(|_| Ok(target.client(settings)?.table(&self.table)));
        let lanes = lanes.collect::<anyhow::Result<Vec<_>>>()?;
        let Description { id, history, global_indexes, .. } = lanes[0].describe().await?;
        let takes_row_ends = lanes[0].takes_row_ends().await?;
        let destination = Destination { name: self.table.clone(), id, history, lanes };
        let Source { input, format, size, mut bookmark } = self.open(&destination)?;
        let bar = progress_bar(size, bookmark.offset());
        let format = Arc::new(format);
        let mut seen = match self.options.last_wins || matches!(*format, Format::Exported) {
            true => None,
            false => Some(self.keys_before(bookmark.lines(), format.clone()).await?),
        };
        let note = format.note_on_lines();
        let stop_at = |Malformed { line, why, .. }, bookmark: &mut Bookmark| {
            let _otherwise_the_lock_stays = bookmark.settle();
            anyhow!("line {line}: {why}. {}{note}", bookmark.advice())
        };
        let mut chunks = read_ahead(input, format, bookmark.lines() + 1, self.if_absent);
        let added_rows = self.if_absent.then(Arc::<AtomicU64>::default);
        while let Some(parsed) = chunks.next().await {
            let Parsed { chunk, mut writes, rows, malformed } = parsed?;
            if !takes_row_ends {
                writes.iter_mut().for_each(Write::keep_only_times_to_live);
            }
            let added = seen.as_mut().map_or(Ok(()), |seen| seen.add(&rows));
            added.map_err(|repeat| stop_at(repeat, &mut bookmark))?;
            let lanes = match writes.first() {
                Some(first) => bookmark.fence(&destination.lanes, first).await?,
                None => destination.lanes.clone(),
            };
            let written = write_in_lanes(&lanes, writes, global_indexes.len(), &added_rows).await;
            let described = destination.lanes[0].describe().await;
            destination.check_is(&described)?;
            if let Err(why) = written.and_then(|()| Ok(described?)) {
                let advice = bookmark.advice_after(&why);
                return Err(why.context(advice));
            }
            bookmark.pass(&chunk, rows.len() as u64)?;
            bar.set_position(bookmark.offset());
            bar.set_message(format!("{} rows", bookmark.rows()));
            if let Some(malformed) = malformed {
                return Err(stop_at(malformed, &mut bookmark));
            }
        }
        bar.finish_and_clear();
        Ok(Imported { rows: bookmark.finish()?, added: added_rows.map(|it| it.load(Relaxed)) })
    }

    async fn keys_before(&self, lines: u64, format: Arc<Format>) -> anyhow::Result<SeenKeys> {
        let mut seen = SeenKeys::default();
        if lines > 0 {
            let mut chunks =
                read_ahead(Box::new(File::open(&self.file)?), format, 1, self.if_absent);
            while let Some(mut parsed) = chunks.try_next().await?
                && parsed.rows.first().is_none_or(|&(_, line)| line <= lines)
            {
                parsed.rows.retain(|&(_, line)| line <= lines);
                seen.recall(parsed.rows);
            }
        }
        Ok(seen)
    }

    fn open(&self, destination: &Destination) -> anyhow::Result<Source> {
        let name = self.file.display();
        let file = match self.file.to_str() {
            Some("-") => io::stdin().as_fd().try_clone_to_owned().map(File::from),
            _ => File::open(&self.file),
        };
        let (mut file, mut head) = (file.with_context(|| format!("cannot read {name}"))?, vec![]);
        let read = file.by_ref().take(HEAD_BYTES).read_to_end(&mut head);
        read.with_context(|| format!("cannot read {name}"))?;
        let (format, metadata) = (self.options.format(&self.file, &head)?, file.metadata()?);
        if self.file == Path::new("-") || !metadata.is_file() {
            let input = Box::new(Cursor::new(head).chain(file));
            return Ok(Source { input, format, size: None, bookmark: Bookmark::default() });
        }
        file.rewind()?;
        let usual = || format!("{name}.{}.bookmark", self.table.replace('/', "_")).into();
        let path = self.bookmark.clone().unwrap_or_else(usual);
        let options = format.fingerprint() + if self.if_absent { " if absent" } else { "" };
        let bookmark = Bookmark::open(path, destination, options, &mut file, self.restart)?;
        Ok(Source { input: Box::new(file), format, size: Some(metadata.len()), bookmark })
    }
}

impl Destination {
    /// Writes go by name. IDs are never used twice, so if this one stands they all went to it.
    fn check_is(&self, now: &Result<Description, Error>) -> anyhow::Result<()> {
        let again = "import all of them again, with --restart";
        match now {
            Ok(now) if now.history.zip(self.history).is_some_and(|(now, then)| now != then) => {
                bail!(
                    "the cluster was restored or recovered during the import, and may lack rows; {again}"
                )
            }
            Ok(now) if now.id == self.id => Ok(()),
            Ok(_) | Err(Error::NoSuchTable(_)) => {
                bail!("the table was dropped during the import, with its rows; {again}")
            }
            Err(_) => Ok(()),
        }
    }
}

fn read_ahead(
    input: Box<dyn Read + Send>,
    format: Arc<Format>,
    line: u64,
    first_wins: bool,
) -> stream::BoxStream<'static, anyhow::Result<Parsed>> {
    let (sender, parsing) = mpsc::sync_channel(CHUNKS_AHEAD);
    thread::spawn(move || {
        let mut chunks = Chunks::new(input, format.clone(), line);
        while let Some(chunk) = chunks.read().transpose() {
            let format = format.clone();
            let parse = move || chunk.map(|chunk| chunk.parse(&format, first_wins));
            if sender.send(thread::spawn(parse)).is_err() {
                return;
            }
        }
    });
    let next = |parsing: mpsc::Receiver<thread::JoinHandle<io::Result<Parsed>>>| async {
        let waiting = spawn_blocking(|| Some((parsing.recv().ok()?.join(), parsing)));
        let (parsed, parsing) = waiting.await.expect("waiting does not panic")?;
        let parsed = parsed.expect("parsing does not panic");
        Some((parsed.context("cannot read the input"), parsing))
    };
    stream::unfold(parsing, next).boxed()
}

/// With a count of `added` rows, it writes only those that are missing.
async fn write_in_lanes(
    lanes: &[Table],
    mut writes: Vec<Write>,
    global_indexes: usize,
    added: &Option<Arc<AtomicU64>>,
) -> anyhow::Result<()> {
    let rows = writes.iter().map(|write| write.mutations.len()).sum::<usize>().max(1);
    let in_flight = match global_indexes {
        0 => WRITES_IN_FLIGHT,
        count => (ENTRIES_IN_FLIGHT * writes.len() / (count * rows)).max(4),
    };
    let (share, mut writing) = (writes.len().div_ceil(lanes.len()), JoinSet::new());
    let progress = Arc::new(AtomicU64::new(0));
    for table in lanes {
        let own = writes.split_off(writes.len().saturating_sub(share));
        writing.spawn(write_all(table.clone(), own, in_flight, progress.clone(), added.clone()));
    }
    writing.join_all().await.into_iter().collect()
}

/// `progress` counts the pieces that all lanes have written.
async fn write_all(
    table: Table,
    writes: Vec<Write>,
    in_flight: usize,
    progress: Arc<AtomicU64>,
    added: Option<Arc<AtomicU64>>,
) -> anyhow::Result<()> {
    let (table, progress, added) = (&table, &*progress, added.as_deref());
    let write = |write: Write| async move {
        let first_line = write.first_line;
        let written = match added {
            Some(added) => missing::add(table, write, progress, added).await,
            None => write_in_pieces(table, write.partition, &write.mutations, progress, None).await,
        };
        written.with_context(|| format!("cannot write the partition of line {first_line}"))
    };
    stream::iter(writes).map(write).buffer_unordered(in_flight).try_collect().await
}

/// A write may prove too much work, as when an index has to read large rows that it replaces. Only
/// the shard can tell. With a count of `added` rows, it passes over those whose conditions fail.
async fn write_in_pieces(
    table: &Table,
    partition: Bytes,
    mut rest: &[Mutation],
    progress: &AtomicU64,
    added: Option<&AtomicU64>,
) -> Result<(), Error> {
    let mut count = rest.len();
    while !rest.is_empty() {
        let (piece, after) = rest.split_at(count.min(rest.len()));
        let before = progress.load(Relaxed);
        match table.write(partition.clone(), piece.to_vec()).await {
            Ok(_) => {
                progress.fetch_add(1, Relaxed);
                added.inspect(|added| _ = added.fetch_add(piece.len() as u64, Relaxed));
                rest = after;
            }
            // Others have had their turn meanwhile, as under a quota.
            Err(Error::Refused(_)) if progress.load(Relaxed) > before => {}
            Err(Error::Invalid(_) | Error::VersionDiffers) if piece.len() > 1 => {
                count = piece.len() / 2
            }
            Err(Error::VersionDiffers) if added.is_some() => rest = after,
            Err(why) => return Err(why),
        }
    }
    Ok(())
}

/// It draws only on a terminal.
fn progress_bar(size: Option<u64>, done: u64) -> ProgressBar {
    let (bar, template) = match size {
        Some(size) => {
            (ProgressBar::new(size), "{wide_bar} {percent}%  {msg}  {bytes_per_sec}  {eta} left")
        }
        None => (ProgressBar::no_length(), "{spinner} {bytes}  {msg}  {bytes_per_sec}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is right");
    let bar = bar.with_style(style).with_position(done);
    bar.reset_eta();
    bar
}
