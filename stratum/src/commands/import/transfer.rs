//! From a source's records to a database that serves them.

use anyhow::{Context, anyhow, bail, ensure};
use stratum_import::{Importable, Phase, Progress, RequestLimit, Status, Step, Summary};
use stratum_types::wire;

use super::destination::Destination;
use super::scratch::{RECORDS, Scratch};
use super::{Source, progress_bar};

/// So many fit in an ordinary entry, which keeps no other database of the shard waiting.
const BATCH_RECORDS_MAX: usize = 512;
const BATCH_BYTES: usize = 512 << 10;
/// Both sources allow much less, unless they are told otherwise.
const RECORD_BYTES_MAX: usize = 4 << 20;
const UNFINISHED: &str = "the import is unfinished, and the database refuses its clients. Run this \
                          again to go on, or with --discard to drop it";

pub fn import<S: Source>(
    mut source: S,
    mut destination: Destination<S::Database>,
) -> anyhow::Result<()> {
    let Status { obstacle, progress, request_limit } = destination.status()?;
    if let (Some(why), None) = (obstacle, progress) {
        bail!(not_empty(&why));
    }
    let scratch = Scratch::new()?;
    scratch.remove_when_interrupted()?;
    let reading = source.read(&scratch).context("nothing was imported")?;
    let summary =
        summarize::<S::Database>(&scratch, request_limit).context("nothing was imported")?;
    check_is_unchanged(&mut source, summary).context("nothing was imported")?;
    let mut transfer = Transfer { destination, source: summary };
    let Some(staged) = transfer.begin(reading.last_token)? else {
        println!("this source was imported before; nothing has changed");
        return Ok(());
    };
    if staged > 0 {
        eprintln!("going on after {staged} of {} records", summary.records);
    }
    let mut finish = || {
        transfer.stage(&scratch, staged)?;
        transfer.verify()?;
        check_is_unchanged(&mut source, summary)?;
        transfer.publish(reading.last_token)
    };
    match finish() {
        Ok(()) => {}
        Err(error) if error.is::<Hopeless>() => {
            transfer.discard().with_context(|| format!("{error}. So {UNFINISHED}"))?;
            return Err(error.context("nothing was imported"));
        }
        Err(error) if error.is::<Displaced>() => return Err(error),
        Err(error) => return Err(error.context(UNFINISHED)),
    }
    println!("imported and verified {}", reading.contents);
    reading.omissions.iter().for_each(|omission| println!("left out: {omission}"));
    Ok(())
}

pub fn discard<D: Importable>(mut destination: Destination<D>) -> anyhow::Result<()> {
    let unfinished = destination.status()?.progress.filter(|it| it.phase.is_some());
    let Progress { source, staged, .. } = unfinished.context("no import is unfinished")?;
    Transfer { destination, source }.discard()?;
    println!("discarded {}", super::counted(staged, "record"));
    Ok(())
}

/// What is staged can never be published.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Hopeless(String);

#[derive(Debug, thiserror::Error)]
#[error("another command has discarded this import, or published it")]
struct Displaced;

fn not_empty(why: &str) -> String {
    format!("nothing was imported, since the database is not empty: {why}")
}

fn check_is_unchanged(source: &mut impl Source, read: Summary) -> anyhow::Result<()> {
    let Some(how) = source.find_change(read)? else { return Ok(()) };
    bail!(Hopeless(format!("the source has changed: {how}. Stop all that writes to it")))
}

/// Finds any record that the database would refuse, from the import or later from the record's
/// owner, before the database is touched.
fn summarize<D: Importable>(
    scratch: &Scratch,
    limit: Option<RequestLimit>,
) -> anyhow::Result<Summary> {
    let (mut summary, bar) = (Summary::default(), progress_bar("checking", None));
    for record in scratch.values::<D::Record>(&[RECORDS]) {
        let record = record?;
        D::check_in_importer(&record).map_err(|why| anyhow!("{} {why}", D::name_of(&record)))?;
        ensure!(wire::size(&record) <= RECORD_BYTES_MAX, "{} has over 4 MiB", D::name_of(&record));
        if let Some(RequestLimit { bytes, setting }) = &limit {
            let needed = D::request_bytes(&record);
            ensure!(
                needed <= *bytes,
                "{} has {needed} bytes, so no client could write it again. First raise `{setting}` \
                 from {bytes}, under every node's [tuning]",
                D::name_of(&record)
            );
        }
        summary.add(&record);
        bar.inc(1);
    }
    Ok(summary)
}

struct Transfer<D> {
    destination: Destination<D>,
    source: Summary,
}

impl<D: Importable> Transfer<D> {
    /// How many records are staged already, unless an earlier run has published them.
    fn begin(&mut self, last_token: u64) -> anyhow::Result<Option<u64>> {
        self.destination.take(&Step::Begin(self.source)).context(UNFINISHED)?;
        let Status { progress, obstacle, .. } = self.destination.status().context(UNFINISHED)?;
        match (progress, obstacle) {
            (Some(it), _) if it.source == self.source => {
                ensure!(
                    it.phase.is_some() || last_token <= it.highest_token,
                    not_empty(
                        "these records were imported before, but the source may have given out \
                         higher revisions or zxids since. If no client uses this copy yet, empty it and \
                         import again"
                    )
                );
                Ok(it.phase.map(|_| it.staged))
            }
            (_, Some(why)) => bail!(not_empty(&why)),
            (Some(Progress { phase: Some(_), .. }), _) => bail!(
                "an import of other data is unfinished, or the source has changed since this one \
                 began; drop it with --discard, and import again"
            ),
            _ => bail!("nothing was imported, since the database was in use; try again"),
        }
    }

    fn stage(&mut self, scratch: &Scratch, mut staged: u64) -> anyhow::Result<()> {
        let bar = progress_bar("copying", Some(self.source.records)).with_position(staged);
        let mut rest = scratch.values::<D::Record>(&[RECORDS]);
        // The batch holds the records from `staged` up to `taken`.
        let (mut batch, mut taken) = (Vec::new(), 0);
        while staged < self.source.records {
            let mut bytes = batch.iter().map(wire::size).sum::<usize>();
            while batch.len() < BATCH_RECORDS_MAX && bytes < BATCH_BYTES {
                let Some(record) = rest.next().transpose()? else { break };
                if taken >= staged {
                    bytes += wire::size(&record);
                    batch.push(record);
                }
                taken += 1;
            }
            let step = Step::Stage { source: self.source, first: staged, records: batch.clone() };
            let status = self.destination.take(&step)?;
            let now = self.own_progress(status)?.staged;
            // Fewer are staged if it was discarded, and begun again.
            let done = now.checked_sub(staged).ok_or(Displaced)?;
            batch.drain(..batch.len().min(done as usize));
            staged = now;
            bar.set_position(staged);
        }
        Ok(())
    }

    /// Compares what the rows hold with what was read.
    fn verify(&mut self) -> anyhow::Result<()> {
        let bar = progress_bar("verifying", Some(self.source.records));
        let (mut found, mut cursor) = (Summary::default(), Some(Default::default()));
        while let Some(from) = cursor {
            let page = self.destination.read_back(bytes::Bytes::as_ref(&from))?;
            found.merge(page.summary);
            cursor = page.next;
            bar.set_position(found.records);
        }
        let status = self.destination.status()?;
        ensure!(self.own_progress(status)?.phase == Some(Phase::Staging), Displaced);
        let why = || format!("the copy, {found:?}, differs from the source, {:?}", self.source);
        ensure!(found == self.source, Hopeless(why()));
        Ok(())
    }

    fn publish(&mut self, last_token: u64) -> anyhow::Result<()> {
        self.destination.take(&Step::Publish { source: self.source, last_token })?;
        let status = self.destination.status()?;
        let Progress { phase, highest_token, .. } = self.own_progress(status)?;
        ensure!(phase.is_none() && last_token <= highest_token, Displaced);
        Ok(())
    }

    fn discard(&mut self) -> anyhow::Result<()> {
        self.destination.take(&Step::Discard(self.source))?;
        let left = self.destination.status()?.progress.filter(|it| it.source == self.source);
        ensure!(left.is_none(), "another command has published this import, or begun it again");
        Ok(())
    }

    fn own_progress(&self, status: Status) -> anyhow::Result<Progress> {
        let is_own =
            |it: &Progress| it.source == self.source && it.phase != Some(Phase::Discarding);
        let mut progress = status.progress.filter(is_own).ok_or(Displaced)?;
        progress.problem.take().map_or(Ok(progress), |why| bail!(Hopeless(why)))
    }
}
