//! Stops a loglet, finds an end for it, and makes all that lies below that end durable.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use stratum_log::{Awaited, LogletId, Offset, Outline, Record, Unavailable, resume_command};
use stratum_types::NodeId;

use super::handle::Native;
use super::membership::{Standing, Witness};
use super::messages::{Repair, Seal};
use super::survey::Outlooks;
use crate::copies::Progress;
use crate::wording::list;

/// Room for the fsyncs of a slow disk.
const CALL_TIME_MAX: Duration = Duration::from_secs(4);
const CHUNK_BYTES_MAX: usize = 4 << 20;

/// The servers that are durably sealed, and where each stood then.
type Sealed = BTreeMap<NodeId, (Witness, Progress)>;

/// What a seal must have heard before it picks an end.
#[derive(Clone, Copy)]
pub(super) enum Evidence<'a> {
    /// Enough to show every committed record.
    Conclusive { without: Option<&'a BTreeSet<NodeId>> },
    /// From all that answer, on whatever disks. They must still be a majority, which stops the
    /// segment: each is sealed, or is no longer in the incarnation that it trusts. If `without` is given,
    /// only those may be left out.
    WhateverIsLeft { without: Option<&'a BTreeSet<NodeId>> },
}

impl Evidence<'_> {
    /// Fails if the seal may not go on without the records of `node`.
    fn check_dispensable(self, node: NodeId, why: impl Display) -> Result<(), Unavailable> {
        match self {
            Self::WhateverIsLeft { without: Some(named) } if !named.contains(&node) => {
                Err(Unavailable(format!(
                    "the seal needs {node} ({why}), which may hold entries that no other server \
                     has. Mend it, or stop it to go on without, and give this command again"
                )))
            }
            _ => Ok(()),
        }
    }
}

enum Setback {
    /// None of the servers that hold this record could supply it.
    Unreadable(Offset),
    Failed(Unavailable),
}

impl Native {
    pub async fn check_sealable(
        &self,
        without: Option<&BTreeSet<NodeId>>,
    ) -> Result<(), Unavailable> {
        self.survey_for_seal(without).await.map_err(|awaited| self.explain(&awaited))
    }

    pub async fn survey_for_seal(&self, without: Option<&BTreeSet<NodeId>>) -> Result<(), Awaited> {
        let enough = |outlooks: &Outlooks| self.membership.can_seal(outlooks.present(), without);
        let outlooks =
            Outlooks::gather(self.peers(), self.membership.nodes().collect(), enough).await;
        if enough(&outlooks) { Ok(()) } else { Err(self.membership.awaited(outlooks.present())) }
    }

    pub async fn seal(&self, evidence: Evidence<'_>) -> Result<Offset, Unavailable> {
        let request = Seal(self.copy.id);
        let ask = |node| self.peers().call(node, &request, CALL_TIME_MAX).map(move |it| (node, it));
        let mut replies: FuturesUnordered<_> = self.membership.nodes().map(ask).collect();
        let (mut sealed, mut answers, mut committed) = (Sealed::new(), 0, Offset::ZERO);
        // A disk that the segment did not record has no say in its end, even if it is this node's.
        let is_believed = |node, incarnation| {
            matches!(evidence, Evidence::WhateverIsLeft { .. })
                || self.membership.standing(node, incarnation) != Standing::Stranger
        };
        let me = self.peers().identity();
        if !self.membership.contains(me.node) || is_believed(me.node, me.incarnation) {
            committed = self.copy.committed();
        }
        // The servers that did not supply a record, as if they ended below it.
        let (mut discounted, mut damaged) = (Vec::new(), BTreeSet::new());
        loop {
            let enough = match evidence {
                Evidence::Conclusive { without } => {
                    self.membership.is_settled_beside(&damaged, witnesses(&sealed), without)
                }
                Evidence::WhateverIsLeft { .. } => {
                    replies.is_empty() && answers >= self.membership.majority()
                }
            };
            if enough {
                match self.conclude(&sealed, committed).await {
                    Ok(Offset::ZERO) if matches!(evidence, Evidence::Conclusive { .. }) => {
                        return self.check_disks_reach_start(&sealed).map(|()| Offset::ZERO);
                    }
                    Ok(end) => return Ok(end),
                    Err(Setback::Failed(why)) => return Err(why),
                    // That is no proof that the record was not committed. But it is always safe to
                    // go on as if its holders had not answered, and to wait for others.
                    Err(Setback::Unreadable(offset)) => {
                        self.host().mark("native.seal_reply_discounted");
                        for node in holders(&sealed, offset + 1) {
                            let why = "it does not supply its records";
                            // No repair brings back what it freed after a move that has been lost.
                            if let Err(needed) = evidence.check_dispensable(node, why)
                                && !self.copies.has_freed(node, self.copy.id, offset).await
                            {
                                return Err(needed);
                            }
                            damaged.remove(&node);
                            let (witness, progress) = sealed[&node].clone();
                            discounted.push((node, witness, Progress { tail: offset, ..progress }));
                        }
                        sealed.retain(|_, (_, progress)| progress.tail <= offset);
                        continue;
                    }
                }
            }
            match replies.next().await {
                Some((node, Ok((witness, progress)))) => {
                    let nothing = Progress { tail: Offset::ZERO, committed: Offset::ZERO };
                    let progress =
                        if is_believed(node, witness.incarnation) { progress } else { nothing };
                    committed = committed.max(progress.committed);
                    answers += 1;
                    sealed.insert(node, (witness, progress));
                }
                Some((node, Err(why))) => evidence.check_dispensable(node, why)?,
                None => {
                    let Some((node, witness, progress)) = discounted.pop() else {
                        return Err(self.explain(&self.membership.awaited(witnesses(&sealed))));
                    };
                    if self.copies.has_lost(node, self.copy.id, progress.tail).await {
                        self.host().mark("native.damaged_disk_counted_as_lost");
                        damaged.insert(node);
                        sealed.insert(node, (witness, progress));
                    }
                }
            }
        }
    }

    /// For a segment that seems empty. If all of its servers went back, the log goes on only if the MetaStore went
    /// back with them. It has not if they lack the end of an earlier segment, which a trim may hide from
    /// everyone else. Each server judges by its own disk, and one that has that end will seal in its turn.
    fn check_disks_reach_start(&self, sealed: &Sealed) -> Result<(), Unavailable> {
        let LogletId { log, segment: live } = self.copy.id;
        let went_back = |node| {
            let standing = |(it, _): &(Witness, _)| self.membership.standing(node, it.incarnation);
            sealed.get(&node).map(standing) == Some(Standing::RolledBack)
        };
        let chain = self.copies.chain(log).filter(|_| self.membership.nodes().all(went_back));
        let outlines = chain.iter().flat_map(|chain| chain.outlines());
        let last = outlines.filter(|it| it.number < live && it.end > Offset::ZERO).last();
        let held = |segment| self.copies.storage.summary(LogletId { log, segment }).tail;
        match last.filter(|it| held(it.number) < it.end) {
            None => Ok(()),
            Some(Outline { number, .. }) => Err(Unavailable(format!(
                "its servers' disks have gone back to before the end of segment {number}; bring \
                 their newest disks back, or accept the loss with `stratum recover`"
            ))),
        }
    }

    /// Picks the end, given enough seals and the highest commit point that any of them knew.
    async fn conclude(&self, sealed: &Sealed, committed: Offset) -> Result<Offset, Setback> {
        if sealed.iter().any(|(node, (it, _))| self.membership.is_sequencer(*node, it.incarnation))
        {
            // It has stopped, and has said how far it committed. The rest will be appended again.
            self.host().mark("native.sequencer_vouched");
            return Ok(committed);
        }
        // Any record that any of them holds may have been committed.
        let end = sealed.values().map(|(_, it)| it.tail).fold(committed, Offset::max);
        let mut next = committed;
        while next < end && holders(sealed, end).count() < self.membership.majority() {
            let sources = holders(sealed, next + 1).collect();
            let fetching =
                self.copies.fetch::<false>(self.copy.id, sources, next..end, CHUNK_BYTES_MAX);
            let records = fetching.await.map_err(|_| Setback::Unreadable(next))?;
            let count = records.len() as u64;
            self.repair(sealed, next, committed, records).await.map_err(Setback::Failed)?;
            next += count;
        }
        Ok(end)
    }

    /// Sees that a majority holds these records.
    async fn repair(
        &self,
        sealed: &Sealed,
        first: Offset,
        committed: Offset,
        records: Vec<Record>,
    ) -> Result<(), Unavailable> {
        self.host().mark("native.tail_repaired");
        let mut holding: Vec<NodeId> = holders(sealed, first + records.len() as u64).collect();
        let request = Repair {
            loglet: self.copy.id,
            first,
            committed,
            records,
            header: self.copy.header_to_send(),
        };
        let ask = |node| self.peers().call(node, &request, CALL_TIME_MAX).map(move |it| (node, it));
        let lacking = self.membership.nodes().filter(|node| !holding.contains(node));
        let mut replies: FuturesUnordered<_> = lacking.map(ask).collect();
        while holding.len() < self.membership.majority() {
            match replies.next().await {
                Some((node, Ok(()))) => holding.push(node),
                Some((_, Err(_))) => {}
                None => {
                    let silent =
                        self.membership.nodes().filter(|it| !holding.contains(it)).collect();
                    return Err(self.explain(&Awaited { silent, ..Awaited::default() }));
                }
            }
        }
        Ok(())
    }

    fn explain(&self, Awaited { silent, lost, can_resume }: &Awaited) -> Unavailable {
        let segment = self.copy.id.segment;
        let why = match silent.is_empty() {
            true => format!(
                "too many servers of segment {segment} have lost their disks, or gone back to older \
                 copies of them, to seal it: {}",
                list(lost.clone())
            ),
            false => format!(
                "sealing segment {segment} needs more of {} to answer",
                list(silent.clone())
            ),
        };
        Unavailable(match can_resume {
            true => format!("{why}; to go on without them, run `{}`", resume_command(silent)),
            false => why,
        })
    }
}

fn witnesses(sealed: &Sealed) -> impl Iterator<Item = (NodeId, &Witness)> + Clone {
    sealed.iter().map(|(node, (witness, _))| (*node, witness))
}

/// The sealed servers that hold every uncommitted record below `end`.
fn holders(sealed: &Sealed, end: Offset) -> impl Iterator<Item = NodeId> {
    sealed.iter().filter(move |(_, (_, progress))| progress.tail >= end).map(|(node, _)| *node)
}
