//! Ships the bare logs that this node leads. The archive is the only record of progress.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stratum_log::{Record, Trimmed, Unavailable, VirtualLog};
use stratum_services::backup::{BackupError, Schedule, Vault};
use stratum_stack::{Format, WallTime};
use stratum_types::{LogId, Mark, Position};
use tokio::sync::Semaphore;

use super::catalog::{Bounds, LogCatalog, Shipment, saved_until_name};
use crate::backup::Backups;
use crate::{Node, Purpose};

/// How soon a node notices that it has come to lead a log, or has ceased to.
const TICK: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// By the records' weight. A restore appends a whole shipment at once, which the log must have room for.
const SHIPMENT_BYTES: usize = 2 << 20;
const READ_BYTES: usize = 256 << 10;
const READ_WAIT: Duration = Duration::from_secs(10);
/// For all of a node's logs together.
const SHIPMENTS_AT_ONCE: usize = 4;
/// After so many rounds it lists the archive, ships again what that has lost, and deletes what has expired.
const ROUNDS_PER_LISTING: u32 = 60;
/// A moment is refused if the log changed, and was next shipped more than this much later.
const LAG_MAX: Duration = Duration::from_secs(600);
/// Bounds that are replaced stay for so many rounds, or a listing under way could miss old and new alike.
const REPLACED_KEPT: usize = 3;

#[derive(Clone)]
struct Shipper {
    node: Node,
    log: VirtualLog,
    vault: Vault,
    schedule: Schedule,
    turns: Arc<Semaphore>,
}

/// The archive has every entry from `first` to `end`. The log had no earlier ones after the last round.
#[derive(Clone, Copy)]
struct Shipped {
    first: Position,
    end: Mark,
}

impl Node {
    /// The bare logs that a backup has, with their names. There are none during an upgrade, since the
    /// previous release neither ships one nor reads a copy of the map that names one.
    pub(in crate::backup) fn logs_to_back_up(&self) -> BTreeMap<LogId, String> {
        let map = self.map();
        let is_upgraded = map.common_format() >= Format::Third;
        let logs = map.shards.iter().filter_map(|(&id, record)| match &record.purpose {
            Purpose::Bare(name) if is_upgraded && record.stage.is_open() => {
                Some((id, name.clone()))
            }
            _ => None,
        });
        logs.collect()
    }

    /// A log on an outside engine has no sequencer, so leading falls to the first node that answers.
    fn led_log(&self, id: LogId) -> Option<VirtualLog> {
        let (log, map) = (self.log(id)?, self.map());
        let mut hosts = map.shards.get(&id)?.replicas.iter().copied();
        let first_up = || hosts.find(|&node| !self.peers().health(node).is_down());
        (log.chain().live().config.sequencer.or_else(first_up) == Some(self.id())).then_some(log)
    }
}

impl Backups {
    pub(in crate::backup) async fn keep_shipping_logs(&self, vault: &Vault, schedule: Schedule) {
        let (mut running, turns) = (BTreeMap::new(), Arc::new(Semaphore::new(SHIPMENTS_AT_ONCE)));
        loop {
            let hosted = Vec::from_iter(self.node.hosted().borrow().keys().copied());
            let has_bare_log = hosted.into_iter().any(|id| !self.node.runs_stack(id));
            let logs = if has_bare_log { self.node.logs_to_back_up() } else { BTreeMap::new() };
            let led = BTreeMap::from_iter(
                logs.into_keys().filter_map(|id| Some((id, self.node.led_log(id)?))),
            );
            running.retain(|id, _| led.contains_key(id));
            for (id, log) in led {
                running.entry(id).or_insert_with(|| {
                    let (node, vault, turns) = (self.node.clone(), vault.clone(), turns.clone());
                    let shipper = Shipper { node, log, vault, schedule, turns };
                    self.node.host().for_clients().spawn(shipper.run())
                });
            }
            self.node.host().sleep(TICK).await;
        }
    }

    /// Whether some log's backup is behind. Each call looks at one log, and `turn` stays at one that is.
    pub(in crate::backup) async fn is_a_log_behind(
        &self,
        vault: &Vault,
        schedule: Schedule,
        turn: &mut usize,
    ) -> bool {
        let logs = self.node.logs_to_back_up();
        let Some(&log) = logs.keys().nth(*turn % logs.len().max(1)) else { return false };
        let saved = LogCatalog::saved_until(vault, log).await.ok().flatten();
        let is_behind = saved
            .is_none_or(|it| it + 2 * schedule.ship_every + RETRY_PAUSE < self.node.log_time());
        *turn += usize::from(!is_behind);
        is_behind
    }
}

impl Shipper {
    async fn run(self) {
        let (host, mut complaint, mut first) = (self.node.host(), None, Position::ZERO);
        loop {
            let Err(why) = self.ship_rounds(&mut first).await else { continue };
            if complaint.replace(why.clone()).as_ref() != Some(&why) {
                tracing::warn!("the backup of {} is held up: {why}", self.log.id());
            }
            host.sleep(host.jitter(RETRY_PAUSE)).await;
        }
    }

    /// `first_kept` is where the log began at the last round that this node shipped.
    async fn ship_rounds(&self, first_kept: &mut Position) -> Result<(), BackupError> {
        let (id, host) = (self.log.id(), self.node.host());
        self.vault.check().await?;
        let catalog = LogCatalog::read(&self.vault, id).await?;
        // It harms no restore if this fails, and the shards' own deletes will tell of it.
        let _ = self.expire(&catalog).await;
        let tail = self.log.barrier().await.map_err(unavailable)?;
        let mut shipped = self.resume(&catalog, tail)?;
        let mut last = catalog.bounds.last().copied();
        // The entries that the log has lost may have been acknowledged at any moment since.
        let mut has_lost_entries = last.is_some_and(|it| self.has_left(it.end, tail));
        let (mut times, mut replaced) =
            (Vec::from_iter(catalog.bounds.iter().map(|it| it.time)), VecDeque::new());
        drop(catalog);
        for _ in 0..ROUNDS_PER_LISTING {
            let (began, time) = (host.now(), self.node.log_time());
            let kept = self.log.bounds().await.map_err(unavailable)?;
            if self.has_left(shipped.end, kept.end) {
                return Err(parted());
            }
            // A folder that is no longer mounted takes writes as before.
            self.vault.check().await?;
            while shipped.end.position < kept.end {
                shipped = self.ship_entries(shipped, kept.end).await?;
            }
            let trimmed_before =
                last.map_or(kept.start, |it| it.first.max(*first_kept).min(kept.start));
            let (first, end) = (shipped.first.max(trimmed_before), shipped.end);
            let unchanged = last.filter(|it| (it.first, it.end) == (first, end) && it.time <= time);
            let since = match unchanged {
                _ if std::mem::take(&mut has_lost_entries) => time,
                Some(last) => last.since,
                None => last_round_before(time, &times),
            };
            let bounds =
                Bounds { number: last.map_or(0, |it| it.number + 1), since, time, first, end };
            self.vault.put(&bounds.name(id), &()).await?;
            self.vault.put(&saved_until_name(id), &time).await?;
            (last, *first_kept) = (Some(bounds), kept.start);
            times.push(time);
            replaced.extend(unchanged);
            if replaced.len() > REPLACED_KEPT
                && let Some(old) = replaced.pop_front()
            {
                let _it_is_tried_again_with_what_has_expired =
                    self.vault.delete(&old.name(id)).await;
            }
            host.sleep_until(began + self.schedule.ship_every).await;
        }
        Ok(())
    }

    /// Goes on from the furthest shipment of this history that the archive has all before, or else afresh.
    fn resume(&self, catalog: &LogCatalog, tail: Position) -> Result<Shipped, BackupError> {
        let trimmed = self.log.trimmed();
        let ends = catalog.shipments.iter().map(|it| it.until);
        let mut own = ends.filter(|&end| end.position >= trimmed && !self.has_left(end, tail));
        match own.rfind(|&end| catalog.whole_from(end) <= trimmed) {
            Some(end) => Ok(Shipped { first: catalog.whole_from(end), end }),
            None => self.afresh_from(trimmed),
        }
    }

    fn afresh_from(&self, first: Position) -> Result<Shipped, BackupError> {
        Ok(Shipped { first, end: self.log.chain().mark_at(first).ok_or_else(parted)? })
    }

    /// Whether the log is known not to have passed through `mark`, as after a recovery.
    fn has_left(&self, mark: Mark, tail: Position) -> bool {
        mark.position > tail || self.log.chain().mark_at(mark.position).is_some_and(|it| it != mark)
    }

    /// Ships one object, unless a client has trimmed those entries.
    async fn ship_entries(&self, shipped: Shipped, goal: Position) -> Result<Shipped, BackupError> {
        let _turn = self.turns.acquire().await;
        let (mut entries, mut bytes, mut end) = (Vec::new(), 0, shipped.end);
        while end.position < goal && bytes < SHIPMENT_BYTES {
            // A hole that a recovery has left must not keep the other logs from their turns.
            let reading =
                self.node.host().timeout(READ_WAIT, self.log.read_marked(end.position, READ_BYTES));
            let lack =
                |_| BackupError::Unavailable(format!("no node gives its entry {}", end.position));
            let mut read = match reading.await.map_err(lack)? {
                Ok(read) if read.start == end => read,
                Ok(_) => return Err(parted()),
                Err(Trimmed { first_kept }) => return self.afresh_from(first_kept),
            };
            read.payloads.truncate((goal - end.position) as usize);
            end = read.end();
            bytes += read.payloads.iter().map(|it| size_of::<Record>() + it.len()).sum::<usize>();
            entries.extend(read.payloads);
        }
        let (vault, name) =
            (self.vault.clone(), Shipment { from: shipped.end, until: end }.name(self.log.id()));
        let sealing = move || (vault.seal(&name, Format::Third, &entries), name);
        let (object, name) = self.node.host().unblock(sealing).await;
        self.vault.put_sealed(&name, object).await.map(|()| Shipped { end, ..shipped })
    }

    /// The newest bounds always stay.
    async fn expire(&self, catalog: &LogCatalog) -> Result<(), BackupError> {
        let Some(newest) = catalog.bounds.last() else { return Ok(()) };
        let (id, now, mut needed) = (self.log.id(), self.node.log_time(), newest.first);
        for (old, next) in catalog.bounds.iter().zip(&catalog.bounds[1..]) {
            let is_replaced = (old.since, old.first, old.end) == (next.since, next.first, next.end)
                && old.time <= next.time
                && old.number + REPLACED_KEPT as u64 <= newest.number;
            if is_replaced || old.time < now && now - old.time > self.schedule.keep {
                self.vault.delete(&old.name(id)).await?;
            } else {
                needed = needed.min(old.first);
            }
        }
        for shipment in &catalog.shipments {
            if shipment.until.position <= needed {
                self.vault.delete(&shipment.name(id)).await?;
            }
        }
        Ok(())
    }
}

/// Times that are later than `time` came from a clock that was ahead.
fn last_round_before(time: WallTime, times: &[WallTime]) -> WallTime {
    let earliest = WallTime(time.0.saturating_sub(LAG_MAX.as_millis() as u64));
    times.iter().copied().filter(|&it| it <= time).fold(earliest, Ord::max)
}

fn unavailable(Unavailable(why): Unavailable) -> BackupError {
    BackupError::Unavailable(why)
}

fn parted() -> BackupError {
    BackupError::Unavailable("the log no longer follows on from what this node shipped".into())
}
