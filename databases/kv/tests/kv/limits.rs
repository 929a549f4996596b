use std::iter::repeat_n;

use bytes::Bytes;
use stratum_kv::pb::request_op::Request;
use stratum_kv::pb::{self, SortOrder};
use stratum_stack::Format;
use tonic::Code::{InvalidArgument, NotFound, ResourceExhausted};

use crate::{Rig, delete_everything, everything, put, simulate, simulate_in};

#[test]
fn a_range_that_is_too_large_is_refused_whole_and_can_be_had_in_parts() {
    simulate(async |rig| {
        let value = Bytes::from(vec![0; 1 << 20]);
        for n in 0..130 {
            rig.frontend.put(put(vec![n], value.clone())).await.unwrap();
        }
        assert_eq!(rig.frontend.range(everything()).await.unwrap_err().code(), ResourceExhausted);
        let with_values = pb::DeleteRequest { prev_kv: true, ..delete_everything() };
        assert_eq!(rig.frontend.delete(with_values).await.unwrap_err().code(), ResourceExhausted);

        let last =
            pb::RangeRequest { limit: 2, sort_order: SortOrder::Descend.into(), ..everything() };
        let last = rig.frontend.range(last).await.unwrap();
        assert_eq!((last.kvs[1].key[0], last.more, last.count), (128, true, 130));
        assert_eq!(rig.frontend.delete(delete_everything()).await.unwrap().deleted, 130);
    });
}

/// Puts so many keys, each with `lease`.
pub async fn put_many(rig: &Rig, keys: u32, lease: i64) {
    for first in (0..keys).step_by(100) {
        let put = |n: u32| Request::Put(pb::PutRequest { lease, ..put(format!("k{n}"), "") });
        rig.frontend.txn(all_of((first..first + 100).map(put))).await.unwrap();
    }
}

pub fn all_of(requests: impl IntoIterator<Item = Request>) -> pb::TxnRequest {
    let success = requests.into_iter().map(|it| pb::RequestOp { request: Some(it) }).collect();
    pb::TxnRequest { success, ..Default::default() }
}

/// Forty times forty, which is within etcd's limit for nested transactions.
fn many_times(request: Request) -> impl Iterator<Item = Request> {
    repeat_n(Request::Txn(all_of(repeat_n(request, 40))), 40)
}

#[test]
fn a_lease_of_very_many_keys_ends_at_once_and_loses_them_in_steps() {
    for (format, revisions) in [(Format::Third, 4..i64::MAX), (Format::Fourth, 1..2)] {
        simulate_in(format, async |rig| {
            let grant = || rig.frontend.grant(pb::GrantRequest { ttl: 600, id: -1 });
            grant().await.unwrap();
            put_many(&rig, 10_000, -1).await;
            let before = rig.frontend.put(put("other", "")).await.unwrap().header.unwrap().revision;
            let meanwhile = async {
                while rig.frontend.range(everything()).await.unwrap().count > 10_000 {}
                assert_eq!(
                    grant().await.unwrap_err().message(),
                    "etcdserver: lease already exists"
                );
                let late = rig.frontend.put(pb::PutRequest { lease: -1, ..put("late", "") }).await;
                assert_eq!(late.unwrap_err().code(), NotFound);
                rig.frontend.put(put("k9999", "kept")).await.unwrap();
            };
            let (revoked, ()) =
                tokio::join!(rig.frontend.revoke(pb::LeaseId { id: -1 }), meanwhile);
            assert!(revisions.contains(&(revoked.unwrap().header.unwrap().revision - before)));
            assert_eq!(rig.frontend.range(everything()).await.unwrap().count, 2);
            grant().await.unwrap();
        });
    }
}

#[test]
fn a_revocation_that_has_begun_is_never_answered_with_a_refusal() {
    simulate(async |rig| {
        rig.frontend.grant(pb::GrantRequest { ttl: 600, id: -1 }).await.unwrap();
        put_many(&rig, 10_000, -1).await;
        let cutting_off = async {
            let count = pb::RangeRequest { count_only: true, ..everything() };
            while rig.frontend.range(count.clone()).await.unwrap().count == 10_000 {}
            rig.shard.isolate(2);
        };
        let (revoked, ()) = tokio::join!(rig.frontend.revoke(pb::LeaseId { id: -1 }), cutting_off);
        assert_eq!(revoked.unwrap_err().message(), "etcdserver: request timed out");
    });
}

#[test]
fn a_transaction_that_ranges_again_and_again_over_what_it_deleted_is_refused() {
    simulate(async |rig| {
        put_many(&rig, 5000, 0).await;
        let ranges = many_times(Request::Range(everything()));
        let poison = all_of([Request::Delete(delete_everything())].into_iter().chain(ranges));
        assert_eq!(rig.frontend.txn(poison).await.unwrap_err().code(), ResourceExhausted);
        assert_eq!(rig.frontend.range(everything()).await.unwrap().count, 5000);
    });
}

#[test]
fn a_read_that_counts_again_and_again_is_refused() {
    simulate(async |rig| {
        put_many(&rig, 5000, 0).await;
        let counts =
            many_times(Request::Range(pb::RangeRequest { count_only: true, ..everything() }));
        assert_eq!(rig.frontend.txn(all_of(counts)).await.unwrap_err().code(), ResourceExhausted);
    });
}

#[test]
fn a_small_transaction_with_a_huge_answer_is_refused() {
    simulate(async |rig| {
        for n in 0..20 {
            rig.frontend.put(put(vec![n], vec![0; 1_400_000])).await.unwrap();
        }
        let greedy = all_of([Request::Put(put("z", "")), Request::Range(everything())]);
        assert_eq!(rig.frontend.txn(greedy).await.unwrap_err().code(), ResourceExhausted);
        assert_eq!(rig.frontend.range(everything()).await.unwrap().kvs.len(), 20);
    });
}

#[test]
fn a_transaction_is_either_too_deep_or_answered() {
    simulate(async |rig| {
        let branch = |request| pb::TxnRequest {
            success: vec![pb::RequestOp { request: Some(request) }],
            ..Default::default()
        };
        let mut txn = branch(Request::Put(pb::PutRequest { prev_kv: true, ..put("key", "") }));
        for depth in 1..100 {
            let code = rig.frontend.txn(txn.clone()).await.err().map(|status| status.code());
            assert_eq!(code, (depth > 32).then_some(InvalidArgument), "at depth {depth}");
            txn = branch(Request::Txn(txn));
        }
    });
}

#[test]
fn a_put_that_keeps_the_value_of_a_key_just_deleted_changes_nothing() {
    simulate(async |rig| {
        rig.frontend.put(put("key", "value")).await.unwrap();
        let keep = pb::PutRequest { ignore_value: true, ..put("key", "") };
        let steps = [Request::Delete(delete_everything()), Request::Put(keep)];
        let success = steps.map(|step| pb::RequestOp { request: Some(step) }).into();
        let refused = rig.frontend.txn(pb::TxnRequest { success, ..Default::default() }).await;
        assert_eq!(refused.unwrap_err().message(), "etcdserver: key not found");
        assert_eq!(rig.frontend.range(everything()).await.unwrap().kvs[0].value, "value");
    });
}

#[test]
fn a_very_long_key_is_refused() {
    simulate(async |rig| {
        rig.frontend.put(put(vec![0; 32 << 10], "")).await.unwrap();
        let key = Bytes::from(vec![0; (32 << 10) + 1]);
        assert_eq!(
            rig.frontend.put(put(key.clone(), "")).await.unwrap_err().code(),
            InvalidArgument
        );
        let range = rig.frontend.range(pb::RangeRequest { key, ..everything() }).await;
        assert_eq!(range.unwrap_err().code(), InvalidArgument);
    });
}
