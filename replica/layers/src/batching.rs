//! Puts all the commands that are waiting into one entry, so that they share the cost of the log
//! and of every layer below. It never waits for more.

use serde::{Deserialize, Serialize};
use stratum_stack::{
    Applied, Context, Entry, Layer, LayerTxn, Outcome, Proposal, ReplyTo, Roles, Rule,
};
use stratum_types::wire;

pub struct Batching;

impl Batching {
    /// For a layer that takes attachments, or that looks at whose command a proposal is. Below
    /// batching it would see only batches, or else keep them from forming.
    pub const SEES_EACH_COMMAND: Rule = Rule::Above(
        Self::NAME,
        "it must see each command by itself, which below that would stop all batching or miss most commands",
    );

    pub fn new(_: Context<Self>) -> Self {
        Self
    }
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    /// Of each command that follows.
    lengths: Vec<usize>,
}

impl Layer for Batching {
    const NAME: &'static str = "batching";

    type Header = Header;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        if proposals.len() < 2 || proposals.iter().any(Proposal::has_attachments) {
            return;
        }
        let lengths = proposals.iter().map(|proposal| proposal.bytes().len()).collect();
        let mut batch = Proposal::joining(proposals.iter().map(Proposal::bytes));
        batch.wrap::<Self>(&Header { lengths });
        let proposers = proposals.drain(..).map(Proposal::into_reply_to).collect();
        batch.redirect(|_| ReplyTo::new(|outcome| share_out(outcome, proposers)));
        proposals.push(batch);
    }

    fn apply(&self, txn: &mut LayerTxn, header: Header, mut rest: Entry) -> Applied {
        let mut outcomes = Vec::with_capacity(header.lengths.len());
        for length in header.lengths {
            outcomes.push(rest.split_to(length)?.apply(txn)?);
        }
        Ok(Ok(wire::encode(&outcomes)))
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.switchable();
    }
}

/// Gives each proposer its own outcome, or the failure of the whole.
fn share_out(outcome: Outcome, proposers: Vec<ReplyTo>) {
    let outcomes: Vec<Outcome> = match outcome {
        Ok(outcomes) => wire::decode_message(&outcomes).expect("`apply` has just encoded them"),
        Err(failure) => vec![Err(failure); proposers.len()],
    };
    proposers.into_iter().zip(outcomes).for_each(|(proposer, outcome)| proposer.send(outcome));
}
