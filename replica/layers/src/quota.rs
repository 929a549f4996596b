//! Keeps commands off disks that are nearly full, by their [`Priority`].
//!
//! Only the node that proposes knows of the disks, and what it decides travels in the entry, so
//! every replica does the same.

use stratum_host::{Counter, Instant};
use stratum_stack::FailureKind::DiskFull;
use stratum_stack::{
    Context, Entry, Failure, Fault, Layer, Outcome, Priority, Proposal, ReplyTo, Txn,
};

/// About what a refused command takes in the log, with the headers of the layers below.
const STAND_IN_BYTES: usize = 64;

/// Refuses commands. One that a layer below must see goes on without its body, to be refused in
/// log order: it may be a retry that is owed its first answer, or hold a place in a sequence.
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
        let Err(refusal) = quota.admit(proposal.priority(), proposal.bytes().len(), now) else {
            return Ok(());
        };
        self.refusals.inc();
        if refusal.kind != DiskFull || !proposal.has_attachments() {
            return Err(refusal);
        }
        quota.admit(Priority::Cleanup, STAND_IN_BYTES, now)?;
        self.context.host().mark("quota.refused_in_log_order");
        proposal.clear();
        proposal.wrap::<Self>(&());
        let explain = |failure: Failure| if failure.kind == DiskFull { refusal } else { failure };
        proposal
            .redirect(|proposer| ReplyTo::new(|outcome| proposer.send(outcome.map_err(explain))));
        Ok(())
    }
}

impl Layer for Quota {
    const NAME: &'static str = "quota";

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
    fn apply(&self, _: &mut Txn, (): (), _: Entry) -> Result<Outcome, Fault> {
        Ok(Err(DiskFull.because("")))
    }
}

/// Marks the entries that are proposed while new data is refused. Work that no command brings, such
/// as a timer's, learns of that from [`Txn::is_disk_full`].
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
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        if self.context.quota().is_full(self.context.host().now()) {
            proposals.iter_mut().for_each(|proposal| proposal.wrap::<Self>(&()));
        }
    }

    fn apply(&self, txn: &mut Txn, (): (), rest: Entry) -> Result<Outcome, Fault> {
        txn.set_disk_full();
        rest.apply(txn)
    }
}
