use std::time::Duration;

use stratum_kv::pb;
use stratum_stack::Format;

use crate::{HISTORY, delete_everything, everything, put, simulate, simulate_in};

#[test]
fn compaction_frees_every_row_in_steps_and_keeps_what_is_still_needed() {
    simulate_in(Format::NEWEST, async |rig| {
        rig.frontend.put(put("kept", "old")).await.unwrap();
        let rows_at_first = rig.shard.contents(1).await.len();
        for n in 0..5000 {
            rig.frontend.put(put(format!("x{}", n % 50), "value")).await.unwrap();
        }
        rig.frontend
            .delete(pb::DeleteRequest { key: "x".into(), ..delete_everything() })
            .await
            .unwrap();
        let revision = rig.frontend.put(put("kept", "new")).await.unwrap().header.unwrap().revision;
        let tail = rig.shard.log.tail();
        rig.frontend.compact(pb::CompactRequest { revision }).await.unwrap();
        rig.sim.sleep(Duration::from_secs(10)).await;

        assert!(rig.shard.log.tail().0 > tail.0 + 4, "it took too few steps");
        // The last change can still be watched, with the version that it ended, and its value.
        // The third row is the time layer's, which has dated the watchers' grace.
        assert_eq!(rig.shard.contents(1).await.len(), rows_at_first + 3);
        assert_eq!(rig.shard.contents(1).await, rig.shard.contents(3).await);
        assert_eq!(rig.frontend.status(pb::Empty {}).await.unwrap().db_size, 14);
        assert_eq!(rig.frontend.range(everything()).await.unwrap().kvs[0].value, "new");
    });
}

#[test]
fn history_is_compacted_unasked_but_not_before_its_time() {
    simulate(async |rig| {
        rig.sim.sleep(HISTORY * 9 / 10).await;
        rig.frontend.put(put("key", "old")).await.unwrap();
        rig.frontend.put(put("key", "new")).await.unwrap();
        let old = || rig.frontend.range(pb::RangeRequest { revision: 2, ..everything() });
        rig.sim.sleep(HISTORY).await;
        assert_eq!(old().await.unwrap().kvs[0].value, "old");
        rig.sim.sleep(HISTORY).await;
        assert!(old().await.unwrap_err().message().contains("compacted"));
    });
}

#[test]
fn keys_with_long_histories_are_read_rightly_at_every_revision() {
    simulate(async |rig| {
        let keys = ["a", "a\0", "a\0\0", "b"];
        for n in 0..400 {
            rig.frontend.put(put(keys[n % 4], n.to_string())).await.unwrap();
        }
        for revision in 5..=401 {
            let found =
                rig.frontend.range(pb::RangeRequest { revision, ..everything() }).await.unwrap();
            assert!(found.kvs.iter().map(|kv| &kv.key).eq(keys));
            assert!(
                found.kvs.iter().all(|kv| (revision - 3..=revision).contains(&kv.mod_revision))
            );
        }
    });
}

#[test]
fn full_disks_refuse_puts_until_a_deletion_is_compacted_with_no_later_write() {
    simulate(async |mut rig| {
        for n in 0..100 {
            rig.frontend.put(put(format!("x{n}"), vec![7; 10_000])).await.unwrap();
        }
        (1..=3).for_each(|node| rig.shard.machine(node).set_disk_size(1_000_000));
        rig.shard.measure_disks();
        rig.sim.sleep(Duration::from_secs(1)).await;
        let refusal = rig.frontend.put(put("key", "value")).await.unwrap_err();
        assert_eq!(refusal.message(), "etcdserver: mvcc: database space exceeded");

        let revision =
            rig.frontend.delete(delete_everything()).await.unwrap().header.unwrap().revision;
        rig.frontend.compact(pb::CompactRequest { revision }).await.unwrap();
        rig.sim.sleep(Duration::from_secs(10)).await;
        rig.frontend.put(put("key", "value")).await.unwrap();
        assert_eq!(rig.shard.contents(1).await, rig.shard.contents(3).await);
    });
}
