//! A store that grew from one member, whose disk then goes back to when it was alone.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use stratum_host::sim::DiskCopy;
use stratum_log::MetaStore;
use stratum_meta::{KnownMembers, MembersFile, Meta, check_growth};

use crate::cluster::{Cluster, for_seeds, ids, millis};

#[derive(Debug, Default)]
struct MemoryFile {
    members: Mutex<Option<KnownMembers>>,
    is_read_only: AtomicBool,
}

impl MembersFile for MemoryFile {
    fn load(&self) -> io::Result<Option<KnownMembers>> {
        Ok(self.members.lock().clone())
    }

    fn save(&self, members: &KnownMembers) -> io::Result<()> {
        if self.is_read_only.load(Relaxed) {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        *self.members.lock() = Some(members.clone());
        Ok(())
    }
}

/// For booting n1 as its own only seed.
fn first(cluster: &Cluster, file: Option<&Arc<MemoryFile>>) -> Cluster {
    let mut first = cluster.clone();
    first.settings.seeds = ids([1]);
    first.settings.members_file = file.map(|file| file.clone() as _);
    first
}

/// Returns the disk that n1 had alone.
async fn grow(first: &Cluster) -> DiskCopy {
    first.boot(1).await;
    first.found(1).await;
    first.put(1, "k", "old").await.unwrap();
    let old = first.machine(1).copy_disk();
    first.on(1, async |meta| meta.set_members(ids(1..=5)).await).await.unwrap();
    first.put(1, "k", "new").await.unwrap();
    first.until_caught_up(1..=5).await;
    old
}

async fn start_first_on(first: &Cluster, disk: &DiskCopy) {
    (1..=5).for_each(|node| first.machine(node).lose_power());
    first.machine(1).restore_disk(disk);
    first.boot(1).await;
    first.sim.sleep(millis(3000)).await;
}

async fn assert_waits_and_catches_up(first: &Cluster, others: &Cluster, disk: &DiskCopy) {
    start_first_on(first, disk).await;
    first.read(1, "k").await.unwrap_err();
    assert!(first.status(1).awaiting.unwrap().contains("before the cluster grew"));
    assert!(first.rebuild(1).await.unwrap_err().to_string().contains("start more of n2, n3"));
    for node in 2..=5 {
        others.boot(node).await;
    }
    first.until_caught_up(1..=5).await;
    assert_eq!(first.read(1, "k").await.unwrap().value, "new");
}

#[test]
fn the_first_member_waits_for_those_in_its_file() {
    for_seeds(0..10, 5, async |cluster| {
        let first = first(&cluster, Some(&Arc::default()));
        assert_waits_and_catches_up(&first, &cluster, &grow(&first).await).await;
    });
}

#[test]
fn a_store_that_grew_without_a_file_gets_one() {
    for_seeds(0..5, 5, async |cluster| {
        let old = grow(&first(&cluster, None)).await;
        let upgraded = first(&cluster, Some(&Arc::default()));
        upgraded.boot(1).await;
        upgraded.until_caught_up([1]).await;
        cluster.sim.sleep(millis(10)).await;
        assert_waits_and_catches_up(&upgraded, &cluster, &old).await;
    });
}

#[test]
fn seeds_that_name_the_others_do_as_well_as_a_file() {
    for_seeds(0..5, 5, async |cluster| {
        assert_waits_and_catches_up(&cluster, &cluster, &grow(&first(&cluster, None)).await).await;
    });
}

#[test]
fn a_store_does_not_grow_until_the_file_can_be_written() {
    for_seeds(0..3, 5, async |cluster| {
        let file = Arc::new(MemoryFile { is_read_only: true.into(), ..Default::default() });
        first(&cluster, Some(&file)).boot(1).await;
        cluster.found(1).await;
        assert!(cluster.on(1, async |meta| meta.set_members(ids(1..=5)).await).await.is_err());
        assert!(cluster.meta(1).members_file_failure().unwrap().contains("`seeds`"));
        assert_eq!(cluster.status(1).members, ids([1]));
        file.is_read_only.store(false, Relaxed);
        cluster.until("it has grown", || cluster.status(1).members.len() == 5).await;
        assert_eq!(cluster.meta(1).members_file_failure(), None);
    });
}

/// Its whole machine went back, so it cannot know. Its restarts put its term ahead of the others'.
#[test]
fn a_first_member_that_went_on_alone_is_not_followed_and_stops_for_good() {
    for_seeds(0..20, 5, async |cluster| {
        let first = first(&cluster, None);
        start_first_on(&first, &grow(&first).await).await;
        for _ in 0..cluster.sim.below(4) {
            first.boot(1).await;
            first.until_caught_up([1]).await;
        }
        for _ in 0..3 {
            cluster.put(1, "k", "forked").await.unwrap();
        }
        for node in 2..=5 {
            cluster.boot(node).await;
        }
        let watches = [2, 3, 4, 5].map(|node| cluster.meta(node).watch_prefix("k"));
        cluster.end_wait(2, &[1]).await;
        cluster.until_caught_up(2..=5).await;
        assert_eq!(cluster.read(2, "k").await.unwrap().value, "new");
        assert!(watches.iter().all(|watch| watch.take().values().all(|it| it.value != "forked")));

        let why = cluster.on(1, async |meta| meta.until_forked().await).await;
        let peers = cluster.peers(1);
        let next_start = check_growth(&*peers.host().disk(), &first.settings, peers.owner());
        assert_eq!(next_start.unwrap_err().to_string(), why);
    });
}

#[test]
fn a_growth_is_finished_after_a_loss_of_power_at_any_moment() {
    for_seeds(0..100, 5, async |cluster| {
        let first = first(&cluster, Some(&Arc::default()));
        first.boot(1).await;
        first.found(1).await;
        let old = first.machine(1).copy_disk();
        let grow = async |meta: Arc<Meta>| meta.set_members(ids(1..=5)).await;
        let outage = async {
            cluster.sim.sleep(cluster.sim.between(millis(0)..millis(30))).await;
            (1..=5).for_each(|node| cluster.machine(node).lose_power());
        };
        tokio::join!(biased; cluster.try_on(1, grow), outage);
        if cluster.sim.chance(0.5) {
            first.machine(1).restore_disk(&old);
        }
        first.boot(1).await;
        for node in 2..=5 {
            cluster.boot(node).await;
        }
        cluster.until_caught_up([1]).await;
        cluster.on(1, grow).await.unwrap();
        cluster.until_caught_up(1..=5).await;
        assert_eq!(cluster.sim.marked("meta.forked"), 0);
    });
}

#[test]
fn an_operator_goes_on_from_the_old_disk_if_no_other_is_left() {
    for_seeds(0..3, 5, async |cluster| {
        let first = first(&cluster, Some(&Arc::default()));
        start_first_on(&first, &grow(&first).await).await;
        for node in 2..=5 {
            cluster.machine(node).wipe();
            cluster.boot(node).await;
        }
        cluster.sim.sleep(millis(3000)).await;
        cluster.read(1, "k").await.unwrap_err();
        cluster.rebuild(1).await.unwrap();
        assert_eq!(cluster.read(2, "k").await.unwrap().value, "old");
        assert_eq!(cluster.meta(1).doubt(), None);
    });
}

/// Returns n1, started again with this disk and no members file, while the others run on.
async fn lose_first_machine(cluster: &Cluster, disk: &DiskCopy) -> Cluster {
    cluster.machine(1).lose_power();
    cluster.sim.sleep(cluster.sim.between(millis(0)..millis(30_000))).await;
    cluster.machine(1).restore_disk(disk);
    let first = first(cluster, Some(&Arc::default()));
    first.boot(1).await;
    first
}

#[test]
fn a_first_member_that_lost_its_file_too_hears_those_that_run_before_it_leads() {
    for_seeds(0..20, 5, async |cluster| {
        let old = grow(&first(&cluster, Some(&Arc::default()))).await;
        let first = lose_first_machine(&cluster, &old).await;
        assert!(first.read(1, "k").await.ok().is_none_or(|it| it.value == "new"));
        first.until_caught_up(1..=5).await;
        assert_eq!(first.read(1, "k").await.unwrap().value, "new");
        assert_eq!(cluster.sim.marked("meta.forked"), 0);
    });
}

#[test]
fn an_empty_first_node_founds_no_second_store_while_the_first_runs() {
    for_seeds(0..20, 5, async |cluster| {
        grow(&first(&cluster, Some(&Arc::default()))).await;
        let first = lose_first_machine(&cluster, &DiskCopy::default()).await;
        let initial = vec![("k".into(), "second".into())];
        first.on(1, async |meta| meta.found(ids([1]), initial).await).await.unwrap_err();
        first.until_caught_up(1..=5).await;
        assert_eq!(first.read(1, "k").await.unwrap().value, "new");
    });
}

#[test]
fn a_node_that_is_no_member_remembers_the_growth_across_a_restart() {
    for_seeds(0..10, 6, async |cluster| {
        let first = first(&cluster, None);
        let old = grow(&first).await;
        cluster.sim.sleep(millis(5000)).await;
        cluster.machine(6).lose_power();
        start_first_on(&first, &old).await;
        first.boot_stamped(6, cluster.peers(6).owner().cluster()).await;
        cluster.read(6, "k").await.unwrap_err();
    });
}

/// The first member hears of the growth from it, and its slow disk then puts off its stopping.
#[test]
fn a_node_that_is_no_member_does_not_believe_a_first_member_that_has_its_view() {
    for_seeds(0..10, 6, async |cluster| {
        let first = first(&cluster, None);
        let old = grow(&first).await;
        cluster.sim.sleep(millis(5000)).await;
        let (mut watch, machine) = (cluster.meta(6).watch("k"), cluster.machine(6));
        cluster.until("it watches", || watch.borrow().value == "new").await;
        machine.pause();
        start_first_on(&first, &old).await;
        for _ in 0..3 {
            cluster.put(1, "k", "forked").await.unwrap();
        }
        cluster.machine(1).set_disk_latency(millis(300)..millis(301));
        machine.resume();
        while cluster.sim.marked("meta.forked") == 0 {
            cluster.read(6, "k").await.unwrap_err();
        }
        cluster.sim.sleep(millis(3000)).await;
        assert_eq!(watch.borrow_and_update().value, "new");
    });
}

#[test]
fn a_first_member_that_may_grow_waits_after_a_reboot_for_the_others_or_for_an_operator() {
    for_seeds(0..10, 5, async |cluster| {
        let alone = first(&cluster, Some(&Arc::default()));
        alone.boot(1).await;
        alone.on(1, async |meta| meta.growth_intent().allow().await).await.unwrap();
        let old = grow(&alone).await;

        let put_back = first(&cluster, Some(&Arc::default()));
        start_first_on(&put_back, &old).await;
        put_back.read(1, "k").await.unwrap_err();
        assert!(put_back.status(1).awaiting.unwrap().contains("`stratum resume`"));
        let expected = if cluster.sim.chance(0.5) {
            put_back.resume(1, &[]).await.unwrap();
            "old"
        } else {
            for node in 2..=5 {
                cluster.boot(node).await;
            }
            put_back.until_caught_up(1..=5).await;
            "new"
        };
        assert_eq!(put_back.read(1, "k").await.unwrap().value, expected);
    });
}
