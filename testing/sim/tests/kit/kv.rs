//! Nested transactions, reads of the past, compactions, and leases that run out.

use stratum_kv::Kv;
use stratum_kv::machine::{Command, LeaseQuota, Proto, Reply};
use stratum_kv::pb::request_op::Request;
use stratum_kv::pb::{self, RequestOp};
use stratum_sim::kit::{Kit, Sim};

#[test]
fn the_key_value_store_passes() {
    let prefix = |sim: &Sim| sim.pick(&["", "", "3"]).as_bytes().into();
    Kit::new(|| Kv, command).watching(prefix).with_layers(crate::layers::add).check(crate::seeds());
}

fn command(sim: &Sim, replies: &[Reply]) -> Command {
    let past = replies.first().map_or(1, |reply| reply.revision);
    match sim.below(20) {
        0..3 => {
            let quota =
                Some(LeaseQuota { client: "app".into(), client_leases_max: 3, leases_max: 3 });
            Command::Grant {
                id: lease(sim),
                ttl_seconds: 2 + sim.below(4) as i64,
                quota,
                owner: None,
            }
        }
        3 => Command::Revoke(lease(sim)),
        4 => Command::Compact(past),
        _ => Command::Write(Proto(op(sim, past, 0))),
    }
}

fn lease(sim: &Sim) -> i64 {
    1 + sim.below(3) as i64
}

fn op(sim: &Sim, past: i64, depth: u64) -> RequestOp {
    let key = bytes::Bytes::from(sim.below(8).to_string());
    let range_end = (*sim.pick(&["", "", "5", "9"])).into();
    let request = match sim.below(8 - depth) {
        0 if depth > 0 => {
            let revision = *sim.pick(&[0, past]);
            Request::Range(pb::RangeRequest { key, range_end, revision, ..Default::default() })
        }
        1 => Request::Delete(pb::DeleteRequest { key, range_end, prev_kv: true }),
        6.. => {
            let operand = Some(pb::compare::Operand::Version(sim.below(2) as i64));
            let branch = || (0..sim.below(3)).map(|_| op(sim, past, depth + 1)).collect();
            let compare = vec![pb::Compare { key, operand, ..Default::default() }];
            Request::Txn(pb::TxnRequest { compare, success: branch(), failure: branch() })
        }
        _ => {
            // Some are long enough to be compressed.
            let value = sim.random().to_string().repeat(*sim.pick(&[1, 1, 1, 40])).into();
            let lease = *sim.pick(&[0, 0, lease(sim)]);
            Request::Put(pb::PutRequest { key, value, lease, prev_kv: true, ..Default::default() })
        }
    };
    RequestOp { request: Some(request) }
}
