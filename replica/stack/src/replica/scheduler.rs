//! Decides which commands go to the log next, or how long they wait and why.
//!
//! It sends nothing, answers nobody and sets no timer. The [proposer](super::proposer) does.

use std::sync::Arc;
use std::time::Duration;

use stratum_host::{Host, Instant, Pace, Share};
use tokio::sync::Notify;

use super::batch_size;
use super::costly::{Costly, CostlyPace};
use super::credit::{Class, Credit, Limit};
use super::lane::Lane;
use crate::{Log, Proposal, ReplyTo};

/// No wait is longer, so that commands soon learn of an outage.
const WAIT_MAX: Duration = Duration::from_millis(50);

pub(super) enum Step {
    Send(Batch),
    /// A new command, or the end of a flight, may end the wait sooner.
    Wait(Wait),
    Idle,
}

pub(super) struct Batch {
    pub class: Class,
    pub commands: Vec<Proposal>,
}

#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub limit: Limit,
    pub until: Instant,
}

impl Wait {
    fn on(limit: Limit, now: Instant) -> Self {
        Self { limit, until: now + WAIT_MAX }
    }
}

pub(super) struct Scheduler {
    pub credit: Credit,
    common: Lane,
    bulky: Lane,
    pub costly: Costly,
    /// The classes take turns, in this order.
    turns: [Class; 3],
    pace: Pace,
    /// When the log wants the next batch of common commands, once it has been asked.
    round_due: Option<Instant>,
    /// Of the node's window, while the next bulky batch waits for it.
    share: Option<Share>,
    host: Host,
    share_granted: Arc<Notify>,
    pub costly_pace: CostlyPace,
}

impl Scheduler {
    pub fn new(host: Host, costly_pace: CostlyPace, share_granted: Arc<Notify>) -> Self {
        let (credit, bulky, costly, pace, round_due, share) = Default::default();
        let common = Lane::for_batches_of(batch_size::WEIGHT_MIN);
        let turns = [Class::Bulky, Class::Costly, Class::Common];
        Self {
            credit,
            common,
            bulky,
            costly,
            turns,
            pace,
            round_due,
            share,
            host,
            share_granted,
            costly_pace,
        }
    }

    pub fn lane(&mut self, class: Class) -> &mut Lane {
        match class {
            Class::Common => &mut self.common,
            Class::Bulky => &mut self.bulky,
            Class::Costly => &mut self.costly.lane,
            Class::Urgent => unreachable!("a layer's own entries wait in no lane"),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.common.is_empty() && self.bulky.is_empty() && self.costly.lane.is_empty()
    }

    /// The commands whose callers have gone, or are about to give up.
    pub fn take_unwanted(&mut self, now: Instant) -> Vec<Proposal> {
        let lanes = [&mut self.common, &mut self.bulky, &mut self.costly.lane];
        let unwanted = lanes.into_iter().flat_map(|lane| lane.take_unwanted(now)).collect();
        self.share.take_if(|_| self.bulky.is_empty());
        unwanted
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Proposal> + use<> {
        self.share = None;
        let lanes = [&mut self.common, &mut self.bulky, &mut self.costly.lane];
        lanes.map(Lane::take_all).into_iter().flatten()
    }

    /// Asks the log when the common commands that wait should go, unless that is known.
    pub fn reserve_round(&mut self, log: &dyn Log, is_patient: bool) {
        let overlaps = self.credit.entries_in_flight(Class::Common) > 0;
        let reserve = || log.reserve_round(self.pace.last_began(), overlaps, is_patient);
        self.round_due = (!self.common.is_empty()).then(|| self.round_due.unwrap_or_else(reserve));
    }

    /// If several classes wait, the limit that is named is that of the common commands.
    pub fn next(&mut self, now: Instant) -> Step {
        let (mut limit, mut until) = (None, now + WAIT_MAX);
        for class in self.turns {
            self.turns.rotate_left(1);
            if self.lane(class).is_empty() {
                continue;
            }
            match self.take(class, now) {
                Ok(batch) => return Step::Send(batch),
                Err(wait) => {
                    limit = limit.filter(|_| class != Class::Common).or(Some(wait.limit));
                    until = until.min(wait.until);
                }
            }
        }
        limit.map_or(Step::Idle, |limit| Step::Wait(Wait { limit, until }))
    }

    fn take(&mut self, class: Class, now: Instant) -> Result<Batch, Wait> {
        // A shard that may not send gives up its place in the node's queue.
        let asked = self.share.take_if(|_| class == Class::Bulky);
        let weight_max = self.credit.available(class, now).map_err(|it| Wait::on(it, now))?;
        match class {
            Class::Bulky => self.take_bulky(asked, weight_max, now),
            Class::Costly => self.costly.take_batch(&self.costly_pace, now),
            Class::Common | Class::Urgent => self.take_common(weight_max, now),
        }
    }

    fn take_common(&mut self, weight_max: usize, now: Instant) -> Result<Batch, Wait> {
        let overlaps = self.credit.entries_in_flight(Class::Common) > 0;
        let round_due = self.round_due.filter(|&due| now < due);
        if self.common.weight() < weight_max
            && let Some(until) = self.pace.wait_until(now, overlaps).max(round_due)
        {
            return Err(Wait { limit: Limit::Batching, until });
        }
        if let Some(until) = self.credit.apply_pace.wait_until(now) {
            return Err(Wait { limit: Limit::Apply, until });
        }
        let weight_before = self.common.weight();
        let commands = self.common.take_batch(weight_max, now);
        self.credit.apply_pace.note_sent(weight_before - self.common.weight(), now);
        self.pace.begin_round(now, commands.len());
        self.round_due = None;
        Ok(Batch { class: Class::Common, commands })
    }

    fn take_bulky(
        &mut self,
        asked: Option<Share>,
        weight_max: usize,
        now: Instant,
    ) -> Result<Batch, Wait> {
        let share = asked.unwrap_or_else(|| {
            let (client, weight) =
                self.bulky.next_client_and_weight(weight_max).expect("some wait");
            let own_bytes = self.credit.bytes_in_flight(Class::Bulky);
            self.host.ask_for_share(client, weight, own_bytes, &self.share_granted)
        });
        if !share.is_granted() {
            self.share = Some(share);
            return Err(Wait::on(Limit::Node, now));
        }
        let mut commands = self.bulky.take_batch(weight_max, now);
        share.note_sent(commands.iter().map(|proposal| proposal.bytes().len()).sum());
        if let Some(last) = commands.last_mut() {
            last.redirect(|proposer| {
                ReplyTo::new(move |outcome| {
                    if outcome.is_ok() {
                        share.note_committed();
                    }
                    proposer.send(outcome);
                })
            });
        }
        Ok(Batch { class: Class::Bulky, commands })
    }
}

#[cfg(test)]
mod tests {
    use stratum_host::Flight;
    use stratum_host::sim::Sim;

    use super::*;

    const MIB: usize = 1 << 20;

    fn scheduler(host: &Host) -> Scheduler {
        Scheduler::new(host.clone(), CostlyPace::default(), Arc::default())
    }

    fn push(scheduler: &mut Scheduler, class: Class, bytes: usize) {
        let (mut proposal, now) =
            (Proposal::joining([&vec![0; bytes][..]].into_iter()), scheduler.host.now());
        proposal.0.made = now;
        scheduler.lane(class).push(proposal, now);
    }

    /// Does what a proposer would, `millis` after the start.
    fn send(scheduler: &mut Scheduler, millis: u64) -> Result<(Class, Flight), Option<Limit>> {
        let now = scheduler.host.now() + Duration::from_millis(millis);
        match scheduler.next(now) {
            Step::Send(Batch { class, commands, .. }) => {
                let bytes = commands.iter().map(|it| it.bytes().len()).sum();
                Ok((class, scheduler.credit.spend(class, bytes, now)))
            }
            Step::Wait(Wait { limit, until }) => {
                assert!(now < until && until <= now + WAIT_MAX);
                Err(Some(limit))
            }
            Step::Idle => Err(None),
        }
    }

    fn step(scheduler: &mut Scheduler, millis: u64) -> Result<Class, Option<Limit>> {
        send(scheduler, millis).map(|(class, _)| class)
    }

    #[test]
    fn a_lone_sender_never_waits() {
        let scheduler = &mut scheduler(&Sim::new(0).host());
        for _ in 0..20 {
            push(scheduler, Class::Common, 10);
            let (class, flight) = send(scheduler, 0).unwrap();
            assert_eq!(step(scheduler, 0), Err(None));
            scheduler.credit.release(class, flight, true, scheduler.host.now());
        }
    }

    #[test]
    fn commands_gather_behind_those_in_flight() {
        let scheduler = &mut scheduler(&Sim::new(0).host());
        push(scheduler, Class::Common, 10);
        for millis in 0..8 {
            assert_eq!(step(scheduler, millis), Ok(Class::Common));
            push(scheduler, Class::Common, 10);
            let limit = if millis < 7 { Limit::Batching } else { Limit::InFlight };
            assert_eq!(step(scheduler, millis), Err(Some(limit)));
        }
    }

    #[test]
    fn classes_take_turns_and_one_without_credit_holds_up_no_other() {
        let scheduler = &mut scheduler(&Sim::new(0).host());
        (0..3).for_each(|_| push(scheduler, Class::Bulky, MIB));
        assert_eq!(step(scheduler, 0), Ok(Class::Bulky));
        assert_eq!(step(scheduler, 0), Err(Some(Limit::Log)));
        for class in [Class::Common, Class::Costly, Class::Costly] {
            push(scheduler, class, 10);
        }
        assert_eq!(step(scheduler, 0), Ok(Class::Costly));
        scheduler.credit.release_all();
        for class in [Class::Common, Class::Bulky, Class::Costly] {
            assert_eq!(step(scheduler, 0), Ok(class));
        }
    }

    #[test]
    fn the_shards_of_a_node_take_turns_at_bulk_and_at_large_costly_commands() {
        let host = Sim::new(0).host();
        let pace = CostlyPace::default();
        let mut shards =
            [(); 3].map(|()| Scheduler::new(host.clone(), pace.clone(), Arc::default()));
        let mut offer = |class| {
            shards.each_mut().map(|shard| {
                push(shard, class, MIB);
                let step = step(shard, 0);
                drop(shard.take_all());
                step
            })
        };
        let rests = Err(Some(Limit::Rest));
        assert_eq!(offer(Class::Costly), [Ok(Class::Costly), rests, rests]);
        let held = host.ask_for_share(crate::ClientId(1), 2 * MIB, 0, &Arc::default());
        assert_eq!(offer(Class::Bulky), [Err(Some(Limit::Node)); 3]);
        drop(held);
        assert_eq!(offer(Class::Bulky), [Ok(Class::Bulky); 3]);
    }
}
