//! A client gives up on a call for a lock at one node, and asks again at another with the same
//! lease.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use stratum_access::Permit;
use stratum_host::Task;
use stratum_kv::frontend::Frontend;
use stratum_kv::pb;
use stratum_types::NodeId;
use tokio::sync::oneshot;
use tonic::{Code, Status};

use self::Step::*;
use crate::{Rig, everything, simulate};

/// The node of the rig's frontend.
const SLOW: NodeId = NodeId(2);
const RIVAL: i64 = 1;
const CLIENT: i64 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    FirstPutLands,
    NodeHearsThatItWasGivenUp,
    CleanUpLands,
    ClientAsksAgain,
    RivalUnlocks,
}

fn orders(steps: &[Step]) -> Vec<Vec<Step>> {
    let beginning_with = |&first: &Step| {
        let rest = Vec::from_iter(steps.iter().copied().filter(|&step| step != first));
        orders(&rest).into_iter().map(move |rest| [vec![first], rest].concat())
    };
    if steps.is_empty() {
        vec![Vec::new()]
    } else {
        steps.iter().flat_map(beginning_with).collect()
    }
}

/// Dropping it gives the call up.
struct Call {
    answer: oneshot::Receiver<Result<pb::LockResponse, Status>>,
    _calling: Task,
}

async fn ask(rig: &Rig, frontend: &Arc<Frontend>, lease: i64) -> Call {
    let (frontend, (answering, answer)) = (frontend.clone(), oneshot::channel());
    let request = pb::CampaignRequest { name: "lock".into(), lease, ..Default::default() };
    let calling =
        async move { drop(answering.send(frontend.lock(&Permit::UNLIMITED, request).await)) };
    let call = Call { answer, _calling: rig.sim.host().spawn(calling) };
    settle(rig).await;
    call
}

async fn settle(rig: &Rig) {
    rig.sim.sleep(Duration::from_millis(200)).await;
}

/// Grants both leases, and gives the rival the lock.
async fn begin(rig: &Rig) -> pb::UnlockRequest {
    for id in [RIVAL, CLIENT] {
        rig.frontend.grant(pb::GrantRequest { id, ttl: 600 }).await.unwrap();
    }
    pb::UnlockRequest {
        key: ask(rig, &rig.frontend, RIVAL).await.answer.await.unwrap().unwrap().key,
    }
}

async fn leases_in_line(frontend: &Frontend) -> Vec<i64> {
    frontend.range(everything()).await.unwrap().kvs.iter().map(|kv| kv.lease).collect()
}

#[test]
fn a_call_that_was_given_up_never_takes_the_lock_from_its_retry() {
    let steps =
        [RivalUnlocks, FirstPutLands, NodeHearsThatItWasGivenUp, CleanUpLands, ClientAsksAgain];
    for order in orders(&steps) {
        simulate(async |rig| {
            let (log, (other, _open)) = (&rig.shard.log, rig.open_frontend(3));
            let unlock = begin(&rig).await;
            log.delay_appends(SLOW);
            let (mut first, mut retry) = (Some(ask(&rig, &rig.frontend, CLIENT).await), None);
            for step in &order {
                match step {
                    // Whichever comes first lands the put.
                    FirstPutLands | CleanUpLands => {
                        log.land_appends(SLOW);
                        log.delay_appends(SLOW);
                    }
                    NodeHearsThatItWasGivenUp => drop(first.take()),
                    ClientAsksAgain => retry = Some(ask(&rig, &other, CLIENT).await),
                    RivalUnlocks => drop(other.unlock(unlock.clone()).await.unwrap()),
                }
                settle(&rig).await;
            }
            log.land_appends(SLOW);
            settle(&rig).await;

            match retry.unwrap().answer.now_or_never().expect("nobody is ahead").unwrap() {
                Ok(_) => assert_eq!(leases_in_line(&other).await, [CLIENT], "{order:?}"),
                // Only while the node takes the first call for the later one, and both still wait.
                Err(status) => {
                    assert_eq!(status.code(), Code::Aborted, "{order:?}");
                    assert_eq!([order[0], order[4]], [ClientAsksAgain, RivalUnlocks], "{order:?}");
                    assert_ne!(order[1], NodeHearsThatItWasGivenUp, "{order:?}");
                }
            }
        });
    }
}

#[test]
fn a_holder_that_asks_again_and_gives_up_still_holds() {
    simulate(async |rig| {
        begin(&rig).await;
        rig.shard.log.hold_barriers(true);
        drop(ask(&rig, &rig.frontend, RIVAL).await);
        settle(&rig).await;
        rig.shard.log.hold_barriers(false);
        assert_eq!(leases_in_line(&rig.frontend).await, [RIVAL]);
    });
}

#[test]
fn a_client_that_gives_up_its_retry_too_leaves_the_line() {
    simulate(async |rig| {
        begin(&rig).await;
        let calls =
            [ask(&rig, &rig.frontend, CLIENT).await, ask(&rig, &rig.frontend, CLIENT).await];
        for (call, line) in calls.into_iter().zip([&[RIVAL, CLIENT][..], &[RIVAL]]) {
            drop(call);
            settle(&rig).await;
            assert_eq!(leases_in_line(&rig.frontend).await, line);
        }
    });
}

#[test]
fn a_put_that_lands_after_its_client_has_come_and_gone_is_taken_back() {
    simulate(async |rig| {
        rig.frontend.unlock(begin(&rig).await).await.unwrap();
        rig.shard.log.delay_appends(SLOW);
        drop(ask(&rig, &rig.frontend, CLIENT).await);
        settle(&rig).await;
        rig.shard.log.land_appends(SLOW);
        settle(&rig).await;
        assert!(leases_in_line(&rig.frontend).await.is_empty());
    });
}

#[test]
fn a_call_that_has_joined_the_line_is_never_answered_with_a_refusal() {
    simulate(async |rig| {
        let (other, _open) = rig.open_frontend(3);
        begin(&rig).await;
        rig.shard.log.hold_barriers(true);
        let call = ask(&rig, &rig.frontend, CLIENT).await;
        rig.shard.isolate(SLOW.0);
        let failure = call.answer.await.unwrap().unwrap_err();
        rig.shard.log.hold_barriers(false);
        assert_eq!(leases_in_line(&other).await, [RIVAL, CLIENT]);
        assert_eq!(failure.message(), "etcdserver: request timed out");
    });
}
