//! A deletion of very many keys is one revision, though it is written in steps.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use stratum_kv::pb::{self, request_op::Request};
use stratum_stack::Format;

use crate::limits::{all_of, put_many};
use crate::watches::{next, revisions, watch};
use crate::{Rig, delete_everything, everything, put, simulate, simulate_in};

const KEYS: u32 = 30_000;

async fn count_at(rig: &Rig, revision: i64) -> i64 {
    let request = pb::RangeRequest { revision, count_only: true, ..everything() };
    rig.frontend.range(request).await.unwrap().count
}

#[test]
fn it_is_seen_whole_by_reads_writes_leases_and_watchers_while_it_is_under_way() {
    simulate(async |rig| {
        let mut responses = watch(&rig, false).await;
        let lease = rig.frontend.grant(pb::GrantRequest { ttl: 600, id: 0 }).await.unwrap().id;
        put_many(&rig, KEYS, 0).await;
        let leased = rig.frontend.put(pb::PutRequest { lease, ..put("leased", "") }).await.unwrap();
        let (before, all) = (leased.header.unwrap().revision, i64::from(KEYS) + 2);
        let meanwhile = async {
            while count_at(&rig, 0).await == all {}
            assert_eq!((count_at(&rig, 0).await, count_at(&rig, before).await), (0, all));
            let asking = pb::TimeToLiveRequest { id: lease, keys: true };
            assert!(rig.frontend.time_to_live(asking).await.unwrap().keys.is_empty());
            rig.frontend.revoke(pb::LeaseId { id: lease }).await.unwrap();
            let again =
                rig.frontend.put(pb::PutRequest { prev_kv: true, ..put("k9999", "") }).await;
            assert_eq!(again.unwrap().prev_kv, None);
            assert_eq!(rig.frontend.range(everything()).await.unwrap().kvs[0].version, 1);
            rig.sim.elapsed()
        };
        let (deleted, looked) = tokio::join!(rig.frontend.delete(delete_everything()), meanwhile);
        assert!(looked + Duration::from_millis(50) < rig.sim.elapsed(), "it was over too soon");
        let deleted = deleted.unwrap();
        assert_eq!((deleted.deleted, deleted.header.unwrap().revision), (all, before + 1));
        for (revision, count) in [(before, all), (before + 1, 0), (before + 2, 1)] {
            assert_eq!(count_at(&rig, revision).await, count);
        }

        let mut events = Vec::new();
        while events.last().is_none_or(|(revision, _)| *revision < before + 2) {
            let response = next(&mut responses).await;
            let deletions = revisions(&response).iter().filter(|&&it| it == before + 1).count();
            assert!([0, all as usize].contains(&deletions));
            let kvs = response.events.into_iter().flat_map(|event| event.kv);
            events.extend(kvs.map(|kv| (kv.mod_revision, kv.key)));
        }
        assert!(events.is_sorted_by_key(|(revision, _)| *revision));
        assert_eq!(events.len(), 2 * all as usize);
        assert_eq!(BTreeSet::from_iter(&events).len(), events.len());
    });
}

#[test]
fn a_watcher_of_a_part_gets_exactly_that_though_keys_were_recorded_out_of_turn() {
    for lease in [0, 7] {
        simulate(async |rig| {
            rig.frontend.grant(pb::GrantRequest { ttl: 600, id: 7 }).await.unwrap();
            put_many(&rig, KEYS, lease).await;
            let before = rig.frontend.range(everything()).await.unwrap();
            let start_revision = before.header.unwrap().revision + 1;
            let deleting = async {
                match lease {
                    0 => drop(rig.frontend.delete(delete_everything()).await.unwrap()),
                    id => _ = rig.frontend.revoke(pb::LeaseId { id }).await.unwrap(),
                }
            };
            let putting = async {
                while count_at(&rig, 0).await == before.count {}
                let keys = (0..KEYS).rev().step_by(97).chain([3, 5999, 6, 9999]);
                try_join_all(keys.map(|n| rig.frontend.put(put(format!("k{n}"), ""))))
                    .await
                    .unwrap();
            };
            tokio::join!(deleting, putting);

            for (from, until) in
                [("k", "k1"), ("k3", "k6"), ("k29", "k3"), ("k99", "l"), ("a", "z")]
            {
                let (key, range_end) = (from.into(), until.into());
                let create =
                    pb::WatchCreate { key, range_end, start_revision, ..Default::default() };
                let request = Some(pb::watch_request::Request::Create(create));
                let requests = stream::iter([Ok(pb::WatchRequest { request })]);
                let mut responses = rig.frontend.clone().watch(requests.boxed(), false);
                assert!(next(&mut responses).await.created);
                let told = next(&mut responses).await.events.into_iter().flat_map(|it| it.kv);
                let told = told.filter(|it| it.mod_revision == start_revision).map(|it| it.key);
                let own = before.kvs.iter().map(|it| it.key.clone());
                assert!(told.eq(own.filter(|it| *it >= from && *it < until)), "from {from}");
            }
        });
    }
}

#[test]
fn a_leases_end_is_one_revision_also_beside_a_deletion_of_its_keys() {
    for is_lease_first in [true, false] {
        simulate(async |rig| {
            let mut responses = watch(&rig, false).await;
            let id = rig.frontend.grant(pb::GrantRequest { ttl: 600, id: 0 }).await.unwrap().id;
            put_many(&rig, KEYS, id).await;
            let others = (0..3000).map(|n| rig.frontend.put(put(format!("k9-{n}"), "")));
            try_join_all(others).await.unwrap();
            let before = rig.frontend.range(everything()).await.unwrap();
            let (revision, keys) = (before.header.unwrap().revision, before.kvs);
            let is_doomed = |is_by_lease, it: &pb::KeyValue| match is_by_lease {
                true => it.lease == id,
                false => it.key.starts_with(b"k9"),
            };
            let (first, mut second): (Vec<_>, Vec<_>) =
                keys.iter().partition(|it| is_doomed(is_lease_first, it));
            let left = second.len() as i64;
            second.retain(|it| is_doomed(!is_lease_first, it));

            let end = async |is_by_lease| {
                let (key, range_end) = ("k9".into(), "k:".into());
                let doomed = pb::DeleteRequest { key, range_end, prev_kv: false };
                let header = match is_by_lease {
                    true => rig.frontend.revoke(pb::LeaseId { id }).await.unwrap().header,
                    false => rig.frontend.delete(doomed).await.unwrap().header,
                };
                (header.unwrap().revision, rig.sim.elapsed())
            };
            let meanwhile = async {
                while count_at(&rig, 0).await == before.count {}
                assert_eq!(count_at(&rig, 0).await, left);
                assert_eq!(count_at(&rig, revision).await, before.count);
                let begun = rig.sim.elapsed();
                (end(!is_lease_first).await.0, begun)
            };
            let ((one, ended), (other, begun)) = tokio::join!(end(is_lease_first), meanwhile);
            assert!(begun < ended, "it was over too soon");
            assert_eq!([one, other], [revision + 1, revision + 2]);

            let mut events = Vec::new();
            while events.last().is_none_or(|(revision, _)| *revision < other) {
                let kvs = next(&mut responses).await.events.into_iter().flat_map(|it| it.kv);
                events.extend(kvs.map(|kv| (kv.mod_revision, kv.key)).filter(|it| it.0 >= one));
            }
            let expected =
                [(one, first), (other, second)].into_iter().flat_map(|(revision, all)| {
                    all.into_iter().map(move |it| (revision, it.key.clone()))
                });
            assert!(expected.eq(events));
        });
    }
}

#[test]
fn a_leases_end_is_recorded_soon_though_its_keys_are_long() {
    simulate(async |rig| {
        let lease = rig.frontend.grant(pb::GrantRequest { ttl: 600, id: 0 }).await.unwrap().id;
        let long_key = |n| Request::Put(pb::PutRequest { lease, ..put(format!("{n:<5000}"), "") });
        for first in (0..4000).step_by(100) {
            rig.frontend.txn(all_of((first..first + 100).map(long_key))).await.unwrap();
        }
        let revoking = rig.frontend.revoke(pb::LeaseId { id: lease });
        let revoked = rig.sim.host().timeout(Duration::from_secs(2), revoking).await;
        revoked.expect("it records one key in each step").unwrap();
    });
}

#[test]
fn a_compaction_that_overtakes_it_still_frees_every_row() {
    simulate_in(Format::NEWEST, async |rig| {
        rig.frontend.put(put("k0", "")).await.unwrap();
        put_many(&rig, 8 * KEYS / 3, 0).await;
        let compacting = async {
            while count_at(&rig, 0).await > 0 {}
            let revision =
                rig.frontend.put(put("kept", "")).await.unwrap().header.unwrap().revision;
            rig.frontend.compact(pb::CompactRequest { revision }).await.unwrap();
            rig.shard.log.delay_appends(stratum_types::NodeId(1));
            rig.sim.sleep(Duration::from_secs(2)).await;
            rig.shard.log.land_appends(stratum_types::NodeId(1));
        };
        tokio::join!(rig.frontend.delete(delete_everything()), compacting).0.unwrap();
        rig.sim.sleep(Duration::from_secs(10)).await;
        assert!(rig.shard.contents(1).await.len() < 10);
        assert_eq!(rig.frontend.status(pb::Empty {}).await.unwrap().db_size, 4);
    });
}

#[test]
fn it_ends_though_new_keys_keep_coming_after_its_last() {
    simulate(async |rig| {
        put_many(&rig, 3000, 0).await;
        let producing = join_all((0..8).map(async |producer| {
            for n in 0.. {
                rig.frontend.put(put(format!("z{n:09}-{producer}"), "")).await.unwrap();
            }
        }));
        let began = rig.sim.elapsed();
        tokio::select! {
            biased;
            _ = producing => unreachable!(),
            // It waits for some seconds for the deletion to be recorded.
            deleted = rig.frontend.delete(delete_everything()) => drop(deleted.unwrap()),
        }
        assert!(rig.sim.elapsed() - began < Duration::from_secs(1));
    });
}

#[test]
fn it_ends_though_more_new_keys_come_between_two_steps_than_a_step_passes() {
    simulate(async |rig| {
        put_many(&rig, 3000, 0).await;
        // A step comes about every 10 ms, and two are enough for the old keys.
        let producing = async {
            for round in 0..30 {
                let txns = (0..32).map(|txn| {
                    let new_key = |n| Request::Put(put(format!("z{round:02}-{txn}-{n}"), ""));
                    rig.frontend.txn(all_of((0..125).map(new_key)))
                });
                try_join_all(txns).await.unwrap();
                rig.sim.sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            biased;
            deleted = rig.frontend.delete(delete_everything()) => drop(deleted.unwrap()),
            () = producing => panic!("the writers keep it going"),
        }
    });
}

#[test]
fn it_ends_soon_though_its_keys_are_long() {
    simulate(async |rig| {
        let long_key = |n| Request::Put(put(format!("{n:<5000}"), ""));
        for first in (0..2100).step_by(100) {
            rig.frontend.txn(all_of((first..first + 100).map(long_key))).await.unwrap();
        }
        let deleting = rig.frontend.delete(delete_everything());
        let deleted = rig.sim.host().timeout(Duration::from_secs(1), deleting).await;
        deleted.expect("it records one key in each step").unwrap();
    });
}

#[test]
fn it_ends_soon_though_it_has_thousands_more_long_keys_than_a_step_reads() {
    simulate(async |rig| {
        let long_key = |n| Request::Put(put(format!("{n:<5000}"), ""));
        for first in (0..4000).step_by(100) {
            rig.frontend.txn(all_of((first..first + 100).map(long_key))).await.unwrap();
        }
        let deleting = rig.frontend.delete(delete_everything());
        let deleted = rig.sim.host().timeout(Duration::from_secs(1), deleting).await;
        deleted.expect("it records one key in each step").unwrap();
    });
}
