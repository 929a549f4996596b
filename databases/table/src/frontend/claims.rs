//! Request IDs that a caller has chosen.
//!
//! A write's answer is kept by the shard of its first part, and no other shard knows its ID. That is enough for a
//! library, which sends the same request every time. A caller may send another write under the ID, or the same parts in
//! another order. So its ID is first *claimed* at one shard, which follows from the session alone. The claim keeps a
//! digest that is the same in every order, and the order of the first try.

use futures::future::join_all;
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_serving::Served;
use stratum_stack::{Failure, FailureKind, Feature, digest_of};
use stratum_table_api::pb;

use crate::{Command, Table};

/// The `session` may show that format 9 has begun before this node has heard so.
pub(super) fn is_needed(served: &Served<Table>, id: &pb::WriteId, session: &SessionId) -> bool {
    (id.settled_below == 0 || id.claim)
        && (session.is_claimed() || served.common_format().has(Feature::RequestIdsAreClaimed))
}

/// Gives the numbers of the `parts`, in the order in which they must be sent. It fails as `Invalid` if the ID is
/// another request's, and never as `OutcomeUnknown`.
pub(super) async fn claim(
    served: &Served<Table>,
    id: WriteId,
    parts: &[Command],
) -> Result<Vec<usize>, Failure> {
    let digests = Vec::from_iter(parts.iter().map(digest_of::<Table>));
    let mut ranked = Vec::from_iter(0..parts.len());
    ranked.sort_by_key(|&part| digests[part]);
    let mut ranks = vec![0; parts.len()];
    (0..).zip(&ranked).for_each(|(rank, &part)| ranks[part] = rank);
    let digest = digests.into_iter().fold(0, u64::wrapping_add);

    let home = served.on_lasting_shard(id.session.hash()).await?;
    let claiming = home.propose(Command::ClaimId { digest, order: ranks.into() });
    let answer = claiming.with(WriteId { session: id.session.for_claims(), ..id }).await;
    let kept = answer.map_err(unclaimed)?.map(|it| it.order).unwrap_or_default();
    let order =
        Vec::from_iter(kept.iter().filter_map(|&rank| ranked.get(usize::from(rank)).copied()));
    match order.len() == parts.len() {
        true => Ok(order),
        false => Err(used()),
    }
}

/// A try from before format 9 left no claim, and may have had any of the `parts` first. This asks all of their shards, and
/// says why the request must not be applied now, if any has an answer for its ID or cannot tell.
pub(super) async fn find_earlier_try(
    served: &Served<Table>,
    id: WriteId,
    parts: &[Command],
) -> Option<Failure> {
    if id.session.is_claimed() || parts.len() < 2 {
        return None;
    }
    let ask = |part: &Command| {
        served.transact(part.clone()).with(id).unless_refused(Some(unanswered())).into_future()
    };
    join_all(parts.iter().map(ask)).await.into_iter().find_map(|outcome| match outcome {
        Err(why) if why == unanswered() => None,
        Ok(_) | Err(Failure { kind: FailureKind::Invalid, .. }) => Some(FailureKind::Invalid.because(
            "a write had this session and request number before the upgrade; if it was this one, send its parts in the same order",
        )),
        Err(Failure { kind: FailureKind::OutcomeUnknown, .. }) => {
            Some(FailureKind::Unavailable.because("a part's shard did not answer in time; retry"))
        }
        Err(why) => Some(why),
    })
}

/// A transaction with this refusal changes nothing, and only gets its first answer, if it has one.
pub(super) fn unanswered() -> Failure {
    FailureKind::OverQuota.because("no answer is kept for this request")
}

pub(super) fn used() -> Failure {
    FailureKind::Invalid.because("another write had this session and request number; use each once")
}

/// The write itself has not been sent.
fn unclaimed(why: Failure) -> Failure {
    let cause = match why.kind {
        FailureKind::OutcomeUnknown => "it did not answer in time; retry",
        FailureKind::Unavailable => &why.message,
        _ => return why,
    };
    FailureKind::Unavailable
        .because(format!("the session's shard did not note the request's ID: {cause}"))
}
