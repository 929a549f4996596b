//! Tells whether the transactions that were replayed are all that there were.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use stratum_namespace::model::Zxid;

use super::digest::Digest;
use super::tree::Tree;

const SNAPSHOT_ANEW: &str = "restart the ensemble, so that its leader takes a new snapshot";

pub struct History {
    pub last: Zxid,
    /// Of the tree as of `last`, if the log says.
    pub digest: Option<Digest>,
    first: Zxid,
    /// The last zxid before the log that is being replayed.
    before_log: Zxid,
    /// Transactions that are known to exist, and have not come yet.
    awaited: BTreeSet<Zxid>,
    /// Why those just after `last` may be missing.
    doubt: Option<String>,
    /// Zxids do not show where an epoch ended.
    spans_epochs: bool,
}

/// The upper half of a zxid is its epoch, which only an ensemble's elections raise.
fn epoch_of(zxid: Zxid) -> i64 {
    zxid.0 >> 32
}

/// The transactions of each epoch count from one.
fn counter_of(zxid: Zxid) -> u32 {
    zxid.0 as u32
}

impl History {
    /// It begins with a snapshot at `first`, and must pass each later zxid that is `known`.
    pub fn new(first: Zxid, known: impl Iterator<Item = Zxid>) -> Self {
        let awaited = known.filter(|&it| it > first && counter_of(it) > 0).collect();
        Self {
            last: first,
            digest: None,
            first,
            before_log: first,
            awaited,
            doubt: None,
            spans_epochs: false,
        }
    }

    pub fn begin_log_at(&mut self, zxid: Zxid) {
        self.before_log = Zxid(zxid.0.saturating_sub(1));
    }

    /// ZooKeeper begins a log with each snapshot, though under load their zxids differ a little. So
    /// a snapshot that is nearer to the last log's end than to its start may have had a later log.
    fn may_lack_last_log(&self) -> bool {
        self.last.0.abs_diff(self.first.0)
            <= self.first.0.abs_diff(self.before_log.min(self.first).0)
    }

    /// Says whether this transaction is a new one.
    pub fn advance_to(&mut self, zxid: Zxid) -> anyhow::Result<bool> {
        if zxid <= self.last {
            return Ok(false);
        }
        let (next, doubt) = (self.last.0 + 1, self.doubt.take());
        if zxid.0 != next {
            ensure!(
                counter_of(zxid) == 1,
                "it goes on at zxid {:#x}, and no file has the transactions from {next:#x} up to that",
                zxid.0
            );
            if let Some(doubt) = doubt {
                bail!(
                    "{doubt}, so transactions from zxid {next:#x} on may be missing; copy it again. \
                     If the original is the same, {SNAPSHOT_ANEW}"
                );
            }
            self.spans_epochs = true;
        }
        self.awaited.remove(&zxid);
        self.last = zxid;
        Ok(true)
    }

    pub fn doubt(&mut self, why: String) {
        self.doubt.get_or_insert(why);
    }

    pub fn check_has_no_gap(&self, tree: Tree) -> anyhow::Result<()> {
        if let Some(Zxid(zxid)) = self.awaited.first() {
            bail!("a log is missing or cut short: a snapshot has zxid {zxid:#x}, and no log has");
        }
        if let Some(stated) = self.digest.filter(|_| self.spans_epochs) {
            ensure!(
                stated == Digest::of(tree)?,
                "a log is missing, since the tree lacks the digest that ZooKeeper logged for it; \
                 copy them again. If none is, {SNAPSHOT_ANEW}"
            );
        }
        Ok(())
    }

    /// The server had begun the epoch of `elected`. The operator has `stated` the source's last zxid.
    pub fn check_end(&self, elected: Zxid, stated: Option<Zxid>) -> anyhow::Result<()> {
        let end = self.last;
        let ends = format!("these files end at zxid {:#x}", end.0);
        let confirm =
            "If that is the source's last zxid, as `srvr` shows it, give it as --last-zxid";
        match (stated, &self.doubt) {
            (Some(stated), _) if stated == end => Ok(()),
            (Some(stated), _) if stated > end && counter_of(stated) == 0 => bail!(
                "{:#x} is an election's zxid, which does not say where the transactions before it \
                 end, and {ends}. Give the highest that this message shows for any server's folder",
                stated.0
            ),
            (Some(stated), _) if stated > self.last => bail!(
                "{ends}, and lack {:#x}: a log is missing or cut short, or this server was behind \
                 its leader",
                stated.0
            ),
            (_, Some(doubt)) => bail!("{doubt}, so it may be a bad copy; {ends}. {confirm}"),
            (None, _) if epoch_of(end.max(elected)) > 0 => bail!(
                "one server of an ensemble may be behind the others, and {ends}. Give the leader's \
                 last zxid as --last-zxid: that of `srvr`, or the highest that this message shows \
                 for any server's folder"
            ),
            (None, _) if self.may_lack_last_log() => {
                bail!(
                    "no log begins with the snapshot, so the last may be missing; {ends}. {confirm}"
                )
            }
            _ => Ok(()),
        }
    }
}
