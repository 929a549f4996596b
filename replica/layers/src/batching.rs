//! Puts all the commands that are waiting into one entry, so that they share the cost of the log
//! and of every layer below. It never waits for more.

use serde::{Deserialize, Serialize};
use stratum_stack::{
    Applied, Context, Entry, Failure, Layer, LayerTxn, Outcome, Proposal, ReplyTo, Roles, Rule,
};
use stratum_types::wire;

const USUAL_OUTCOME_BYTES: usize = 16;
const PREFETCHED_TOGETHER: usize = 16;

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
        // A `Vec<Outcome>`, encoded as they come.
        let mut outcomes = Vec::with_capacity(USUAL_OUTCOME_BYTES * header.lengths.len());
        wire::encode_into(&header.lengths.len(), &mut outcomes);
        for lengths in header.lengths.chunks(PREFETCHED_TOGETHER) {
            rest.prefetch_rows(txn, lengths);
            for &length in lengths {
                wire::encode_into(&rest.split_to(length)?.apply(txn)?, &mut outcomes);
            }
        }
        Ok(Ok(outcomes.into()))
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.switchable().joins_entries(|header| header.lengths);
    }
}

/// Gives each proposer its own outcome, or the failure of the whole.
fn share_out(outcome: Outcome, proposers: Vec<ReplyTo>) {
    let all = match outcome {
        Ok(all) => all,
        Err(failure) => return proposers.into_iter().for_each(|it| it.send(Err(failure.clone()))),
    };
    let outcomes = wire::decode_message_as::<Vec<Outcome>, Vec<Result<&[u8], Failure>>>(&all);
    let outcomes = outcomes.expect("`apply` has just encoded them");
    for (proposer, outcome) in proposers.into_iter().zip(outcomes) {
        proposer.send(outcome.map(|answer| all.slice_ref(answer)));
    }
}
