//! Stories of backups that are restored to moments, as they are until the cluster has format 8.

use std::sync::atomic::Ordering::Relaxed;

use stratum_host::sim::Sim;
use stratum_services::backup::{Archive, Vault};
use stratum_stack::Format;

use super::{CALL_WAIT, FOR_EVER, PARTITIONS, Scene};
use crate::ms;

/// The archive has the split's entry, and no map with its child.
pub fn a_lost_split_refuses_its_own_moments_and_no_later_one(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, Format::Seventh, FOR_EVER, async |scene| {
        let (disks, archive) = (scene.copy_disks(), &scene.archiver.0.objects);
        archive.refuses_deletes.store(sim.seed().is_multiple_of(2), Relaxed);
        *archive.refused_prefix.lock() = Some("map");
        scene.split().await;
        let lost = scene.moment_amid(ms(3000)).await;
        for _ in 0..PARTITIONS {
            scene.write().await;
        }
        sim.sleep(ms(2000)).await;
        for (&node, disk) in scene.cluster.nodes.iter().zip(&disks) {
            scene.cluster.machine(node).lose_power();
            scene.cluster.machine(node).restore_disk(disk);
        }
        scene.cluster.expect_health("after all have gone back").await;
        *archive.refused_prefix.lock() = None;
        for _ in 0..100 {
            scene.write().await;
        }
        let later = scene.moment_amid(ms(10_000)).await;
        assert!(!scene.is_offered(lost).await, "it is offered with a map that lacks the child");
        let archiver = scene.archiver.clone();
        let asking = async move |node| Some(archiver.of(&node).status(Some(lost)).await.is_ok());
        assert_eq!(scene.call(CALL_WAIT, asking).await, Some(false), "`backup wait` may print it");
        assert!(scene.is_offered(later).await, "the lost split refuses every later moment");
    })
}

/// The shards are the same before and after it, so a waiter that missed the child sees no change.
pub fn no_moment_is_promised_between_a_lost_split_and_the_next_copy_of_the_map(
    sim: &Sim,
) -> Result<(), String> {
    Scene::quietly(sim, Format::Seventh, FOR_EVER, async |scene| {
        let (disks, archive) = (scene.copy_disks(), &scene.archiver.0.objects);
        scene.split().await;
        sim.sleep(ms(3000)).await;
        *archive.refused_prefix.lock() = Some("map");
        for (&node, disk) in scene.cluster.nodes.iter().zip(&disks) {
            scene.cluster.machine(node).lose_power();
            scene.cluster.machine(node).restore_disk(disk);
        }
        scene.cluster.expect_health("after all have gone back").await;
        for _ in 0..100 {
            scene.write().await;
        }
        let between = scene.moment_amid(ms(10_000)).await;
        *archive.refused_prefix.lock() = None;
        let later = scene.moment_amid(ms(5000)).await;
        for (moment, is_offered) in [(between, false), (later, true)] {
            assert_eq!(scene.is_offered(moment).await, is_offered);
            let archiver = scene.archiver.clone();
            let asking = async move |it| Some(archiver.of(&it).status(Some(moment)).await.is_ok());
            let is_printed = scene.call(CALL_WAIT, asking).await;
            assert_eq!(is_printed, Some(is_offered), "whether `backup wait` may print it");
        }
    })
}

/// The child is lost between its first snapshot and its first head.
pub fn a_lost_child_does_not_hide_the_latest_moment(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, Format::Seventh, FOR_EVER, async |scene| {
        let (disks, archive) = (scene.copy_disks(), &scene.archiver.0.objects);
        let child = scene.split().await;
        sim.sleep(ms(5000)).await;
        for (&node, disk) in scene.cluster.nodes.iter().zip(&disks) {
            scene.cluster.machine(node).lose_power();
            scene.cluster.machine(node).restore_disk(disk);
        }
        scene.cluster.expect_health("after all have gone back").await;
        archive.objects.lock().remove(&format!("{child}/head")).expect("it was shipped");
        let later = scene.moment_amid(ms(10_000)).await;
        let latest = scene.latest().await;
        assert!(latest.expect("no later moment needs that child") > later);
    })
}

/// It wakes with the listing that it had before the split.
pub fn a_former_leader_replaces_no_copy_of_the_map(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, Format::Seventh, FOR_EVER, async |scene| {
        let leader = sim.next_mark("backups.map_listed").await;
        leader.pause();
        sim.sleep(ms(8000)).await;
        scene.split().await;
        let moment = scene.moment_amid(ms(10_000)).await;
        assert!(scene.is_offered(moment).await);
        leader.resume();
        sim.sleep(ms(5000)).await;
        assert!(scene.is_offered(moment).await, "it was offered before");
    })
}

pub fn a_former_leaders_copy_of_the_map_may_land_late(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, Format::Seventh, FOR_EVER, async |scene| {
        let (leader, objects) =
            (sim.next_mark("backups.map_listed").await, &scene.archiver.0.objects.objects);
        let mut late = objects.lock().clone();
        late.retain(|name, _| name.starts_with("map/"));
        leader.lose_power();
        let moment = scene.moment_amid(ms(8000)).await;
        scene.split().await;
        sim.sleep(ms(3000)).await;
        assert!(scene.is_offered(moment).await);
        objects.lock().extend(late);
        assert!(scene.is_offered(moment).await, "it was offered before");
    })
}

pub fn a_former_leaders_note_of_a_split_refuses_no_more_moments(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, Format::Seventh, FOR_EVER, async |scene| {
        let (last_look, moment) = (scene.now(), scene.moment_amid(ms(5000)).await);
        let child = scene.split().await;
        sim.sleep(ms(3000)).await;
        assert!(scene.is_offered(moment).await);
        let vault = Vault::find(scene.archiver.0.objects.clone()).await.expect("it is up");
        let note = Vault::name("s1/forks", &[child.0.into(), last_look.0]);
        vault.put(&note, &()).await.expect("it is up");
        assert!(scene.is_offered(moment).await, "it was offered before");
    })
}

pub fn a_moment_between_two_copies_of_the_map_is_kept_as_long_as_any(
    sim: &Sim,
) -> Result<(), String> {
    Scene::quietly(sim, Format::Seventh, ms(20_000), async |scene| {
        let archive = &scene.archiver.0.objects;
        *archive.refused_prefix.lock() = Some("map");
        scene.make_or_drop_table().await;
        sim.sleep(ms(12_000)).await;
        let moment = scene.moment_amid(ms(1000)).await;
        *archive.refused_prefix.lock() = None;
        sim.sleep(ms(3000)).await;
        assert!(scene.is_offered(moment).await);
        sim.sleep(ms(12_000)).await;
        assert!(scene.is_offered(moment).await, "it was offered before");
        sim.sleep(ms(12_000)).await;
        assert_eq!(archive.list("map").await.expect("it is up").len(), 1);
    })
}
