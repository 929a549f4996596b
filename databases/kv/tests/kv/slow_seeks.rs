//! In a store of long keys, each jump to another key may read megabytes.

use std::any::Any;

use bytes::Bytes;
use stratum_kv::pb::{self, request_op::Request};
use stratum_store::MemoryStore;

use crate::limits::{all_of, put_many};
use crate::{everything, put, simulate};

const KEYS: u32 = 3000;

/// One operation for each key, in no order, and within etcd's limit for nested transactions.
fn for_each_key(operation: impl Fn(Bytes) -> Request) -> pb::TxnRequest {
    let key = |n: u32| Bytes::from(format!("k{}", n * 1237 % KEYS));
    let forty = |first| Request::Txn(all_of((first..first + 40).map(key).map(&operation)));
    all_of([Request::Put(put("a", ""))].into_iter().chain((0..KEYS).step_by(40).map(forty)))
}

#[test]
fn a_transaction_of_thousands_of_keys_reads_them_in_order_and_does_what_it_does_elsewhere() {
    simulate(async |rig| {
        let store: &dyn Any = rig.shard.store(2);
        let count_jumps_back = store.downcast_ref::<MemoryStore>().unwrap().make_slow_to_seek();
        put_many(&rig, KEYS, 0).await;
        let revision = rig.frontend.put(put("a", "")).await.unwrap().header.unwrap().revision;
        // Values are kept under short keys of their own, and are not read ahead.
        let range = |key| pb::RangeRequest { key, revision, keys_only: true, ..Default::default() };
        let compare = |key| pb::Compare { key, ..Default::default() };
        let transactions = [
            for_each_key(|key| Request::Put(put(key, "new"))),
            for_each_key(|key| Request::Range(range(key))),
            for_each_key(|key| {
                Request::Txn(pb::TxnRequest { compare: vec![compare(key)], ..all_of([]) })
            }),
            for_each_key(|key| Request::Delete(pb::DeleteRequest { key, ..Default::default() })),
        ];
        for transaction in transactions {
            // Until the player has forgotten what it read.
            for _ in 0..300 {
                rig.frontend.put(put("a", "")).await.unwrap();
            }
            count_jumps_back();
            rig.frontend.txn(transaction).await.unwrap();
            let jumps = count_jumps_back();
            assert!(jumps < 100, "it jumped back {jumps} times");
            rig.shard.assert_same_contents(1, 2).await;
        }
        assert_eq!(rig.frontend.range(everything()).await.unwrap().count, 1);

        put_many(&rig, KEYS, 0).await;
        let too_much = for_each_key(|key| Request::Range(pb::RangeRequest { key, ..everything() }));
        assert!(rig.frontend.txn(too_much).await.is_err());
        rig.shard.assert_same_contents(1, 2).await;
    });
}
