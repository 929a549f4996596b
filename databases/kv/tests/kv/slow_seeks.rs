//! In a store of long keys, each jump to another key may read megabytes.

use std::any::Any;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use stratum_host::sim::Sim;
use stratum_kv::pb::compare::{Operand, Relation};
use stratum_kv::pb::{self, request_op::Request};
use stratum_store::MemoryStore;
use stratum_types::NodeId;
use tonic::Code::ResourceExhausted;

use crate::limits::{all_of, put_many};
use crate::{Rig, delete_everything, everything, put, simulate};

const KEYS: u32 = 3000;

fn make_slow_to_seek(rig: &Rig, node: u32) -> impl Fn() -> usize + use<> {
    let store: &dyn Any = rig.shard.store(node);
    store.downcast_ref::<MemoryStore>().unwrap().make_slow_to_seek()
}

/// One operation for each key, in no order, and within etcd's limit for nested transactions.
fn for_each_key(operation: impl Fn(Bytes) -> Request) -> pb::TxnRequest {
    let key = |n: u32| Bytes::from(format!("k{}", n * 1237 % KEYS));
    let forty = |first| Request::Txn(all_of((first..first + 40).map(key).map(&operation)));
    all_of([Request::Put(put("a", ""))].into_iter().chain((0..KEYS).step_by(40).map(forty)))
}

#[test]
fn a_transaction_of_thousands_of_keys_reads_them_in_order_and_does_what_it_does_elsewhere() {
    simulate(async |rig| {
        let count_jumps_back = make_slow_to_seek(&rig, 2);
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

#[test]
fn a_flood_of_transactions_is_not_all_read_ahead_for_a_branch_that_none_takes() {
    simulate(async |rig| {
        let count_jumps_back = make_slow_to_seek(&rig, 2);
        let transaction = |number: u32| {
            let compare = |n| pb::Compare { key: format!("k{n}-{number}").into(), ..never() };
            let comparing = |first| pb::TxnRequest {
                compare: (first..first + 50).map(compare).collect(),
                ..all_of([])
            };
            let untaken = all_of([0, 50, 100].map(|first| Request::Txn(comparing(first))));
            let failure = all_of([Request::Put(put("a", ""))]).success;
            rig.frontend.txn(pb::TxnRequest { compare: vec![never()], failure, ..untaken })
        };
        rig.frontend.put(put("a", "")).await.unwrap();
        count_jumps_back();
        try_join_all((0..100).map(transaction)).await.unwrap();
        let jumps = count_jumps_back();
        assert!(jumps < 20, "it jumped back {jumps} times");
    });
}

fn never() -> pb::Compare {
    let operand = Some(Operand::Version(-1));
    pb::Compare { key: "a".into(), operand, ..Default::default() }
}

/// Of up to 750 operations, on keys of so many more `bytes`. Some are too much work.
fn random_transaction(sim: &Sim, bytes: usize, revision: i64) -> pb::TxnRequest {
    let keys = u64::from(KEYS);
    let key = |n: u64| Bytes::from(format!("k{n:04}{:x<bytes$}", ""));
    let (first, width) = (sim.below(keys), *sim.pick(&[2, 10, 400]));
    let nth = |n: u64| key((first + n * 7) % keys);
    let span = || {
        let from = sim.below(keys);
        (key(from), if sim.chance(0.5) { key(from + sim.below(width)) } else { Bytes::new() })
    };
    let operation = |n: u64| {
        let (from, range_end) = span();
        match sim.below(8) {
            0..3 => Request::Put(put(nth(n), vec![0; sim.below(99) as usize])),
            // It must not meet a put of the same transaction.
            3 => {
                let (key, prev_kv) = (nth(750 + sim.below(750)), sim.chance(0.5));
                Request::Delete(pb::DeleteRequest { key, prev_kv, ..Default::default() })
            }
            _ => {
                let revision = if sim.chance(0.5) { revision } else { 0 };
                Request::Range(pb::RangeRequest { key: from, range_end, revision, ..everything() })
            }
        }
    };
    let compare = |_| {
        let ((key, range_end), operand) = (span(), Some(Operand::Version(sim.below(6) as i64)));
        let mut compare = pb::Compare { key, range_end, operand, ..Default::default() };
        compare.set_relation(Relation::NotEqual);
        compare
    };
    let nested = |part: u64| {
        let branch = || all_of((part * 30..part * 30 + 30).map(operation)).success;
        let compare = (0..sim.below(12)).map(compare).collect();
        Request::Txn(pb::TxnRequest { compare, success: branch(), failure: branch() })
    };
    all_of((0..=sim.below(25)).map(nested))
}

#[test]
fn replicas_agree_on_random_transactions_though_only_some_read_ahead() {
    simulate(async |rig| {
        let _ = [2, 3].map(|node| make_slow_to_seek(&rig, node));
        let (sim, shard, mut done, mut rejected) = (&rig.sim, &rig.shard, 0, 0);
        for round in 0..12 {
            // It then takes a snapshot, with rows in its cache.
            shard.log.set_cut_off(NodeId(3), round % 6 == 4);
            let revision = rig.frontend.put(put("a", "")).await.unwrap().header.unwrap().revision;
            let bytes = *sim.pick(&[0, 0, 400]);
            let one = |_| rig.frontend.txn(random_transaction(sim, bytes, revision));
            let deleting = async {
                let key = format!("k{}", sim.below(9)).into();
                rig.frontend.delete(pb::DeleteRequest { key, ..delete_everything() }).await
            };
            for outcome in tokio::join!(join_all((0..12).map(one)), deleting).0 {
                match outcome {
                    Ok(_) => done += 1,
                    Err(why) if why.code() == ResourceExhausted => rejected += 1,
                    Err(why) => panic!("{why}"),
                }
            }
            rig.frontend.compact(pb::CompactRequest { revision }).await.unwrap();
            shard.assert_same_contents(1, 2).await;
            if round % 6 == 4 {
                shard.log.trim(shard.log.tail());
                shard.log.set_cut_off(NodeId(3), false);
            }
            shard.assert_same_contents(1, 3).await;
        }
        println!("{done} done, {rejected} rejected");
        assert!(done > 50 && rejected > 0, "{done} were done, and {rejected} rejected");
    });
}
