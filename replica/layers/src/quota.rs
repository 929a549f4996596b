//! Keeps commands off disks that are nearly full, by their [`Priority`].
//!
//! Only the node that proposes knows of the disks, and what it decides travels in the entry, so
//! every replica does the same.

use stratum_host::{Counter, Instant};
use stratum_stack::FailureKind::{DiskFull, Moved, Overloaded};
use stratum_stack::{
    Applied, Context, Entry, Failure, Layer, LayerTxn, Place, Priority, Proposal, ReplyTo, Rule,
};

use crate::batching::Batching;
use crate::checksum::Checksum;
use crate::liveness::Liveness;
use crate::sessions::Sessions;
use crate::split::Split;
use crate::time::Time;

/// About what a refused command takes in the log, with the headers of the layers below.
const STAND_IN_BYTES: usize = 64;
const NEVER_REFUSED: &str = "a full disk must not stop that layer's own entries";

/// Refuses commands that there is no room for, or that need a layer which is off. One that a layer
/// below must see goes on without its body, to be refused in log order: it may be a retry that is
/// owed its first answer, or hold a place in a sequence.
pub struct Quota {
    context: Context<Self>,
    refusals: Counter,
}

impl Quota {
    pub fn new(context: Context<Self>) -> Self {
        let help = "Commands that were refused or put off for want of disk space";
        Self { refusals: context.metrics().counter("disk_refusals", help), context }
    }

    /// Fails if the proposal is to go no further.
    fn admit(&self, proposal: &mut Proposal, now: Instant) -> Result<(), Failure> {
        let quota = self.context.quota();
        let refusal = match proposal.take_refusal() {
            Some(refusal) => refusal,
            None => match quota.admit(proposal.priority(), proposal.bytes().len(), now) {
                Ok(()) => return Ok(()),
                Err(refusal) => {
                    self.refusals.inc();
                    refusal
                }
            },
        };
        if refusal.kind == Overloaded || !proposal.has_attachments() {
            return Err(refusal);
        }
        quota.admit(Priority::Cleanup, STAND_IN_BYTES, now)?;
        self.context.host().mark("quota.refused_in_log_order");
        proposal.rewrite::<Self>(&(), &[]);
        let (context, place) = (self.context.clone(), proposal.place());
        let explain = move |failure: Failure| match failure.kind {
            DiskFull => Self::check_owned(&context, place).err().unwrap_or(refusal),
            _ => failure,
        };
        proposal
            .redirect(|proposer| ReplyTo::new(|outcome| proposer.send(outcome.map_err(explain))));
        Ok(())
    }

    /// A stand-in names no place, so `apply` cannot tell that a split has given its command to
    /// another shard, which may have the first answer. By now the view shows any such split.
    fn check_owned(context: &Context<Self>, place: Option<Place>) -> Result<(), Failure> {
        match place {
            Some(place) if !context.view()?.ownership().owns(place) => {
                Err(Moved.because("this shard no longer has this; send it again"))
            }
            _ => Ok(()),
        }
    }
}

impl Layer for Quota {
    const NAME: &'static str = "quota";
    const RULES: &'static [Rule] = &[
        Batching::SEES_EACH_COMMAND,
        Sessions::ANSWERS_RETRIES_FIRST,
        Rule::Above(Checksum::NAME, NEVER_REFUSED),
        Rule::Above(Time::NAME, NEVER_REFUSED),
        Rule::Above(Split::NAME, NEVER_REFUSED),
        Rule::Above(Liveness::NAME, NEVER_REFUSED),
    ];

    /// Stands in for a command that was refused.
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        let (now, mut refusals) = (self.context.host().now(), Vec::new());
        let is_refused =
            |it: &mut Proposal| self.admit(it, now).map_err(|why| refusals.push(why)).is_err();
        let refused = Vec::from_iter(proposals.extract_if(.., is_refused));
        for (proposal, why) in refused.into_iter().zip(refusals) {
            proposal.into_reply_to().send(Err(why));
        }
    }

    /// The proposer has the words.
    fn apply(&self, _: &mut LayerTxn, (): (), _: Entry) -> Applied {
        Ok(Err(DiskFull.because("")))
    }
}

/// Marks the entries that are proposed while new data is refused. Work that no command brings, such
/// as a timer's, learns of that from [`is_disk_full`](stratum_stack::Txn::is_disk_full).
pub struct DiskPressure {
    context: Context<Self>,
}

impl DiskPressure {
    pub fn new(context: Context<Self>) -> Self {
        Self { context }
    }
}

impl Layer for DiskPressure {
    const NAME: &'static str = "disk_pressure";
    const RULES: &'static [Rule] = &[
        Rule::Below(Time::NAME, "timers must learn that the disks are full"),
        Rule::Below(Liveness::NAME, "expiries must learn that the disks are full"),
    ];
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        if self.context.quota().is_full(self.context.host().now()) {
            proposals.iter_mut().for_each(|proposal| proposal.wrap::<Self>(&()));
        }
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        txn.set_disk_full();
        rest.apply(txn)
    }
}
