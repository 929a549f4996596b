//! Lists that are read in pages at one revision, as Kubernetes reads them.

use std::any::Any;

use bytes::Bytes;
use stratum_kv::pb;
use stratum_store::MemoryStore;

use crate::limits::put_many;
use crate::{delete_everything, everything, put, simulate};

fn after(page: &pb::RangeResponse) -> Bytes {
    [&page.kvs.last().unwrap().key[..], &[0]].concat().into()
}

#[test]
fn pages_from_several_nodes_have_the_keys_and_counts_of_their_revision_while_all_changes() {
    simulate(async |rig| {
        let (other, _open) = rig.open_frontend(3);
        let change = async |step: u32| {
            let key = Bytes::from(format!("k{}", step * 37 % 400));
            if step.is_multiple_of(3) {
                rig.frontend.delete(pb::DeleteRequest { key, ..Default::default() }).await.unwrap();
            } else {
                rig.frontend.put(put(key, step.to_string())).await.unwrap();
            }
        };
        for _ in 0..20 {
            put_many(&rig, 300, 0).await;
        }
        for step in 0..100 {
            change(step).await;
        }
        let whole = rig.frontend.range(everything()).await.unwrap();
        let mut request = pb::RangeRequest { limit: 7, ..everything() };
        let mut left = whole.count;
        for (step, expected) in (100..).zip(whole.kvs.chunks(7)) {
            let frontend = if step % 4 == 3 { &other } else { &rig.frontend };
            let page = frontend.range(request.clone()).await.unwrap();
            assert_eq!((&page.kvs[..], page.count, page.more), (expected, left, left > 7));
            (request.key, request.revision) = (after(&page), whole.header.unwrap().revision);
            left -= 7;
            change(step).await;
            if step == 125 {
                rig.frontend.delete(delete_everything()).await.unwrap();
            }
        }
    });
}

#[test]
fn a_later_page_reads_only_its_own_keys_and_is_refused_once_its_revision_is_compacted() {
    simulate(async |rig| {
        let store: &dyn Any = rig.shard.store(2);
        let count_seeks = store.downcast_ref::<MemoryStore>().unwrap().count_slow_seeks();
        // With so many versions, each key that a read passes takes a seek.
        for _ in 0..20 {
            put_many(&rig, 500, 0).await;
        }
        let request = pb::RangeRequest { limit: 10, keys_only: true, ..everything() };
        let first = rig.frontend.range(request.clone()).await.unwrap();
        let revision = first.header.unwrap().revision;
        let request = pb::RangeRequest { key: after(&first), revision, ..request };
        rig.frontend.put(put("a", "")).await.unwrap();

        count_seeks();
        assert_eq!(rig.frontend.range(request.clone()).await.unwrap().count, 490);
        let seeks = count_seeks();
        assert!((1..50).contains(&seeks), "a page of ten keys took {seeks} seeks");

        let compaction = pb::CompactRequest { revision: revision + 1 };
        rig.frontend.compact(compaction).await.unwrap();
        assert_eq!(rig.frontend.range(request).await.unwrap_err().code(), tonic::Code::OutOfRange);
    });
}

#[test]
fn lists_that_share_an_end_keep_their_own_counts_while_a_large_deletion_is_recorded() {
    simulate(async |rig| {
        put_many(&rig, 12_000, 0).await;
        // Zeros are escaped in the rows of past versions, and a page's next key ends with one.
        for key in ["k1\0", "k1\0\0", "k1\0\x01", "k5\0"] {
            rig.frontend.put(put(key, "")).await.unwrap();
        }
        let whole = rig.frontend.range(everything()).await.unwrap();
        let before = whole.header.unwrap().revision;
        let doomed =
            pb::DeleteRequest { key: "k1\0\0".into(), range_end: "k8".into(), prev_kv: false };
        let is_kept = |kv: &&pb::KeyValue| !(&doomed.key..&doomed.range_end).contains(&&kv.key);
        let kept = Vec::from_iter(whole.kvs.iter().filter(is_kept).cloned());
        let list = async |revision, all: &[pb::KeyValue], first: usize, limit: usize| {
            let key = all[first].key.clone();
            let mut request =
                pb::RangeRequest { key, revision, limit: limit as i64, ..everything() };
            for left in (first..all.len()).step_by(limit).take(12).map(|at| &all[at..]) {
                let page = rig.frontend.range(request.clone()).await.unwrap();
                assert!(page.kvs == left[..limit.min(left.len())], "at {revision}");
                assert_eq!((page.count as usize, page.more), (left.len(), left.len() > limit));
                request.key = after(&page);
                rig.frontend.put(put(request.key.clone(), "later")).await.unwrap();
            }
        };
        let listing = async {
            while rig.frontend.range(everything()).await.unwrap().count == whole.count {}
            for (first, limit) in [(0, 1), (2, 1100), (1500, 3), (1, 500)] {
                tokio::join!(
                    list(before, &whole.kvs, first, limit),
                    list(before + 1, &kept, first, limit)
                );
            }
        };
        tokio::join!(rig.frontend.delete(doomed.clone()), listing).0.unwrap();
    });
}
