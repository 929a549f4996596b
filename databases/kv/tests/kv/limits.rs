use bytes::Bytes;
use stratum_kv::pb::request_op::Request;
use stratum_kv::pb::{self, SortOrder};
use tonic::Code::{InvalidArgument, ResourceExhausted};

use crate::{delete_everything, everything, put, simulate};

#[test]
fn a_range_that_is_too_large_is_refused_whole_and_can_be_had_in_parts() {
    simulate(async |rig| {
        let value = Bytes::from(vec![0; 1 << 20]);
        for n in 0..130 {
            rig.door.put(put(vec![n], value.clone())).await.unwrap();
        }
        assert_eq!(rig.door.range(everything()).await.unwrap_err().code(), ResourceExhausted);
        let with_values = pb::DeleteRequest { prev_kv: true, ..delete_everything() };
        assert_eq!(rig.door.delete(with_values).await.unwrap_err().code(), ResourceExhausted);

        let last =
            pb::RangeRequest { limit: 2, sort_order: SortOrder::Descend.into(), ..everything() };
        let last = rig.door.range(last).await.unwrap();
        assert_eq!((last.kvs[1].key[0], last.more, last.count), (128, true, 130));
        assert_eq!(rig.door.delete(delete_everything()).await.unwrap().deleted, 130);
    });
}

#[test]
fn a_lease_takes_no_more_keys_than_its_end_can_delete() {
    simulate(async |rig| {
        let lease = rig.door.grant(pb::GrantRequest { ttl: 60, id: 0 }).await.unwrap().id;
        let attach = |n| rig.door.put(pb::PutRequest { lease, ..put(vec![n; 1 << 20], "") });
        for n in 1..32 {
            attach(n).await.unwrap();
        }
        assert_eq!(attach(32).await.unwrap_err().code(), ResourceExhausted);
        rig.door.put(put(vec![1; 1 << 20], "")).await.unwrap();
        attach(32).await.unwrap();
        rig.door.revoke(pb::LeaseId { id: lease }).await.unwrap();
        assert_eq!(rig.door.range(everything()).await.unwrap().count, 1);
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
            let code = rig.door.txn(txn.clone()).await.err().map(|status| status.code());
            assert_eq!(code, (depth > 32).then_some(InvalidArgument), "at depth {depth}");
            txn = branch(Request::Txn(txn));
        }
    });
}

#[test]
fn a_put_that_keeps_the_value_of_a_key_just_deleted_changes_nothing() {
    simulate(async |rig| {
        rig.door.put(put("key", "value")).await.unwrap();
        let keep = pb::PutRequest { ignore_value: true, ..put("key", "") };
        let steps = [Request::Delete(delete_everything()), Request::Put(keep)];
        let success = steps.map(|step| pb::RequestOp { request: Some(step) }).into();
        let refused = rig.door.txn(pb::TxnRequest { success, ..Default::default() }).await;
        assert_eq!(refused.unwrap_err().message(), "etcdserver: key not found");
        assert_eq!(rig.door.range(everything()).await.unwrap().kvs[0].value, "value");
    });
}
