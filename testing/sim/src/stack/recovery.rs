//! `recover` where the members' map or a store is older than a move or a split, and commands that
//! must outlast a slow node.

mod last_copies;
mod new_tables;
mod repeats;
mod stores;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_access::{Grant, Right};
use stratum_cluster::{AdminError, Consent, Node, Purpose, Recovered};
use stratum_host::WallTime;
use stratum_host::sim::{DiskCopy, Sim};
use stratum_log::{
    Chain, Change, LogletId, LogletProvider, MetaStore, Offset, REGISTER_BYTES_MAX, SegmentNumber,
    VirtualLog, chain_key,
};
use stratum_loglets::{Holding, native};
use stratum_net::{CallError, Message, Request, Responder};
use stratum_serving::Directory;
use stratum_stack::{FailureKind, Fault, Replica, StoredState};
use stratum_table::{Partition, Table};
use stratum_types::{LogId, NodeId, Position};

pub use self::last_copies::*;
pub use self::new_tables::*;
pub use self::repeats::*;
pub use self::stores::*;
use super::inspector::Inspector;
use super::status::{SHARD, Scene};
use super::table;
use crate::cluster::RECOVERY_TIME_MAX;
use crate::faults::USUAL_LATENCY;
use crate::ms;

const MEMBERS: [NodeId; 5] = five_from(1);
const SECOND_FIVE: [NodeId; 5] = five_from(6);
const THIRD_FIVE: [NodeId; 5] = five_from(11);
/// Enough for each half of a split to have some.
const PARTITIONS: usize = 24;

const fn five_from(first: u32) -> [NodeId; 5] {
    [NodeId(first), NodeId(first + 1), NodeId(first + 2), NodeId(first + 3), NodeId(first + 4)]
}

pub fn recover_finds_a_shard_that_moved_unknown_to_the_members(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let moving = async |node: &Node| {
            let moved = node.move_shard(SHARD, THIRD_FIVE.into()).await;
            // Until the old stores are deleted.
            sim.sleep(ms(10_000)).await;
            moved
        };
        scene.recover_after(moving).await;
        scene.assert_rows().await;
    })
}

/// As in folders of a build that saved no map.
pub fn recover_finds_the_stores_that_no_map_knows_of(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let moving = async |node: &Node| {
            let moved = node.move_shard(SHARD, THIRD_FIVE.into()).await;
            sim.sleep(ms(10_000)).await;
            scene.lose_saved_maps();
            moved
        };
        scene.recover_after(moving).await;
        scene.assert_rows().await;
        // The shard sheds the extra replicas.
        sim.sleep(ms(20_000)).await;
        let holders = scene.cluster.nodes.iter().filter_map(|&it| scene.node(it).replica(SHARD));
        assert_eq!(holders.count(), 5);
        scene.assert_rows().await;
    })
}

/// The old servers have freed their copies. Entries go on being appended during the move.
pub fn recover_finds_the_entries_of_a_log_that_moved_unknown_to_any_map(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let node = scene.node(MEMBERS[0]);
        let id = node.create_bare_log("events").await.expect("all is well");
        sim.sleep(ms(1000)).await;
        node.move_shard(id, SECOND_FIVE.into()).await.expect("all is well");
        let log = || scene.cluster.nodes.iter().rev().find_map(|&it| scene.node(it).log(id));
        let log_on = |node| scene.node(node).log(id).expect("it is there");
        let mut acknowledged = Vec::new();
        for index in 0..5 {
            acknowledged.extend(append(log_on(SECOND_FIVE[0]), format!("old {index}")).await);
        }
        log_on(SECOND_FIVE[0]).trim(Position(2)).await.expect("all is well");
        let moving = async |node: &Node| {
            let (old, mut during) = (log_on(SECOND_FIVE[0]), Vec::new());
            let appending = async {
                for index in 0.. {
                    during.extend(append(old.clone(), format!("during {index}")).await);
                    sim.sleep(ms(1)).await;
                }
            };
            tokio::select! {
                biased;
                moved = node.move_shard(id, THIRD_FIVE.into()) => moved?,
                () = appending => {}
            }
            drop(old);
            sim.sleep(ms(5000)).await;
            during.extend(append(log_on(THIRD_FIVE[0]), "new".into()).await);
            scene.lose_saved_maps();
            Ok::<_, AdminError>(during)
        };
        acknowledged.extend(scene.recover_after(moving).await);
        assert_eq!(acknowledged.last().expect("some are").1, "new");
        sim.sleep(ms(20_000)).await;
        let log = log().expect("it serves");
        let kept = log.bounds().await.expect("it serves");
        assert_eq!(kept.start, Position(2));
        for (position, text) in acknowledged.split_off(2) {
            assert!(kept.contains(&position), "{text} is lost: the log has {kept:?}");
            assert_eq!(log.read(position, 1).await.expect("it is kept")[0], text, "at {position}");
        }
    })
}

/// Some seals catch entries on their way, some segments stay empty, and each writer stops at last.
/// On odd seeds the log moves first.
pub fn recover_finds_the_entries_of_a_log_that_was_sealed_unknown_to_any_map(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let node = scene.node(MEMBERS[0]);
        let id = node.create_bare_log("events").await.expect("all is well");
        sim.sleep(ms(1000)).await;
        node.move_shard(id, SECOND_FIVE.into()).await.expect("all is well");
        let servers = if sim.seed().is_multiple_of(2) { SECOND_FIVE } else { THIRD_FIVE };
        let log_on = |node| scene.node(node).log(id).expect("it is there");
        let sealing = async |node: &Node| {
            let mut acknowledged =
                Vec::from_iter(append(log_on(SECOND_FIVE[0]), "first".into()).await);
            node.move_shard(id, servers.into()).await?;
            for round in 0..8 {
                let writers = &servers[..if round == 0 { 5 } else { sim.below(4) as usize }];
                let appends = writers.iter().flat_map(|&writer| {
                    (0..20).map(move |index| async move {
                        sim.sleep(sim.between(ms(0)..ms(30))).await;
                        append(log_on(writer), format!("{round} {writer} {index}")).await
                    })
                });
                let seal = async {
                    sim.sleep(sim.between(ms(0)..ms(40))).await;
                    node.reconfigure(id, Change::because("a test says so")).await
                };
                let (appended, sealed) = futures::join!(futures::future::join_all(appends), seal);
                acknowledged.extend(appended.into_iter().map(|it| it.expect("all run")));
                sealed?;
            }
            acknowledged.extend(append(log_on(servers[0]), "last".into()).await);
            scene.lose_saved_maps();
            Ok::<_, AdminError>(acknowledged)
        };
        let acknowledged = scene.recover_after(sealing).await;
        sim.sleep(ms(20_000)).await;
        let log = scene.cluster.nodes.iter().rev().find_map(|&it| scene.node(it).log(id));
        let log = log.expect("it serves");
        assert_eq!(log.bounds().await.expect("it serves").end.0, acknowledged.len() as u64);
        for (position, text) in acknowledged {
            assert_eq!(log.read(position, 1).await.expect("it is kept")[0], text, "at {position}");
        }
    })
}

/// The end of a segment is trimmed away, and its servers restart before and after the seal.
pub fn recover_keeps_positions_after_a_segment_whose_end_is_trimmed(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let node = scene.node(MEMBERS[0]);
        let id = node.create_bare_log("events").await.expect("all is well");
        sim.sleep(ms(1000)).await;
        node.move_shard(id, SECOND_FIVE.into()).await.expect("all is well");
        let log = || scene.node(SECOND_FIVE[0]).log(id).expect("it is there");
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        append(log(), "trimmed".into()).await.expect("its servers run");
        sim.sleep(ms(3000)).await;
        scene.restart_and_take_back(SECOND_FIVE[4]).await;
        node.reconfigure(id, Change::because("a test says so")).await.expect("a majority runs");
        let (position, text) = append(log(), "kept".into()).await.expect("its servers run");
        log().trim(position).await.expect("a majority runs");
        sim.sleep(ms(3000)).await;
        scene.lose_saved_maps();
        scene.forget_boots().await;
        let caveats = scene.lose_members_and_recover().await.caveats;
        assert_eq!(caveats, [""; 0]);
        assert_eq!(log().read(position, 1).await.expect("it is kept")[0], text);
    })
}

/// The map's last segment took no entry. The next has lost a server, so its fingerprint tells nothing.
pub fn recover_is_sure_of_a_segment_that_stayed_empty(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let node = scene.node(MEMBERS[0]);
        let id = node.create_bare_log("events").await.expect("all is well");
        sim.sleep(ms(1000)).await;
        node.move_shard(id, SECOND_FIVE.into()).await.expect("all is well");
        let log = || scene.node(SECOND_FIVE[0]).log(id).expect("it is there");
        sim.sleep(ms(1000)).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        let servers = [&MEMBERS[..1], &SECOND_FIVE[..4]].concat();
        node.move_shard(id, servers).await.expect("a majority runs");
        let (position, text) = append(log(), "last".into()).await.expect("its servers run");
        scene.lose_saved_maps();
        let caveats = scene.lose_members_and_recover().await.caveats;
        assert_eq!(caveats, [""; 0]);
        assert_eq!(log().read(position, 1).await.expect("it is kept")[0], text);
    })
}

/// The map's last segment took an entry on three disks. Two are lost, and one is put back to before
/// it. So most of its servers have its fingerprint and no record.
pub fn recover_does_not_take_a_segment_for_empty_on_a_disk_that_went_back(
    sim: &Sim,
) -> Result<(), String> {
    forget_a_segments_last_entry(sim, 0)
}

/// The same, but the three that are left have had its earlier entries, and agree on a wrong end.
pub fn recover_does_not_take_a_segments_end_from_a_disk_that_went_back(
    sim: &Sim,
) -> Result<(), String> {
    forget_a_segments_last_entry(sim, 2)
}

fn forget_a_segments_last_entry(sim: &Sim, earlier: usize) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let node = scene.node(MEMBERS[0]);
        let id = node.create_bare_log("events").await.expect("all is well");
        node.move_shard(id, MEMBERS.into()).await.expect("all is well");
        let log = |node| scene.node(node).log(id).expect("it is there");
        for _ in 0..earlier {
            let (early, _) = append(log(MEMBERS[0]), "early".into()).await.expect("all is well");
            log(MEMBERS[0]).trim(early + 1).await.expect("all is well");
        }
        sim.sleep(ms(3000)).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        let before = scene.cluster.machine(MEMBERS[2]).copy_disk();
        let (lost, _) = append(log(MEMBERS[0]), "trimmed".into()).await.expect("a majority runs");
        log(MEMBERS[0]).trim(lost + 1).await.expect("a majority runs");
        node.move_shard(id, SECOND_FIVE.into()).await.expect("a majority runs");
        let (position, _) = append(log(SECOND_FIVE[0]), "kept".into()).await.expect("all run");
        scene.cluster.machine(MEMBERS[2]).restore_disk(&before);
        scene.lose_saved_maps();
        scene.cluster.nodes.iter().for_each(|&node| scene.cluster.machine(node).lose_power());
        MEMBERS[..2].iter().for_each(|&node| scene.cluster.machine(node).wipe());
        scene.cluster.release_all();
        scene.recover().await;
        scene.assert_kept(id, position).await;
    })
}

/// It has caught up, so its copy looks like one that was made after the end. No disk of the log is lost.
pub fn recover_does_not_take_a_segments_end_from_a_newcomer_that_fell_behind(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 11, async |scene| {
        let (id, newcomer) = (scene.create_bare_log_on(SECOND_FIVE).await, THIRD_FIVE[0]);
        let node = scene.node(MEMBERS[0]);
        let log = || scene.node(SECOND_FIVE[0]).log(id).expect("it is there");
        append(log(), "first".into()).await.expect("all is well");
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        let servers = [&SECOND_FIVE[..4], &[newcomer]].concat();
        node.move_shard(id, servers).await.expect("a majority runs");
        sim.isolate(&newcomer.to_string());
        sim.sleep(ms(3000)).await;
        append(log(), "missed".into()).await.expect("a majority runs");
        sim.heal_all();
        sim.sleep(ms(3000)).await;
        scene.kill(newcomer);
        let before = append(log(), "before the seal".into()).await.expect("a majority runs");
        node.reconfigure(id, Change::because("a test says so")).await.expect("a majority runs");
        let after = append(log(), "after it".into()).await.expect("a majority runs");
        scene.lose_saved_maps();
        scene.lose_members_and_recover().await;
        for (position, text) in [before, after] {
            assert_eq!(log().read(position, 1).await.expect("it is kept")[0], text);
        }
    })
}

/// An entry was on three disks. One is lost, and the machines of the others see them go back.
pub fn recover_does_not_take_a_segments_end_from_disks_that_are_known_to_have_gone_back(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let (id, node) = (scene.create_bare_log_on(SECOND_FIVE).await, scene.node(MEMBERS[0]));
        let log = |node| scene.node(node).log(id).expect("it is there");
        append_and_trim(log(SECOND_FIVE[0])).await;
        sim.sleep(ms(3000)).await;
        MEMBERS[3..].iter().chain(&SECOND_FIVE[3..]).for_each(|&node| scene.kill(node));
        let machines = [1, 2].map(|at| scene.cluster.machine(SECOND_FIVE[at]));
        let old = machines.map(|it| (it.copy_disk(), it));
        append_and_trim(log(SECOND_FIVE[0])).await;
        node.move_shard(id, THIRD_FIVE.into()).await.expect("a majority runs");
        let (position, _) = append(log(THIRD_FIVE[0]), "kept".into()).await.expect("all run");
        old.iter().for_each(|(disk, machine)| machine.restore_disk(disk));
        scene.cluster.machine(SECOND_FIVE[0]).wipe();
        scene.recover_with_no_reboot_and_assert_kept(id, position).await;
        assert_eq!(sim.marked("storage.rollback_found"), 2);
    })
}

/// A seal makes up its majority with one that has moved to another machine. That one returns with the
/// disk that it left on the first, which is intact. The other two lose theirs.
pub fn recover_does_not_take_a_segments_end_from_a_server_that_was_repaired_elsewhere(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let (id, node) = (scene.create_bare_log_on(SECOND_FIVE).await, scene.node(MEMBERS[0]));
        let [sequencer, writer, mover, sealed, absent] = SECOND_FIVE;
        let (log, machine) =
            (|| scene.node(writer).log(id).expect("it is there"), scene.cluster.machine(mover));
        append_and_trim(log()).await;
        sim.sleep(ms(3000)).await;
        let away = [&MEMBERS[3..], &[absent]].concat();
        away.iter().chain(&[mover, sealed]).for_each(|&node| scene.kill(node));
        let (disk, memory) = (machine.copy_disk(), machine.leave_machine());
        log().append("repaired".into(), |_| {});
        sim.sleep(ms(200)).await;
        scene.cluster.machine(sequencer).kill();
        scene.cluster.release_all();
        // So the seal waits for it, and is another's.
        scene.cluster.hold_down(sealed, ms(500));
        MEMBERS.iter().for_each(|member| sim.cut(&sealed.to_string(), &member.to_string()));
        away.iter().for_each(|&node| scene.kill(node));
        sim.next_mark("native.tail_repaired").await;
        scene.kill(sealed);
        sim.heal_all();
        sim.sleep(ms(3000)).await;
        let (position, _) = append(log(), "kept".into()).await.expect("a majority runs");
        log().trim(position).await.expect("a majority runs");
        node.move_shard(id, THIRD_FIVE.into()).await.expect("a majority runs");
        machine.return_to_machine(memory);
        machine.restore_disk(&disk);
        [sequencer, writer].iter().for_each(|&node| scene.cluster.machine(node).wipe());
        scene.recover_with_no_reboot_and_assert_kept(id, position).await;
    })
}

/// A segment has left two servers out. They return, and a seal repairs its only entry there. They and the
/// one that had it lose their disks.
pub fn recover_does_not_take_a_lost_server_for_empty_because_it_was_left_out(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let (sequencer, lacking, left_out) =
            (SECOND_FIVE[0], &SECOND_FIVE[1..3], &SECOND_FIVE[3..]);
        let log = || scene.node(sequencer).log(id).expect("it is there");
        left_out.iter().for_each(|&node| scene.kill(node));
        sim.sleep(ms(15_000)).await;
        assert_eq!(native::incarnations(&log().chain().live().config).len(), 3);
        let away = [&MEMBERS[3..], lacking].concat();
        away.iter().for_each(|&node| scene.kill(node));
        log().append("repaired".into(), |_| {});
        sim.sleep(ms(200)).await;
        scene.cluster.machine(sequencer).kill();
        scene.cluster.release_all();
        away.iter().for_each(|&node| scene.kill(node));
        sim.next_mark("native.tail_repaired").await;
        sim.sleep(ms(3000)).await;
        let (position, _) = append(log(), "kept".into()).await.expect("a majority runs");
        log().trim(position).await.expect("a majority runs");
        scene.cluster.release_all();
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        sim.sleep(ms(3000)).await;
        SECOND_FIVE.iter().for_each(|&node| scene.kill(node));
        left_out.iter().chain([&sequencer]).for_each(|&node| scene.cluster.machine(node).wipe());
        scene.recover_with_no_reboot_and_assert_kept(id, position).await;
    })
}

/// The map has three servers for a log that has five. The three that had a segment's last entry are lost.
pub fn recover_does_not_take_two_servers_for_a_majority_of_a_log_that_grew(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let (id, node) = (scene.create_bare_log_on(SECOND_FIVE).await, scene.node(MEMBERS[0]));
        let log = || scene.node(SECOND_FIVE[0]).log(id).expect("it is there");
        // A move would refuse. A log has three servers by itself only while its cluster has three nodes.
        let on = |servers: &[NodeId]| Change {
            servers: Some(servers.into()),
            sequencer: Some(servers[0]),
            ..Change::because("a test says so")
        };
        node.reconfigure(id, on(&SECOND_FIVE[..3])).await.expect("all is well");
        append(log(), "early".into()).await.expect("a majority runs");
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        assert_eq!(log().chain().live().config.servers.len(), 3);
        node.reconfigure(id, on(&SECOND_FIVE)).await.expect("a majority runs");
        append(log(), "early".into()).await.expect("a majority runs");
        sim.sleep(ms(3000)).await;
        SECOND_FIVE[1..3].iter().for_each(|node| sim.isolate(&node.to_string()));
        append(log(), "missed".into()).await.expect("a majority runs");
        node.reconfigure(id, Change::because("a test says so")).await.expect("a majority runs");
        let (position, _) = append(log(), "kept".into()).await.expect("a majority runs");
        // A server copies a live segment only as far as it has heard that it is committed.
        node.reconfigure(id, Change::because("a test says so")).await.expect("a majority runs");
        // Until the connections that hold back the missed entry are closed.
        sim.sleep(ms(10_000)).await;
        let chain = log().chain();
        for &returning in &SECOND_FIVE[1..3] {
            let connect = |other: NodeId| {
                sim.heal(&returning.to_string(), &other.to_string());
                sim.heal(&other.to_string(), &returning.to_string());
            };
            // It must have the chain first, or it would mend what it takes for the live segment.
            MEMBERS.into_iter().for_each(connect);
            sim.sleep(ms(3000)).await;
            [0, 3, 4].into_iter().for_each(|at| connect(SECOND_FIVE[at]));
            scene.isolate_between_two_copies(returning, id, &chain, position).await;
        }
        SECOND_FIVE.iter().for_each(|&node| scene.kill(node));
        sim.heal_all();
        [0, 3, 4].iter().for_each(|&at| scene.cluster.machine(SECOND_FIVE[at]).wipe());
        scene.recover_with_a_hole_and_assert_kept(id, position).await;
    })
}

/// A seal repairs a server on another machine, and it returns to its first. It and two that were away
/// copy a later segment's entry, but not yet the repaired one. The other two lose their disks.
pub fn recover_does_not_take_a_segments_end_from_servers_that_are_still_copying_it(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let [sequencer, writer, mover, sealed, absent] = SECOND_FIVE;
        let (log, machine) =
            (|| scene.node(writer).log(id).expect("it is there"), scene.cluster.machine(mover));
        append_and_trim(log()).await;
        sim.sleep(ms(3000)).await;
        let away = [&MEMBERS[3..], &[absent]].concat();
        away.iter().chain(&[mover, sealed]).for_each(|&node| scene.kill(node));
        let (disk, memory) = (machine.copy_disk(), machine.leave_machine());
        log().append("repaired".into(), |_| {});
        sim.sleep(ms(200)).await;
        scene.cluster.machine(sequencer).kill();
        scene.cluster.release_all();
        scene.cluster.hold_down(sealed, ms(500));
        MEMBERS.iter().for_each(|member| sim.cut(&sealed.to_string(), &member.to_string()));
        away.iter().for_each(|&node| scene.kill(node));
        sim.next_mark("native.tail_repaired").await;
        scene.kill(sealed);
        sim.heal_all();
        sim.sleep(ms(3000)).await;
        let (position, _) = append(log(), "kept".into()).await.expect("a majority runs");
        // A server copies a live segment only as far as it has heard that it is committed.
        log().reconfigure(Change::because("a test says so")).await.expect("a majority runs");
        let chain = log().chain();
        machine.return_to_machine(memory);
        machine.restore_disk(&disk);
        for returning in [sealed, absent, mover] {
            scene.cluster.release_all();
            let others = [mover, sealed, absent].into_iter().filter(|&it| it != returning);
            others.chain(away[..2].iter().copied()).for_each(|node| scene.kill(node));
            scene.isolate_between_two_copies(returning, id, &chain, position).await;
            scene.kill(returning);
            sim.heal_all();
        }
        [sequencer, writer].iter().for_each(|&node| scene.cluster.machine(node).wipe());
        scene.recover_with_a_hole_and_assert_kept(id, position).await;
    })
}

/// The shard's servers do not answer that request, so no seal can be found.
pub fn recover_names_the_nodes_that_do_not_list_their_segments(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.miss_a_seal_and_lose_members().await;
        let refuse = |_, _: SurveyDisk, to: Responder<_>| to.reply(&Err("a test says so".into()));
        let refusing = SECOND_FIVE.map(|node| scene.node(node).peers().serve(refuse));
        scene.assert_refused("n6, n7, n8, n9, n10 did not list").await;
        drop(refusing);
        SECOND_FIVE.iter().for_each(|&it| scene.cluster.machine(it).kill());
        scene.recover().await;
        scene.assert_rows().await;
    })
}

/// The first try is made before the shard's servers have started, or while they are paused.
pub fn recover_finds_the_rows_on_servers_that_were_away_at_its_first_try(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.miss_a_seal_and_lose_members().await;
        let is_paused = sim.seed().is_multiple_of(2);
        for node in SECOND_FIVE {
            if is_paused { scene.cluster.machine(node).pause() } else { scene.kill(node) }
        }
        sim.sleep(ms(5000)).await;
        let why = scene.node(MEMBERS[0]).recover().await.expect_err("they do not run").to_string();
        assert!(why.contains("start more of n6, n7, n8, n9, n10"), "{why}");
        SECOND_FIVE.iter().filter(|_| is_paused).for_each(|&it| scene.cluster.machine(it).resume());
        scene.cluster.release_all();
        scene.recover().await;
        scene.assert_rows().await;
    })
}

/// They listen, but their disks hang before they serve anything.
pub fn recover_does_not_take_servers_that_are_still_starting_for_empty(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.miss_a_seal_and_lose_members().await;
        let (driver, request) = (scene.node(MEMBERS[4]), SurveyDisk::default());
        let start_slowly = async |node| {
            let machine = scene.cluster.machine(node);
            machine.set_disk_latency(ms(200)..ms(300));
            machine.kill();
            let ask = || driver.peers().call(node, &request, ms(100));
            while !matches!(ask().await, Err(CallError::Unhandled(_))) {
                sim.sleep(ms(10)).await;
            }
            machine.set_disk_hung(true);
        };
        join_all(SECOND_FIVE.map(start_slowly)).await;
        let finishing = async {
            _ = sim.host().timeout(ms(120_000), sim.next_mark("meta.rebuilt")).await;
            for machine in SECOND_FIVE.map(|it| scene.cluster.machine(it)) {
                machine.set_disk_latency(USUAL_LATENCY);
                machine.set_disk_hung(false);
            }
        };
        _ = futures::join!(driver.recover(), finishing);
        scene.recover().await;
        scene.assert_rows().await;
    })
}

/// The shard has moved to them, unknown to any map. They start just after the search.
pub fn recover_names_the_nodes_that_were_down_when_it_searched(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.move_and_write_unknown_to_two_members().await;
        let moved = scene.node(MEMBERS[0]).move_shard(SHARD, THIRD_FIVE.into()).await;
        moved.expect("a majority runs");
        scene.lose_saved_maps();
        scene.reboot_without_members().await;
        THIRD_FIVE[..2].iter().for_each(|&it| scene.kill(it));
        let returning = async {
            sim.next_mark("recover.surveyed").await;
            scene.cluster.release_all();
        };
        let driver = scene.node(MEMBERS[4]);
        let said = format!("{:?}", futures::join!(driver.recover(), returning).0);
        assert!(said.contains("n11, n12 did not run when the logs were searched"), "{said}");
    })
}

/// Two recoveries come within a minute, and the second knows nothing of the first. A node that was
/// down since the first returns for a third, with the map that it had saved.
pub fn recover_takes_no_map_from_a_recovery_that_was_soon_given_up(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 6, async |scene| {
        let (first, second, away) = (MEMBERS[0], MEMBERS[3], NodeId(6));
        scene.move_shards_to(MEMBERS).await;
        sim.sleep(ms(5000)).await;
        scene.go_on_without(first, &MEMBERS[3..]).await;
        let given_up = scene.node(first).create_bare_log("given-up").await.expect("three run");
        for _ in 0..20 {
            let change = Change::because("a test says so");
            scene.node(first).reconfigure(given_up, change).await.expect("three run");
        }
        sim.sleep(ms(15_000)).await;
        scene.kill(away);
        MEMBERS[..2].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.go_on_without(second, &[away]).await;
        sim.sleep(ms(10_000)).await;
        let id = scene.node(second).create_bare_log("events").await.expect("five run");
        sim.sleep(ms(3000)).await;
        let log = || MEMBERS.iter().find_map(|&it| scene.node(it).log(id)).expect("it is there");
        let (position, text) = append(log(), "kept".into()).await.expect("five run");
        sim.sleep(ms(15_000)).await;
        scene.lose_members();
        sim.sleep(ms(5000)).await;
        if let Err(why) = scene.node(*sim.pick(&MEMBERS)).recover().await {
            assert!(why.to_string().contains("n6"), "{why}");
        }
        scene.cluster.machine(away).wipe();
        scene.recover().await;
        let mut shards = scene.node(second).overview().await.shards;
        shards.retain(|it| matches!(it.purpose, Purpose::Bare(_)));
        let logs = Vec::from_iter(shards.into_iter().map(|it| (it.id, it.purpose)));
        assert_eq!(logs, [(id, Purpose::Bare("events".into()))]);
        assert_eq!(log().read(position, 1).await.expect("it is kept")[0], text);
    })
}

/// What `recover` asks every node: about these shards, and about any but those.
#[derive(Default, Serialize, Deserialize)]
struct SurveyDisk {
    down: BTreeSet<LogId>,
    mapped: BTreeSet<LogId>,
}

impl Message for SurveyDisk {
    const NAME: &'static str = "cluster.survey_disk";
}

impl Request for SurveyDisk {
    type Reply = Result<Disk, String>;
}

#[derive(Serialize, Deserialize)]
struct Disk {
    logs: BTreeMap<LogId, LogFiles>,
    stores: BTreeMap<LogId, Option<StoredState>>,
}

#[derive(Serialize, Deserialize)]
struct LogFiles {
    holdings: Vec<Holding>,
    first_kept: SegmentNumber,
    last_written: SegmentNumber,
}

async fn append_and_trim(log: VirtualLog) {
    let (position, _) = append(log.clone(), "trimmed".into()).await.expect("a majority runs");
    log.trim(position + 1).await.expect("a majority runs");
}

/// The rows are only in the log, on both sides of seals that no map has.
pub fn recover_finds_the_unflushed_rows_of_a_shard_that_was_sealed_unknown_to_any_map(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let (node, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        node.move_shard(SHARD, SECOND_FIVE.into()).await.expect("all is well");
        let sealing = async |node: &Node| {
            let served = stage.served::<Table>(SECOND_FIVE[0]).expect("it is up");
            for (index, name) in partitions().enumerate() {
                if index % 8 == 4 {
                    node.reconfigure(SHARD, Change::because("a test says so")).await?;
                }
                let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                written.expect("a majority runs").expect("a plain put");
            }
            scene.lose_saved_maps();
            Ok::<_, AdminError>(())
        };
        scene.recover_after(sealing).await;
        scene.assert_rows().await;
    })
}

/// The log is trimmed past the seal, so no record shows at which position the rows' segment begins.
pub fn recover_finds_the_unflushed_rows_after_a_trimmed_seal_that_no_map_knows_of(
    sim: &Sim,
) -> Result<(), String> {
    trim_past_a_lost_seal(sim, Boots::OnTheMap)
}

/// The seal took in a server that had restarted, so no map has all that went into its fingerprint.
pub fn recover_finds_the_unflushed_rows_after_a_restart_and_a_trimmed_seal_that_no_map_knows_of(
    sim: &Sim,
) -> Result<(), String> {
    trim_past_a_lost_seal(sim, Boots::OnTheDisk)
}

/// The same, but the nodes start twice before `recover`, and the first start drops that boot from
/// the manifest.
pub fn recover_finds_the_unflushed_rows_after_two_reboots_and_a_trimmed_seal_that_no_map_knows_of(
    sim: &Sim,
) -> Result<(), String> {
    trim_past_a_lost_seal(sim, Boots::BeforeReboots(1))
}

/// They start more often than boots are kept.
pub fn recover_places_a_segment_however_often_its_servers_have_rebooted(
    sim: &Sim,
) -> Result<(), String> {
    trim_past_a_lost_seal(sim, Boots::BeforeReboots(20))
}

/// The first start was one of e51ed8b, which keeps no boots.
pub fn recover_places_a_segment_whose_boots_an_old_build_has_forgotten(
    sim: &Sim,
) -> Result<(), String> {
    trim_past_a_lost_seal(sim, Boots::Forgotten)
}

/// The shard's machines stay up, so that server still knows of its earlier boots.
pub fn recover_places_a_segment_by_the_boots_that_its_servers_remember(
    sim: &Sim,
) -> Result<(), String> {
    trim_past_a_lost_seal(sim, Boots::Remembered)
}

/// Who knows in which boots the servers were at the seal.
#[derive(Clone, Copy, PartialEq)]
enum Boots {
    OnTheMap,
    Remembered,
    OnTheDisk,
    /// Besides the reboot that they all have at last.
    BeforeReboots(usize),
    Forgotten,
}

fn trim_past_a_lost_seal(sim: &Sim, boots: Boots) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let (node, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        node.move_shard(SHARD, SECOND_FIVE.into()).await.expect("all is well");
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        let write = async |name| {
            let served = stage.served::<Table>(SECOND_FIVE[0]).expect("it is up");
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("a majority runs").expect("a plain put");
        };
        write("early".into()).await;
        if boots != Boots::OnTheMap {
            scene.restart_and_take_back(SECOND_FIVE[4]).await;
        }
        node.reconfigure(SHARD, Change::because("a test says so")).await.expect("a majority runs");
        sim.sleep(ms(30_000)).await;
        for name in partitions() {
            write(name).await;
        }
        scene.lose_saved_maps();
        scene.lose_members_after(boots).await;
        let caveats = scene.recover().await.caveats;
        assert_eq!(caveats, [""; 0]);
        scene.assert_rows().await;
    })
}

/// No fingerprint can be matched. On odd seeds the server that had restarted is lost, and on even ones
/// its boot is forgotten.
pub fn recover_places_a_segment_by_the_time_of_a_store(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.move_and_write_unknown_to_two_members().await;
        // So that no segment stays empty.
        let writing = async {
            for _ in 0..100 {
                scene.write_ballast("early".into()).await;
                sim.sleep(ms(300)).await;
            }
        };
        let restarted = scene.not_the_sequencer();
        // Between two writes, or it would copy the last record, and so show the end.
        let restart = async {
            sim.sleep(ms(150)).await;
            scene.restart_and_take_back(restarted).await;
        };
        futures::join!(writing, restart);
        let end = scene.write_last_rows_and_lose_maps(ms(1)).await;
        if sim.seed().is_multiple_of(2) {
            scene.forget_boots().await;
        } else {
            scene.cluster.machine(restarted).wipe();
        }
        let reached = reached(&scene.lose_members_and_recover().await);
        assert!(reached >= end, "its last writes are lost");
        assert_eq!(reached, end);
    })
}

/// The segment that has the rows names a forgotten boot, but the empty one before it does not.
pub fn recover_takes_a_segments_end_from_the_fingerprint_of_an_empty_one(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.move_and_write_unknown_to_two_members().await;
        let sealed =
            scene.node(MEMBERS[0]).reconfigure(SHARD, Change::because("a test says so")).await;
        sealed.expect("a majority runs");
        sim.sleep(ms(500)).await;
        scene.restart_and_take_back(scene.not_the_sequencer()).await;
        sim.sleep(ms(10_000)).await;
        let end = scene.write_last_rows_and_lose_maps(ms(1)).await;
        scene.forget_boots().await;
        assert_eq!(reached(&scene.lose_members_and_recover().await), end);
    })
}

/// Seals cut records off, clocks differ, and disks are lost or go back.
pub fn recover_places_a_trimmed_segment_rightly(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.move_and_write_unknown_to_two_members().await;
        scene.cluster.machine(*sim.pick(&SECOND_FIVE)).step_wall_clock(sim.below(900) as i64);
        scene.restart_and_take_back(SECOND_FIVE[4]).await;
        let (unlucky, mut copies) = (scene.cluster.machine(*sim.pick(&SECOND_FIVE)), Vec::new());
        for _ in 0..=sim.below(2) {
            let writes = (0..=sim.below(6)).map(async |_| {
                for _ in 0..8 {
                    scene.write_ballast("early".into()).await;
                }
            });
            let seal = async {
                sim.sleep(sim.between(ms(0)..ms(30))).await;
                copies.push(unlucky.copy_disk());
                scene.node(MEMBERS[0]).reconfigure(SHARD, Change::because("a test says so")).await
            };
            futures::join!(futures::future::join_all(writes), seal).1.expect("a majority runs");
        }
        sim.sleep(sim.between(ms(0)..ms(15_000))).await;
        let end = scene.write_last_rows_and_lose_maps(ms(500)).await;
        let (goes_back, wipes) = (sim.chance(0.5), sim.below(3));
        if goes_back {
            unlucky.restore_disk(sim.pick(&copies));
        }
        (0..wipes).for_each(|_| scene.cluster.machine(*sim.pick(&SECOND_FIVE)).wipe());
        if sim.chance(0.7) {
            scene.forget_boots().await;
        }
        scene.lose_members();
        let recovered = scene.recover().await;
        // Three disks may have had the only copies of the last writes.
        let may_be_short = goes_back && wipes == 2;
        let reached = reached(&recovered);
        assert!(reached == end || reached < end && may_be_short, "it is at {reached}, not {end}");
    })
}

/// How far the store had played that the shard goes on from.
fn reached(recovered: &Recovered) -> Position {
    recovered.shards[&SHARD].expect("it has stores").1
}

/// Their machines stayed up, which proves that none of the three disks went back.
pub fn recover_takes_a_segments_end_from_three_servers_that_are_intact(
    sim: &Sim,
) -> Result<(), String> {
    lose_two_servers_after_a_lost_seal(sim, Boots::Remembered)
}

/// Any of the three may have gone back. But on each, the boot that served the segment has also
/// written to the next.
pub fn recover_takes_a_segments_end_from_three_servers_that_have_rebooted(
    sim: &Sim,
) -> Result<(), String> {
    lose_two_servers_after_a_lost_seal(sim, Boots::OnTheDisk)
}

/// The manifests no longer show which boot wrote to the next segment.
pub fn recover_takes_a_segments_end_from_three_servers_that_have_rebooted_twice(
    sim: &Sim,
) -> Result<(), String> {
    lose_two_servers_after_a_lost_seal(sim, Boots::BeforeReboots(1))
}

/// The first start was one of e51ed8b, so nothing shows that.
pub fn recover_takes_a_segments_end_from_three_servers_that_an_old_build_has_started(
    sim: &Sim,
) -> Result<(), String> {
    lose_two_servers_after_a_lost_seal(sim, Boots::Forgotten)
}

/// One of the two had restarted, so no fingerprint can be matched. No disk goes back.
fn lose_two_servers_after_a_lost_seal(sim: &Sim, boots: Boots) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let (node, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        let servers = [&SECOND_FIVE[..3], &MEMBERS[1..3]].concat();
        node.move_shard(SHARD, servers).await.expect("all is well");
        let write = async |name| {
            let served = stage.served::<Table>(SECOND_FIVE[0]).expect("it is up");
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("a majority runs").expect("a plain put");
        };
        write("early".into()).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        scene.cluster.machine(MEMBERS[2]).kill();
        // Long enough for the seal that takes it back, and too short for a trim.
        sim.sleep(ms(200)).await;
        for name in partitions() {
            write(name).await;
        }
        scene.lose_saved_maps();
        scene.lose_members_after(boots).await;
        let caveats = scene.recover().await.caveats;
        assert_eq!(caveats, [""; 0]);
        scene.assert_rows().await;
    })
}

/// The shard has three servers, as in a cluster of three that has known other nodes. No map has the
/// segment in question, but its own fingerprint shows that the log had not grown.
pub fn recover_takes_a_segments_end_from_two_of_three_servers(sim: &Sim) -> Result<(), String> {
    lose_one_of_three_servers(sim, false)
}

/// That fingerprint names a boot of the lost server too.
pub fn recover_takes_a_segments_end_from_two_of_three_servers_with_no_fingerprint(
    sim: &Sim,
) -> Result<(), String> {
    lose_one_of_three_servers(sim, true)
}

/// It is lost after a restart, which ended the second of two segments. No disk goes back.
fn lose_one_of_three_servers(sim: &Sim, restarts_twice: bool) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let (node, lost) = (scene.node(MEMBERS[0]), scene.cluster.machine(MEMBERS[2]));
        scene.move_shards_to(THIRD_FIVE).await;
        node.move_shard(SHARD, SECOND_FIVE.into()).await.expect("all is well");
        let change = Change {
            servers: Some([&SECOND_FIVE[..2], &MEMBERS[2..3]].concat()),
            sequencer: Some(SECOND_FIVE[0]),
            ..Change::because("a test says so")
        };
        scene.keep_small(SHARD, change).await;
        scene.write_ballast("early".into()).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        if restarts_twice {
            lost.kill();
        } else {
            node.reconfigure(SHARD, Change::because("a test says so")).await.expect("all run");
        }
        // Long enough for the seal that takes it back, and too short for a trim.
        sim.sleep(ms(200)).await;
        scene.write_ballast("early".into()).await;
        lost.kill();
        sim.sleep(ms(200)).await;
        scene.write_last_rows_and_lose_maps(ms(1)).await;
        scene.lose_members_after(Boots::Remembered).await;
        let caveats = scene.recover().await.caveats;
        assert!(!caveats.iter().any(|it| it.contains("lacks its entries")), "{caveats:?}");
        scene.assert_rows().await;
    })
}

/// A local loglet names no boots, but the map does say that it had only one server.
pub fn recover_takes_a_local_segments_end_from_its_one_server(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let log = || scene.node(SECOND_FIVE[0]).log(id).expect("it is there");
        let change = || Change::because("a test says so");
        let local = Change { kind: Some("local".into()), ..change() };
        scene.keep_small(id, local).await;
        append(log(), "early".into()).await.expect("its server runs");
        sim.sleep(ms(1000)).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        log().reconfigure(change()).await.expect("a majority runs");
        let (position, text) = append(log(), "kept".into()).await.expect("its server runs");
        scene.lose_saved_maps();
        assert_eq!(scene.lose_members_and_recover().await.caveats, [""; 0]);
        assert_eq!(log().read(position, 1).await.expect("it is kept")[0], text);
    })
}

/// That server is put back to before its last entry. The entry is trimmed, so nobody has copied it.
pub fn recover_does_not_take_a_local_segments_end_from_a_disk_that_went_back(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let log = || scene.node(SECOND_FIVE[0]).log(id).expect("it is there");
        let change =
            |kind: &str| Change { kind: Some(kind.into()), ..Change::because("a test says so") };
        scene.keep_small(id, change("local")).await;
        if sim.seed().is_multiple_of(2) {
            append_and_trim(log()).await;
        }
        sim.sleep(ms(1000)).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        append_and_trim(log()).await;
        let grown = Change { servers: Some(SECOND_FIVE[..2].into()), ..change(native::KIND) };
        log().reconfigure(grown).await.expect("both run");
        let (position, _) = append(log(), "kept".into()).await.expect("both run");
        scene.cluster.nodes.iter().for_each(|&node| scene.kill(node));
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
        scene.cluster.machine(SECOND_FIVE[0]).lose_power();
        scene.recover_with_no_reboot_and_assert_kept(id, position).await;
    })
}

/// The same, but it is put back while the cluster runs, and copies the later entry.
pub fn recover_does_not_believe_a_lone_server_that_went_back_and_copied_on(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let (lone, log) =
            (SECOND_FIVE[0], || scene.node(SECOND_FIVE[0]).log(id).expect("it is there"));
        let change =
            |kind: &str| Change { kind: Some(kind.into()), ..Change::because("a test says so") };
        scene.keep_small(id, change("local")).await;
        sim.sleep(ms(1000)).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        let before = scene.cluster.machine(lone).copy_disk();
        append_and_trim(log()).await;
        let grown = Change { servers: Some(SECOND_FIVE[..2].into()), ..change(native::KIND) };
        log().reconfigure(grown).await.expect("both run");
        let (position, _) = append(log(), "kept".into()).await.expect("both run");
        log().reconfigure(Change::because("a test says so")).await.expect("both run");
        scene.cluster.machine(lone).restore_disk(&before);
        scene.cluster.machine(lone).lose_power();
        sim.sleep(ms(10_000)).await;
        scene.recover_with_no_reboot_and_assert_kept(id, position).await;
    })
}

/// All that is left of the parent is from before it split twice. The first child has split too.
pub fn recover_finds_the_children_that_nothing_of_their_parent_tells_of(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let (node, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        node.move_shard(SHARD, SECOND_FIVE.into()).await.expect("all is well");
        let dataset = stage.newest::<Table>(table::NAME).expect("it was made");
        let splitting = async |node: &Node| {
            let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
            let children = [node.split_shard(SHARD).await?, node.split_shard(SHARD).await?];
            for child in children {
                node.move_shard(child, THIRD_FIVE.into()).await?;
            }
            node.split_shard(children[0]).await?;
            let divided = Directory::<Table>::find(node, table::NAME).expect("it was made");
            let is_given = |name: &String| {
                let hash = table::place_of(name.as_bytes()).hash;
                divided.shard_of(hash) != dataset.shard_of(hash)
            };
            let given = Vec::from_iter(partitions().filter(is_given));
            let served = stage.served::<Table>(THIRD_FIVE[0]).expect("it is up");
            for name in given.clone() {
                let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                written.expect("a majority runs").expect("a plain put");
            }
            sim.sleep(ms(12_000)).await;
            scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
            SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
            scene.lose_saved_maps();
            Ok::<_, AdminError>(given)
        };
        let given = scene.recover_after(splitting).await;
        scene.assert_rows_of(given).await;
    })
}

/// All that is left of the parent is from before it split twice, and nothing is left of the first
/// child. So its rows come from the parent, and the second child's from its own stores.
pub fn recover_finds_a_child_whose_elder_is_lost(sim: &Sim) -> Result<(), String> {
    lose_every_other_child(sim, 1, Twist::None)
}

/// The same, and then again with a third child and a fourth.
pub fn recover_finds_two_children_whose_elders_are_lost(sim: &Sim) -> Result<(), String> {
    lose_every_other_child(sim, 2, Twist::None)
}

/// The members have heard of the first split, but not that it ended.
pub fn recover_finds_two_children_whose_elders_are_lost_in_an_unfinished_split(
    sim: &Sim,
) -> Result<(), String> {
    lose_every_other_child(sim, 2, Twist::FirstSplitIsKnown)
}

/// The lost child has one of its own, which is younger than all of the parent's.
pub fn recover_finds_the_child_of_a_lost_elder(sim: &Sim) -> Result<(), String> {
    lose_every_other_child(sim, 1, Twist::ElderSplits)
}

/// The first `recover` is cut short at some moment after it has met the first of those children.
pub fn recover_finds_two_children_whose_elders_are_lost_at_a_second_try(
    sim: &Sim,
) -> Result<(), String> {
    lose_every_other_child(sim, 2, Twist::CutShort)
}

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    None,
    FirstSplitIsKnown,
    ElderSplits,
    CutShort,
}

fn lose_every_other_child(sim: &Sim, pairs: usize, twist: Twist) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let (node, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        node.move_shard(SHARD, SECOND_FIVE.into()).await.expect("all is well");
        let dataset = stage.newest::<Table>(table::NAME).expect("it was made");
        let hash = |name: &String| table::place_of(name.as_bytes()).hash;
        let range = dataset.ranges.iter().find(|it| it.shard == SHARD).expect("it has some");
        // Three names for each child, oldest first, and then for the parent.
        let (mut early, mut late, mut last_hash) = (Vec::new(), Vec::new(), range.last_hash);
        let names_above = |kept: u64, last_hash| {
            let names = (0..).map(|index| format!("p{index}"));
            names.filter(move |it| (kept + 1..=last_hash).contains(&hash(it))).take(3)
        };
        for child in 0..=2 * pairs {
            let kept = range.first_hash.midpoint(last_hash);
            if child == 0 && twist == Twist::ElderSplits {
                let given_above = (kept + 1).midpoint(last_hash);
                late.extend(names_above(given_above, last_hash));
                last_hash = given_above;
            }
            let names = names_above(kept, last_hash);
            if child % 2 == 0 {
                early.extend(names)
            } else {
                late.extend(names)
            }
            last_hash = kept;
        }
        let write = async |names: &[String]| {
            let served = stage.served::<Table>(THIRD_FIVE[0]).expect("it is up");
            for name in names.iter().cloned() {
                let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                written.expect("a majority runs").expect("a plain put");
            }
            sim.sleep(ms(12_000)).await;
        };
        write(&early).await;
        let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        if twist == Twist::FirstSplitIsKnown {
            drop(scene.split_until_forked(SECOND_FIVE[0]).await);
        }
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        if twist != Twist::FirstSplitIsKnown {
            sim.sleep(ms(3000)).await;
        }
        for _ in 0..pairs {
            let elder = node.split_shard(SHARD).await.expect("a majority runs");
            let mut kept = vec![node.split_shard(SHARD).await.expect("a majority runs")];
            if twist == Twist::ElderSplits {
                kept.push(node.split_shard(elder).await.expect("a majority runs"));
            }
            for shard in kept {
                node.move_shard(shard, THIRD_FIVE.into()).await.expect("a majority runs");
            }
        }
        write(&late).await;
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.lose_saved_maps();
        scene.lose_members();
        if twist == Twist::FirstSplitIsKnown {
            // That fork is made again, and starts another history at the same position.
            let elder = LogId(stage.shards.len() as u32 + 1);
            scene.system.digests.lock().retain(|key, _| key.0 != elder);
        }
        if twist == Twist::CutShort {
            sim.sleep(ms(5000)).await;
            let cutting = async {
                while sim.marked("recover.child_replaced") == 0 {
                    sim.sleep(ms(1)).await;
                }
                sim.sleep(ms(sim.below(2) * (1 << sim.below(14)))).await;
            };
            let node = scene.node(MEMBERS[4]);
            tokio::select! {
                biased;
                () = cutting => {}
                _ = node.recover() => {}
            }
        }
        let caveats = scene.recover().await.caveats;
        assert!(caveats.iter().all(|it| it.contains("is split off s1 again")), "{caveats:?}");
        sim.sleep(ms(20_000)).await;
        assert!(!scene.node(MEMBERS[0]).is_splitting(SHARD));
        scene.assert_rows_of([late, early].concat()).await;
    })
}

/// The parent is from before its child. That child survives, and nothing is left of its own child.
pub fn recover_takes_a_lost_grandchilds_rows_from_the_first_parent(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        let (child, lost) = scene.split_unknown_to_two_members(|child| child).await;
        scene.node(MEMBERS[0]).move_shard(child, THIRD_FIVE.into()).await.expect("a majority runs");
        sim.sleep(ms(12_000)).await;
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.lose_saved_maps();
        let recovered = scene.lose_members_and_recover().await;
        let says = format!("{lost}, so it is split off {SHARD} again");
        assert!(recovered.caveats.iter().any(|it| it.contains(&says)), "{recovered:?}");
        scene.assert_rows().await;
    })
}

/// The lost child's stores turn up after a new child has stood in for it and has taken writes.
pub fn a_second_recover_keeps_the_child_that_stands_in_for_a_lost_one(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        let (elder, younger) = scene.split_unknown_to_two_members(|_| SHARD).await;
        let node = scene.node(MEMBERS[0]);
        node.move_shard(younger, THIRD_FIVE.into()).await.expect("a majority runs");
        drop(node);
        sim.sleep(ms(12_000)).await;
        scene.lose_saved_maps();
        let late = scene.cluster.machine(SECOND_FIVE[4]).copy_disk();
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.replace_file(SECOND_FIVE[0], "map", &DiskCopy::default());
        scene.lose_members_and_recover().await;
        assert_eq!(sim.marked("recover.child_replaced"), 1);
        // Until the controller has taken off the replicas that `recover` added.
        sim.sleep(ms(20_000)).await;

        let names = Vec::from_iter((0..PARTITIONS).map(|index| format!("new{index}")));
        let served = scene.system.stage.served::<Table>(THIRD_FIVE[0]).expect("it is up");
        for name in names.clone() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("all run").expect("a plain put");
        }
        drop(served);
        sim.sleep(ms(12_000)).await;
        scene.cluster.machine(SECOND_FIVE[4]).restore_disk(&late);
        SECOND_FIVE[1..4].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let recovered = scene.recover().await;
        let has = |shard| recovered.shards.contains_key(&shard);
        assert!(has(SHARD) && !has(elder), "{recovered:?}");
        scene.assert_rows_of(partitions().chain(names).collect()).await;
    })
}

/// The child has split too, and has gone elsewhere.
pub fn recover_finds_the_splits_that_no_map_knows_of(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let splitting = async |node: &Node| {
            let child = node.split_shard(SHARD).await?;
            node.split_shard(child).await?;
            node.move_shard(child, THIRD_FIVE.into()).await?;
            node.split_shard(SHARD).await?;
            sim.sleep(ms(10_000)).await;
            scene.lose_saved_maps();
            Ok::<_, AdminError>(())
        };
        scene.recover_after(splitting).await;
        scene.assert_rows().await;
    })
}

/// The rows are written a moment before the power fails, so they are only in the logs.
pub fn recover_finds_the_unflushed_rows_of_shards_that_no_map_knows_of(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let (node, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        // A move pins a shard, so balancing puts no majority on the disks that will be lost.
        for &shard in stage.shards.iter() {
            node.move_shard(shard, SECOND_FIVE.into()).await.expect("all is well");
        }
        let changing = async |node: &Node| {
            node.move_shard(SHARD, THIRD_FIVE.into()).await?;
            node.split_shard(SHARD).await?;
            sim.sleep(ms(10_000)).await;
            let served = stage.served::<Table>(THIRD_FIVE[0]).expect("it is up");
            for name in partitions() {
                let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                written.expect("a majority runs").expect("a plain put");
            }
            scene.lose_saved_maps();
            Ok::<_, AdminError>(())
        };
        scene.recover_after(changing).await;
        scene.assert_rows().await;
    })
}

/// The parent's replicas come to the fork again, and stand there until the child is on the map.
pub fn recover_finishes_a_split_that_no_map_knows_of(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let splitting = async |_: &Node| {
            scene.split_until_forked(SECOND_FIVE[0]).await;
            scene.lose_saved_maps();
            Ok::<_, AdminError>(())
        };
        scene.recover_after(splitting).await;
        sim.sleep(ms(10_000)).await;
        assert!(!scene.node(MEMBERS[0]).is_splitting(SHARD));
        scene.assert_rows().await;
    })
}

/// One node is left. Its store of the child is from after the fork, and all else from before.
pub fn a_parent_takes_no_write_that_its_unfinished_child_would_lack(
    sim: &Sim,
) -> Result<(), String> {
    recover_both_halves(sim, SECOND_FIVE[0])
}

/// That store of the child is on a second node, which starts only once both halves serve again.
pub fn a_parent_takes_no_write_that_a_late_store_of_its_child_would_lack(
    sim: &Sim,
) -> Result<(), String> {
    recover_both_halves(sim, SECOND_FIVE[1])
}

fn recover_both_halves(sim: &Sim, holder: NodeId) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (stage, kept) = (&scene.system.stage, [SECOND_FIVE[0], holder]);
        let mut disks = kept.map(|it| scene.cluster.machine(it).copy_disk());
        let child = scene.split_until_forked(holder).await;
        child.flush().await.expect("its disk is sound");
        let is_childs = |path: &Path| path.to_string_lossy().ends_with(&child.shard().to_string());
        disks[1] = disks[1].with_files_of(&scene.cluster.machine(holder).copy_disk(), is_childs);
        let view = child.database::<Table>().and_then(|it| it.read_stale().ok()).expect("it plays");
        let is_given = |name: &String| view.ownership().owns(table::place_of(name.as_bytes()));
        let name = partitions().find(is_given).expect("each half has some");
        let (child_id, forked_at) = (child.shard(), view.position());
        drop((child, view));
        let lost = SECOND_FIVE.iter().filter(|it| !kept.contains(it));
        lost.for_each(|&it| scene.cluster.machine(it).wipe());
        kept.iter()
            .zip(&disks)
            .for_each(|(&it, disk)| scene.cluster.machine(it).restore_disk(disk));
        scene.cluster.release_all();
        // The second fork starts another, at the same position.
        let forget_childs_history =
            || scene.system.digests.lock().retain(|key, _| key.0 != child_id);
        let mut is_away = holder != SECOND_FIVE[0];
        if is_away {
            scene.kill(holder);
            forget_childs_history();
        }
        assert!(scene.node(MEMBERS[1]).is_splitting(SHARD));

        let writing = async {
            loop {
                let parent = stage.replica(SECOND_FIVE[0], SHARD);
                if let Some(parent) = parent.and_then(|it| it.database::<Table>()) {
                    let put = table::ballast(name.clone());
                    let proposing = parent.propose(&put).into_future();
                    let outcome = sim.host().timeout(ms(100), proposing).await;
                    assert!(!matches!(outcome, Ok(Ok(_))), "the parent took a row of the child's");
                }
                let mut children = stage.ids.iter().filter_map(|&it| stage.replica(it, child_id));
                let has_skipped = |it: Replica| {
                    it.status()
                        .borrow()
                        .view()
                        .is_ok_and(|it| it.position() > forked_at + 1_000_000)
                };
                if is_away && children.any(has_skipped) {
                    is_away = false;
                    forget_childs_history();
                    scene.cluster.release_all();
                }
                sim.sleep(ms(2)).await;
            }
        };
        tokio::select! {
            biased;
            _ = scene.recover() => {}
            () = writing => {}
        }
        sim.sleep(ms(10_000)).await;
        scene.assert_rows().await;
    })
}

/// Two servers are down, so every write is acknowledged by the other three. Those die in the midst of
/// writes and of a split, and only two keep their disks. On odd seeds no map has the split.
pub fn recover_keeps_the_writes_that_were_acknowledged_as_a_split_was_cut_off(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let is_unmapped = !sim.seed().is_multiple_of(2);
        SECOND_FIVE[3..].iter().for_each(|&node| scene.kill(node));
        MEMBERS[3..].iter().filter(|_| is_unmapped).for_each(|&node| scene.kill(node));
        sim.sleep(ms(4000)).await;
        let (node, acknowledged) = (scene.node(MEMBERS[0]), Mutex::new(Vec::new()));
        let writers = (0..8).map(async |writer| {
            let served = scene.system.stage.served::<Table>(MEMBERS[writer % 3]).expect("it is up");
            for name in (0..).map(|index| format!("w{writer}-{index}")) {
                let put =
                    served.within(RECOVERY_TIME_MAX).propose(table::ballast(name.clone())).await;
                acknowledged.lock().extend(matches!(put, Ok(Ok(_))).then_some(name));
                sim.sleep(sim.between(ms(0)..ms(10))).await;
            }
        });
        let writing = async {
            sim.next_mark("split.prepared").await;
            let dying = async {
                let within = *sim.pick(&[ms(20), ms(60), ms(300)]);
                sim.sleep(sim.between(ms(0)..within)).await;
                SECOND_FIVE.iter().for_each(|&node| scene.kill(node));
                // For the answers that are on their way.
                sim.sleep(ms(50)).await;
            };
            futures::future::select(join_all(writers), Box::pin(dying)).await;
        };
        let splitting = async {
            _ = node.split_shard(SHARD).await;
            std::future::pending::<()>().await
        };
        futures::future::select(Box::pin(writing), Box::pin(splitting)).await;
        drop(node);
        let lost = SECOND_FIVE[3..].iter().chain([sim.pick(&SECOND_FIVE[..3])]);
        lost.for_each(|&node| scene.cluster.machine(node).wipe());
        if is_unmapped {
            scene.lose_saved_maps();
            scene.lose_members();
        }
        scene.cluster.release_all();
        scene.recover().await;
        scene.assert_rows_of(partitions().chain(acknowledged.into_inner()).collect()).await;
    })
}

/// Two members miss the end of a split, and still have their stores from before the shard moved.
pub fn recover_takes_an_adopted_store_across_an_unfinished_split(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.move_shards_to(SECOND_FIVE).await;
        scene.split_and_write_without_two_after("split.prepared").await;
        scene.lose_members_and_recover().await;
        scene.assert_rows().await;
    })
}

/// Two members have the plan of a split, and no record of its child. The rows are only in the logs.
pub fn recover_finds_the_unflushed_rows_of_a_child_that_was_only_planned(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.move_shards_to(SECOND_FIVE).await;
        scene.split_and_write_without_two_after("split.planned").await;
        scene.lose_saved_maps();
        assert_eq!(scene.lose_members_and_recover().await.caveats, [""; 0]);
        scene.assert_rows().await;
    })
}

/// The same map, but all that is left of the parent is from before the fork.
pub fn recover_finishes_a_split_that_was_only_planned(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let disk = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        let splitting = scene.split_until_forked(SECOND_FIVE[1]);
        let child = futures::join!(splitting, scene.kill_two_after("split.planned")).0.shard();
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&disk);
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.lose_saved_maps();
        // The second fork starts another history, at the same position.
        scene.system.digests.lock().retain(|key, _| key.0 != child);
        scene.lose_members_and_recover().await;
        scene.assert_rows().await;
    })
}

/// It may be the newest copy, or be left from a replica that was replaced for that very fault.
pub fn recover_names_a_stray_store_that_cannot_be_opened(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (node, stray) = (scene.node(MEMBERS[0]), MEMBERS[4]);
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.replace_file(stray, "stamp-s1", &DiskCopy::default());
        scene.replace_file(stray, "store-s1", &scene.cluster.machine(SECOND_FIVE[4]).copy_disk());
        sim.sleep(ms(5000)).await;
        let why = node.recover().await.expect_err("a store is in doubt").to_string();
        assert!(why.contains("n5") && why.contains("is missing"), "{why}");
        scene.replace_file(stray, "store-s1", &DiskCopy::default());
        scene.recover().await;
        scene.assert_rows().await;
    })
}

/// Four disks went back while the fifth node was away, so it keeps its store only as evidence.
pub fn recover_does_not_wait_for_a_store_in_quarantine(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        // So that no trim shows how far the log got.
        MEMBERS.iter().for_each(|&it| scene.kill(it));
        let old = SECOND_FIVE.map(|it| scene.cluster.machine(it).copy_disk());
        let (witness, table) = (SECOND_FIVE[0], scene.replica(SECOND_FIVE[0]).database::<Table>());
        for name in partitions() {
            let table = table.as_ref().expect("it has it");
            table.propose(&table::ballast(name)).await.expect("all run").expect("a plain put");
        }
        drop(table);
        sim.sleep(ms(100)).await;
        scene.cluster.release_all();
        scene.kill(witness);
        for (&it, disk) in SECOND_FIVE.iter().zip(&old).skip(1) {
            scene.cluster.machine(it).lose_power();
            scene.cluster.machine(it).restore_disk(disk);
        }
        sim.sleep(ms(20_000)).await;
        let node = scene.node(MEMBERS[0]);
        node.resume(&[witness].into()).await.expect("four run");
        node.move_shard(SHARD, THIRD_FIVE.into()).await.expect("four run");
        scene.cluster.release_all();
        THIRD_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        let overview = format!("{:?}", node.overview().await);
        assert!(overview.contains("s1 has lost entries"), "{overview}");
        node.recover().await.expect("every node runs");
    })
}

/// What it has would be deleted afterwards.
pub fn recover_passes_over_no_node_that_is_slow_to_list_its_stores(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (node, slow) = (scene.node(MEMBERS[0]), scene.cluster.machine(MEMBERS[4]));
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        slow.set_disk_hung(true);
        let why = node.recover().await.expect_err("it may have a store").to_string();
        assert!(why.contains("n5"), "{why}");
        slow.set_disk_hung(false);
        scene.recover().await;
        scene.assert_rows().await;
    })
}

pub fn recover_revives_no_revoked_right_and_no_dropped_table(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let node = scene.node(MEMBERS[0]);
        let grant = Grant { right: Right::Read, on: "kv".into(), name: None, prefix: "".into() };
        node.change_grants("app", |it| it.push(grant.clone())).await.expect("all is well");
        let dropped = scene.system.stage.create::<Table>("dropped").await;
        scene.fill_shards_on(SECOND_FIVE).await;
        let revoking = async |node: &Node| {
            Directory::<Table>::remove(node, "dropped", dropped.id, 0).await.expect("most run");
            sim.sleep(ms(3000)).await;
            let revoked = node.change_grants("app", Vec::clear).await;
            sim.sleep(ms(3000)).await;
            revoked
        };
        scene.recover_after(revoking).await;
        let node = scene.node(MEMBERS[0]);
        assert!(Directory::<Table>::find(&node, "dropped").is_none());
        assert_eq!(node.grants().await, Ok([].into()));
    })
}

pub fn recover_finds_a_shard_that_split_unknown_to_the_members(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        scene.recover_after(async |node| node.split_shard(SHARD).await).await;
        scene.assert_rows().await;
    })
}

/// One that has met damage is tried again by itself. One that has halted needs a restart first.
pub fn recover_does_not_choose_an_empty_store_over_one_that_is_out_of_order(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (last, halts) = (SECOND_FIVE[0], sim.seed().is_multiple_of(2));
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let fault = if halts { Fault::Fatal } else { Fault::Damaged };
        let inspector = scene.replica(last).layer::<Inspector>().expect("every stack has it");
        inspector.context.report(fault("a test says so".into()));
        drop(inspector);
        if halts {
            sim.sleep(ms(5000)).await;
            let refusal = scene.node(MEMBERS[0]).recover().await.expect_err("it must wait");
            assert!(refusal.to_string().contains("may be the last copy"), "{refusal}");
            scene.cluster.machine(last).kill();
            scene.recover().await;
        } else {
            scene.assert_refused("--from s1=n6`").await;
            scene.recover_from(last).await;
        }
        scene.assert_rows().await;
    })
}

/// The damaged store is tried again in a `recover` that is cut short. Then a sound one's node starts.
pub fn recover_prefers_a_sound_store_to_one_that_awaits_an_audit(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.retry_a_damaged_store_while_a_sound_one_is_away().await;
        scene.cluster.release_all();
        let caveats = scene.recover().await.caveats;
        scene.assert_no_stray_row().await;
        assert_eq!(caveats, [""; 0]);
        scene.assert_rows().await;
    })
}

pub fn recover_plays_a_sound_store_as_far_as_a_damaged_one(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.damage_the_further_store(false).await;
        scene.recover_until_a_store_is_retried().await;
        scene.cluster.release_all();
        let caveats = scene.recover().await.caveats;
        scene.assert_no_stray_row().await;
        assert_eq!(caveats, [""; 0]);
        scene.assert_rows_of(partitions().chain(new_partitions()).collect()).await;
    })
}

pub fn recover_says_what_only_a_damaged_store_had(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.damage_the_further_store_and_lose_its_log().await;
        scene.recover_until_a_store_is_retried().await;
        let (position, caveats) = scene.give_up_the_further_store().await;
        let lacks = format!("{SHARD} lacks its entries from position {position} to ");
        assert!(caveats.iter().any(|it| it.starts_with(&lacks)), "{caveats:?}");
    })
}

/// The damaged store has not been tried again.
pub fn recover_passes_over_a_damaged_store_that_is_further(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.damage_the_further_store_and_lose_its_log().await;
        let (position, caveats) = scene.give_up_the_further_store().await;
        let lacks = format!("{SHARD} lacks its entries from position {position} to ");
        assert!(caveats.iter().any(|it| it.starts_with(&lacks)), "{caveats:?}");
    })
}

/// The sound store is behind the trim point, so to go on from it would lose the new rows.
pub fn recover_says_that_it_took_a_damaged_store_over_an_old_one(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.damage_the_further_store(true).await;
        scene.recover_until_a_store_is_retried().await;
        scene.cluster.release_all();
        scene.assert_refused_and_keep(SECOND_FIVE[4]).await;
        let recovered = scene.recover_from(SECOND_FIVE[4]).await;
        let says = format!("{SHARD} goes on from the store of {}, which has met", SECOND_FIVE[4]);
        assert!(recovered.caveats.iter().any(|it| it.starts_with(&says)), "{recovered:?}");
        scene.assert_rows_of(partitions().chain(new_partitions()).collect()).await;
    })
}

/// The same scene, but the operator would rather lose the new rows.
pub fn recover_does_not_replace_an_old_store_by_a_damaged_one(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.damage_the_further_store(true).await;
        scene.cluster.release_all();
        scene.assert_refused_and_keep(SECOND_FIVE[0]).await;
        scene.recover_without_the_new_rows().await;
    })
}

/// Both stores that are left have met damage, but the first was only misread. On odd seeds the last
/// entry is an audit, which both passed.
pub fn recover_replaces_neither_of_two_stores_that_await_an_audit_and_differ(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        if !sim.seed().is_multiple_of(2) {
            scene.node(MEMBERS[0]).verify().await;
        }
        scene.lose_three_and_damage_the_last();
        scene.report_damage(SECOND_FIVE[0]);
        scene.assert_refused_and_keep(SECOND_FIVE[0]).await;
        let caveats = scene.recover_from(SECOND_FIVE[0]).await.caveats;
        assert!(caveats.iter().any(|it| it.contains("has met damage")), "{caveats:?}");
        scene.assert_no_stray_row().await;
        scene.assert_rows().await;
    })
}

/// Three stores have met damage, and two of them were only misread. The logs of all five are lost.
pub fn recover_finds_the_two_that_agree_of_three_stores_that_await_an_audit(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[2..4].iter().for_each(|&it| scene.kill(it));
        scene.damage(SECOND_FIVE[4]);
        SECOND_FIVE[..2].iter().for_each(|&it| scene.report_damage(it));
        // Until the stores bear the mark.
        sim.sleep(ms(500)).await;
        SECOND_FIVE.iter().for_each(|&it| scene.kill(it));
        SECOND_FIVE.iter().for_each(|&it| scene.lose_log(it));
        SECOND_FIVE[2..4].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.cluster.release_all();
        let caveats = scene.recover().await.caveats;
        scene.assert_no_stray_row().await;
        assert!(caveats.iter().any(|it| it.contains("the same rows as another")), "{caveats:?}");
        scene.assert_rows().await;
    })
}

/// The node of the damaged store is paused just as it is asked for its report.
pub fn recover_takes_no_store_for_sound_whose_report_is_late(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.retry_a_damaged_store_while_a_sound_one_is_away().await;
        scene.cluster.release_all();
        let pausing = async {
            sim.next_mark("recover.played_out").await;
            scene.cluster.machine(SECOND_FIVE[4]).pause();
            sim.sleep(ms(5200)).await;
            scene.cluster.machine(SECOND_FIVE[4]).resume();
        };
        futures::join!(scene.recover(), pausing);
        scene.assert_no_stray_row().await;
        scene.assert_rows().await;
    })
}

/// The node of the damaged store starts again after it has played, while another is slow to answer.
pub fn recover_takes_no_store_for_sound_whose_node_has_started_again(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.damage_the_further_store(true).await;
        scene.cluster.release_all();
        let (slow, damaged) = (scene.cluster.machine(SECOND_FIVE[0]), SECOND_FIVE[4]);
        let restarting = async {
            while sim.marked("stack.store_retried") == 0 {
                sim.next_mark("recover.played_out").await;
            }
            // The other shard has played out by the second.
            sim.next_mark("recover.played_out").await;
            sim.next_mark("recover.played_out").await;
            sim.sleep(ms(50)).await;
            slow.pause();
            sim.sleep(ms(4000)).await;
            scene.cluster.machine(damaged).kill();
            // It has opened its store by then, and has not tried it again.
            sim.sleep(ms(1000)).await;
            slow.resume();
        };
        futures::join!(scene.assert_refused_and_keep(SECOND_FIVE[0]), restarting);
        scene.recover_without_the_new_rows().await;
    })
}

/// The same, but both stores are behind the trim point, so neither is asked for a digest.
pub fn recover_takes_no_trimmed_store_for_sound_whose_node_has_started_again(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.retry_a_damaged_store_while_a_sound_one_is_away().await;
        let log = scene.node(SECOND_FIVE[4]).log(SHARD).expect("it is open");
        log.trim(log.chain().live().start).await.expect("it was sealed");
        drop(log);
        scene.cluster.release_all();
        let slow = scene.cluster.machine(SECOND_FIVE[0]);
        let restarting = async {
            sim.next_mark("recover.play_out_begun").await;
            slow.pause();
            sim.sleep(ms(1000)).await;
            scene.cluster.machine(SECOND_FIVE[4]).kill();
            // It has opened its store by then, and has not tried it again.
            sim.sleep(ms(1000)).await;
            slow.resume();
        };
        futures::join!(scene.recover(), restarting);
        scene.assert_no_stray_row().await;
        scene.assert_rows().await;
    })
}

/// Only the replica starts over, since its disk fails and works again. It does so once more when it is
/// asked again for the digest that it did not give.
pub fn recover_takes_no_store_for_sound_whose_replica_has_started_over(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.damage_the_further_store(true).await;
        scene.cluster.release_all();
        let [slow, driver] = [SECOND_FIVE[0], MEMBERS[0]].map(|it| scene.cluster.machine(it));
        let failing = async {
            sim.next_mark("stack.store_retried").await;
            // Until the other shard has been recovered.
            sim.sleep(ms(15_000)).await;
            sim.delay(&SECOND_FIVE[4].to_string(), &MEMBERS[0].to_string(), ms(40));
            for _ in 0..2 {
                sim.next_mark("recover.play_out_begun").await;
                slow.pause();
                sim.sleep(ms(3300)).await;
                scene.fail_store(SECOND_FIVE[4], Fault::Disk);
                sim.next_mark("cluster.replica_healed").await;
                sim.sleep(ms(500)).await;
                slow.resume();
                sim.next_mark("recover.played_out").await;
                // Its report is on the way, and it is tried again before that is read.
                sim.sleep(ms(20)).await;
                driver.pause();
                sim.sleep(ms(2500)).await;
                driver.resume();
            }
        };
        futures::join!(scene.assert_refused_and_keep(SECOND_FIVE[0]), failing);
        scene.recover_without_the_new_rows().await;
    })
}

/// Two stores are left, and nothing has noticed the stray row. Just as the right one has played, its
/// node is paused, or restarts, or its replica halts for its disk. Or it has halted for good.
pub fn recover_does_not_pass_over_a_store_that_gives_no_digest(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.let_the_last_store_differ().await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let (right, machine) = (SECOND_FIVE[3], scene.cluster.machine(SECOND_FIVE[3]));
        let silencing = async {
            if sim.seed() % 4 == 3 {
                return scene.fail_store(right, Fault::Fatal);
            }
            sim.next_mark("recover.digests_asked").await;
            // By then the other shard has been recovered.
            sim.sleep(ms(20_000)).await;
            sim.next_mark("recover.digests_asked").await;
            match sim.seed() % 4 {
                0 => machine.pause(),
                1 => machine.kill(),
                _ => scene.fail_store(right, Fault::Disk),
            }
            sim.sleep(ms(3500)).await;
            machine.resume();
        };
        futures::join!(scene.assert_refused("nothing shows which store is right"), silencing);
        machine.kill();
        scene.replace_file(SECOND_FIVE[4], "store-s1", &DiskCopy::default());
        scene.recover().await;
        scene.assert_no_stray_row().await;
        scene.assert_rows().await;
    })
}

/// It will take no copy. Four stores agree.
pub fn recover_soon_names_a_replica_that_has_halted(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.lose_log(it));
        sim.sleep(ms(2000)).await;
        scene.fail_store(SECOND_FIVE[0], Fault::Fatal);
        scene.assert_refused("n6 says: this replica has stopped").await;
        scene.cluster.machine(SECOND_FIVE[0]).kill();
        scene.recover().await;
        scene.assert_rows().await;
    })
}

/// It has no store, and there is no spare to take its place.
pub fn recover_soon_names_a_replica_that_has_no_room(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let small = scene.cluster.machine(MEMBERS[4]);
        let used = used_with_half_a_store(small.files());
        scene.replace_file(MEMBERS[4], "store-s1", &DiskCopy::default());
        small.set_disk_size(used);
        MEMBERS[..3].iter().for_each(|&it| scene.lose_log(it));
        scene.assert_refused("n5 says: its disk is full").await;
        small.set_disk_size(1 << 40);
        scene.cluster.expect_health("once it has room").await;
        scene.assert_rows().await;
    })
}

/// Every log then serves, so the command would find nothing to do if it were given again.
pub fn recover_names_a_hole_though_it_fails_for_a_replica(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let log = || scene.node(SECOND_FIVE[0]).log(id).expect("it is there");
        SECOND_FIVE[3..].iter().for_each(|&it| scene.kill(it));
        append(log(), "lost".into()).await.expect("a majority runs");
        log().reconfigure(Change::because("a test says so")).await.expect("a majority runs");
        SECOND_FIVE[..3].iter().for_each(|&it| scene.lose_log(it));
        scene.cluster.release_all();
        sim.sleep(ms(2000)).await;
        scene.fail_store(SECOND_FIVE[0], Fault::Fatal);
        sim.sleep(ms(5000)).await;
        let why = scene.node(MEMBERS[0]).recover().await.expect_err("it has halted").to_string();
        assert!(why.contains("n6 says") && why.contains("`stratum log trim events"), "{why}");
    })
}

/// Another node seals the log, and the one that was given the command hears late of that.
pub fn recover_does_not_take_its_own_seal_for_one_that_was_cut_short(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.create_bare_log_on(SECOND_FIVE).await;
        scene.move_shards_to(MEMBERS).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        sim.delay(&MEMBERS[0].to_string(), &MEMBERS[3].to_string(), ms(100));
        scene.node(MEMBERS[3]).recover().await.expect("every node runs");
    })
}

/// The block goes bad once the store has given its digest.
pub fn recover_soon_says_that_a_block_has_gone_bad_since_it_was_read(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let last = SECOND_FIVE[4];
        SECOND_FIVE[..4].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let decaying = async {
            let log = scene.node(last).log(SHARD).expect("it is open");
            while log.trimmed().0 < 1_000_000 {
                sim.sleep(ms(1) / 10).await;
            }
            scene.replica(last).layer::<Inspector>().expect("every stack has it").plant_bad_block();
        };
        futures::join!(scene.assert_refused("of n10, which cannot read all of itself"), decaying);
        scene.assert_rows().await;
        scene.replace_file(last, "store-s1", &DiskCopy::default());
        scene.recover().await;
    })
}

/// The log was never trimmed, and has lost its end. The nodes with no store play the rest, and so
/// seem sound. The operator has kept a store that has met damage, and has all the rows.
pub fn recover_does_not_replace_the_store_that_was_kept_by_an_emptied_one(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play_with(
        sim,
        5,
        |it| it.trim.flush_every = ms(3_600_000),
        async |scene| {
            let (kept, name) = (MEMBERS[4], scene.keep_only_a_damaged_store_and_an_old_log().await);
            scene.assert_refused("One store has later entries: that of n5").await;
            scene.system.digests.lock().clear();
            scene.replace_file(kept, "store-s1", &DiskCopy::default());
            scene.recover().await;
            assert_eq!(scene.rows_once_caught_up(kept, SHARD, &name).await, Some(0));
        },
    )
}

/// As if a `recover` had died between trimming the log and having a store skip the gap.
pub fn recover_prefers_a_sound_store_though_the_log_is_trimmed_past_all(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.retry_a_damaged_store_while_a_sound_one_is_away().await;
        let log = scene.node(SECOND_FIVE[4]).log(SHARD).expect("it is open");
        log.trim(log.chain().live().start).await.expect("it was sealed");
        drop(log);
        scene.cluster.release_all();
        scene.recover().await;
        scene.assert_no_stray_row().await;
        scene.assert_rows().await;
    })
}

/// Nothing has met the bad block. On half of the seeds the last entry is an audit, which that store passed.
pub fn recover_passes_over_a_store_with_a_bad_block(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        if !sim.seed().is_multiple_of(2) {
            scene.node(MEMBERS[0]).verify().await;
        }
        // It would win a tie.
        let bad = SECOND_FIVE[4];
        scene.replica(bad).layer::<Inspector>().expect("every stack has it").plant_bad_block();
        SECOND_FIVE[1..4].iter().for_each(|&it| scene.kill(it));
        SECOND_FIVE[1..4].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        // No emptied node asks for a snapshot, and so for an audit, before the log is down.
        sim.sleep(ms(5000)).await;
        scene.cluster.release_all();
        assert_eq!(scene.recover().await.caveats, [""; 0]);
        scene.assert_no_stray_row().await;
        scene.assert_rows().await;
    })
}

pub fn recover_soon_says_that_the_last_store_has_a_bad_block(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let last = SECOND_FIVE[4];
        scene.replica(last).layer::<Inspector>().expect("every stack has it").plant_bad_block();
        SECOND_FIVE[..4].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.assert_refused("--from s1=n10`").await;
        let node = scene.node(MEMBERS[0]);
        let consent = Consent { from: [(SHARD, last)].into(), ..Consent::default() };
        let outcome =
            sim.host().timeout(ms(180_000), node.recover_with(consent)).await.expect("it ends");
        let why = outcome.expect_err("it has one copy").to_string();
        assert!(why.contains(&format!("of {last}, which cannot read all of itself")), "{why}");
        scene.assert_rows().await;
        // The other way on that it names.
        scene.replace_file(last, "store-s1", &DiskCopy::default());
        scene.recover().await;
    })
}

/// The split begins once the log is sealed, while the replicas play out.
pub fn a_split_is_refused_until_its_shard_is_recovered(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let node = scene.node(MEMBERS[0]);
        let splitting = async {
            while node.chain(SHARD).await.expect("it is known").live().start.0 < 1_000_000 {
                sim.sleep(ms(10)).await;
            }
            sim.sleep(sim.between(ms(200)..ms(2000))).await;
            node.split_shard(SHARD).await.expect_err("it is being recovered")
        };
        let (_, why) = futures::join!(scene.recover(), splitting);
        assert!(why.to_string().contains("is being recovered"), "{why}");
        node.split_shard(SHARD).await.expect("it has been recovered");
        scene.assert_rows().await;
    })
}

/// The split begins once `recover` has been given, and before the shard is flagged. The node that
/// recovers hears late of it, unless the leader feeds its watches.
pub fn recover_brings_up_the_child_of_a_split_though_its_watches_lag(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 11, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let (node, recovering) = (scene.node(MEMBERS[0]), scene.node(THIRD_FIVE[0]));
        for follower in MEMBERS.into_iter().filter(|&it| node.meta().leader() != Some(it)) {
            sim.delay(&follower.to_string(), &recovering.id().to_string(), ms(100));
        }
        let splitting = async {
            sim.next_mark("recover.surveyed").await;
            let driver = scene.cluster.machine(recovering.id());
            driver.pause();
            let resuming = async {
                sim.next_mark("split.planned").await;
                driver.resume();
            };
            futures::join!(node.split_shard(SHARD), resuming).0
        };
        let recovery = async { recovering.recover().await.expect("every node runs") };
        sim.sleep(ms(5000)).await;
        let (recovered, child) = futures::join!(recovery, splitting);
        assert!(recovered.shards.contains_key(&child.expect("every node runs")), "{recovered:?}");
        scene.assert_rows().await;
    })
}

/// An operator goes on with two nodes, and later with two others, which know nothing of that. One of
/// the first returns with its store, but without its log. On odd seeds four weeks lie between.
pub fn a_store_of_an_earlier_recovery_does_not_play_on_after_a_later_one(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let (returning, emptied) = (MEMBERS[0], MEMBERS[2]);
        let dataset = scene.system.stage.newest::<Table>(table::NAME).expect("it was made");
        let is_here = |it: &String| dataset.shard_of(table::place_of(it.as_bytes()).hash) == SHARD;
        let mut names = (0..).map(|index| format!("new{index}")).filter(is_here);
        let [given_up, acknowledged] = [(); 2].map(|()| names.next().expect("they do not end"));
        let go_on = async |node: NodeId, absent: &[NodeId], names: Vec<String>| {
            scene.cluster.release_all();
            absent.iter().for_each(|&it| scene.kill(it));
            scene.cluster.machine(emptied).wipe();
            sim.sleep(ms(5000)).await;
            scene.node(node).recover().await.expect("three run");
            let served = scene.system.stage.served::<Table>(node).expect("it is up");
            for name in names {
                let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                written.expect("three run").expect("a plain put");
            }
        };
        go_on(MEMBERS[0], &MEMBERS[3..], vec![given_up.clone(); 10]).await;
        scene.replica(returning).flush().await.expect("its disk is sound");
        if !sim.seed().is_multiple_of(2) {
            scene.let_four_weeks_pass();
        }
        // The histories part here.
        scene.system.digests.lock().clear();
        go_on(MEMBERS[3], &MEMBERS[..2], vec![acknowledged.clone(); 45]).await;
        scene.bring_back_the_first_with(&["store-"]).await;

        let mut has_answered = false;
        for _ in 0..600 {
            sim.sleep(ms(50)).await;
            let Some(replica) = scene.system.stage.replica(returning, SHARD) else { continue };
            let Ok(_) = replica.catch_up().await else { continue };
            let Some(Ok(view)) = replica.database::<Table>().map(|it| it.read_stale()) else {
                continue;
            };
            let rows = |name: &str| {
                let page = Partition::new(table::TABLE, name.as_bytes()).scan(&view, &[], &[], 0);
                page.expect("it is sound").rows.len()
            };
            assert_eq!([rows(&given_up), rows(&acknowledged)], [0, table::BALLAST_ROWS]);
            has_answered = true;
        }
        assert!(has_answered, "its store was not replaced");
    })
}

/// As above, but the two recoveries read the same from their clocks, and so leave the same gap.
pub fn a_store_of_an_earlier_recovery_with_the_same_gap_does_not_play_on(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let (returning, stopped_at) = (MEMBERS[0], sim.host().wall_time());
        let go_on_without =
            |through, absent| scene.go_on_with_a_stopped_clock(through, absent, stopped_at);
        go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        let given_up = scene.write_to(SHARD, MEMBERS[0], "given up", 10).await;
        scene.replica(returning).flush().await.expect("its disk is sound");
        go_on_without(MEMBERS[3], &MEMBERS[..2]).await;
        scene.write_to(SHARD, MEMBERS[3], "acknowledged", 45).await;
        scene.bring_back_the_first_with(&["store-"]).await;

        for _ in 0..600 {
            sim.sleep(ms(50)).await;
            let rows = scene.rows_once_caught_up(returning, SHARD, &given_up).await;
            assert!(rows.unwrap_or(0) == 0, "it gives rows that were given up");
        }
    })
}

/// A row's version stands for zxids and revisions too, which leap to the same floor. On odd seeds the
/// second recovery follows at once. On even ones it comes 28 days later, and has missed two.
pub fn a_later_recovery_leaps_past_an_earlier_one_that_it_knew_nothing_of(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let name = scene.write_to(SHARD, MEMBERS[0], "fenced", 1).await;
        let next_version = async |node| {
            let served = scene.system.stage.served::<Table>(node).expect("it is up");
            let command = table::ballast(name.clone());
            let written = served.within(RECOVERY_TIME_MAX).propose(command).await;
            written.expect("a majority runs").expect("a plain put").version
        };
        let mut seen = next_version(MEMBERS[0]).await;
        let mut recover = async |through, absent| {
            scene.go_on_without(through, absent).await;
            let earlier = std::mem::replace(&mut seen, next_version(through).await);
            assert!(seen > earlier + 1_000_000, "it gives out {seen} after {earlier}");
        };
        recover(MEMBERS[0], &MEMBERS[3..]).await;
        if sim.seed().is_multiple_of(2) {
            recover(MEMBERS[0], &MEMBERS[3..]).await;
            let machines = scene.cluster.nodes.iter().map(|&it| scene.cluster.machine(it));
            machines.for_each(|it| it.step_wall_clock(28 * 86_400_000));
        }
        recover(MEMBERS[3], &MEMBERS[..2]).await;
    })
}

/// The first is given to a node whose clock is an hour ahead. On odd seeds a sixth node helps to outvote
/// that. On even ones the operator is told to set it right.
pub fn one_clock_that_is_ahead_does_not_put_a_rebuilding_after_a_later_one(
    sim: &Sim,
) -> Result<(), String> {
    let is_outvoted = !sim.seed().is_multiple_of(2);
    Scene::play(sim, 5 + usize::from(is_outvoted), async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let ahead = scene.cluster.machine(MEMBERS[0]);
        ahead.step_wall_clock(3_600_000);
        MEMBERS[3..].iter().for_each(|&it| scene.kill(it));
        scene.cluster.machine(MEMBERS[2]).wipe();
        sim.sleep(ms(5000)).await;
        if let Err(why) = scene.node(MEMBERS[0]).recover().await {
            assert!(!is_outvoted && why.to_string().contains("wall clocks"), "{why}");
            ahead.step_wall_clock(-3_600_000);
            scene.node(MEMBERS[0]).recover().await.expect("three run");
        }
        if is_outvoted {
            scene.cluster.machine(SECOND_FIVE[0]).wipe();
        }
        let term = |node| scene.node(node).meta().status().term;
        let earlier = term(MEMBERS[0]);
        scene.go_on_without(MEMBERS[3], &MEMBERS[..2]).await;
        assert!(term(MEMBERS[3]) > earlier, "the later rebuilding is behind the earlier");
        let made = scene.node(MEMBERS[3]).create_bare_log("acknowledged").await.expect("three run");
        scene.system.digests.lock().clear();
        scene.cluster.release_all();
        sim.sleep(ms(30_000)).await;
        for &node in &MEMBERS[..2] {
            scene.node(node).meta().read(&chain_key(made)).await.expect_err("it is kept apart");
        }
        MEMBERS[..2].iter().for_each(|&node| scene.cluster.machine(node).wipe());
        sim.sleep(ms(30_000)).await;
        for node in MEMBERS {
            let chain = scene.node(node).meta().read(&chain_key(made)).await.expect("all run");
            assert!(!chain.value.is_empty(), "the MetaStore has lost what it acknowledged");
        }
    })
}

/// As in the first of these, but the shard is split after each recovery. No gap parts the children's logs.
pub fn a_child_of_an_earlier_recovery_does_not_play_on_after_a_later_one(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let returning = MEMBERS[0];
        scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        let child = scene.node(MEMBERS[0]).split_shard(SHARD).await.expect("three run");
        let given_up = scene.write_to(child, MEMBERS[0], "given up", 10).await;
        let flushed = scene.node(returning).replica(child).expect("it has one").flush().await;
        flushed.expect("its disk is sound");
        scene.go_on_without(MEMBERS[3], &MEMBERS[..2]).await;
        let child = scene.node(MEMBERS[3]).split_shard(SHARD).await.expect("three run");
        let acknowledged = scene.write_to(child, MEMBERS[3], "acknowledged", 45).await;
        scene.bring_back_the_first_with(&["store-"]).await;

        for _ in 0..600 {
            sim.sleep(ms(50)).await;
            let rows = scene.rows_once_caught_up(returning, child, &given_up).await;
            assert!(rows.unwrap_or(0) == 0, "it gives rows that were given up");
        }
        let rows = scene.rows_once_caught_up(returning, child, &acknowledged).await;
        assert_eq!(rows, Some(table::BALLAST_ROWS));
    })
}

pub fn two_recoveries_that_miss_each_other_give_out_other_table_ids(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let mut ids = Vec::new();
        for (through, absent) in [(MEMBERS[0], &MEMBERS[3..]), (MEMBERS[3], &MEMBERS[..2])] {
            scene.go_on_without(through, absent).await;
            let node = scene.node(through);
            Directory::<Table>::create(&node, "new", 0, None).await.expect("three run");
            ids.push(Directory::<Table>::find(&node, "new").expect("it was made").id);
        }
        assert_ne!(ids[0], ids[1]);
    })
}

/// Two recoveries miss each other. The log is then lost once more, just as a store of the first turns up.
pub fn a_third_recovery_does_not_go_on_from_a_store_of_the_first(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        let acknowledged = scene.recover_again_and_bring_back_the_first_store().await;
        let caveats = scene.assert_refused_and_choose(MEMBERS[3]).await;
        let rows = scene.rows_once_caught_up(MEMBERS[3], SHARD, &acknowledged).await;
        assert!(rows.expect("it serves") > 0, "a running node's rows are lost: {caveats:?}");
        assert!(caveats.iter().any(|it| it.contains("from the store of n1,")), "{caveats:?}");
    })
}

/// The same, and the store that turned up must be replaced. On odd seeds the first history has had
/// three recoveries, so its store is as far as one that came from the second's would be.
pub fn a_third_recovery_does_not_wait_for_a_stopped_store_of_the_first(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        for _ in 0..sim.seed() % 2 * 2 {
            scene.cluster.machine(MEMBERS[1]).wipe();
            scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        }
        let acknowledged = scene.recover_again_and_bring_back_the_first_store().await;
        let choosing = scene.assert_refused_and_choose(MEMBERS[3]);
        let caveats = sim.host().timeout(2 * RECOVERY_TIME_MAX, choosing).await.expect("it ends");
        assert!(caveats.iter().any(|it| it.contains("from the store of n1,")), "{caveats:?}");
        scene.cluster.machine(MEMBERS[0]).kill();
        sim.sleep(ms(30_000)).await;
        for node in [MEMBERS[0], MEMBERS[3]] {
            let rows = scene.rows_once_caught_up(node, SHARD, &acknowledged).await;
            assert_eq!(rows, Some(table::BALLAST_ROWS), "at {node}");
        }
    })
}

/// The first history's store has the later time, the higher segment and the further position.
pub fn a_third_recovery_does_not_guess_which_of_two_was_the_later(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        let step = |days: i64| {
            let machines = MEMBERS[..3].iter().map(|&it| scene.cluster.machine(it));
            machines.for_each(|it| it.step_wall_clock(days * 86_400_000));
        };
        step(100);
        scene.write_to(SHARD, MEMBERS[0], "given up", 1).await;
        sim.sleep(ms(30_000)).await;
        for _ in 0..20 {
            let change = Change::because("a test says so");
            scene.node(MEMBERS[0]).reconfigure(SHARD, change).await.expect("three run");
            scene.write_to(SHARD, MEMBERS[0], "given up", 10).await;
        }
        step(-100);
        let acknowledged = scene.recover_again_and_bring_back_the_first_store().await;
        let caveats = scene.assert_refused_and_choose(MEMBERS[3]).await;
        assert!(caveats.iter().any(|it| it.contains("from the store of n1,")), "{caveats:?}");
        let rows = scene.rows_once_caught_up(MEMBERS[3], SHARD, &acknowledged).await;
        assert_eq!(rows, Some(table::BALLAST_ROWS));
    })
}

/// The first recovery misses a store, whose last entries were stamped by clocks that were ahead. No map
/// knows of that recovery when the store returns, so both the chain and the time speak for it.
pub fn recover_does_not_go_back_to_a_store_that_an_earlier_recovery_left_out(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let left_out = SECOND_FIVE[0];
        let machines = || scene.cluster.nodes.iter().map(|&it| scene.cluster.machine(it));
        let disks = Vec::from_iter(machines().map(|it| it.copy_disk()));
        machines().for_each(|it| it.step_wall_clock(3_600_000));
        sim.sleep(ms(30_000)).await;
        scene.write_to(SHARD, left_out, "given up", 1).await;
        sim.sleep(ms(30_000)).await;
        scene.write_to(SHARD, left_out, "given up", 1).await;
        scene.replica(left_out).flush().await.expect("its disk is sound");
        scene.kill(left_out);
        for ((machine, disk), &node) in machines().zip(&disks).zip(scene.cluster.nodes.iter()) {
            machine.step_wall_clock(-3_600_000);
            if node != left_out {
                machine.restore_disk(disk);
            }
        }
        SECOND_FIVE[1..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.go_on_without(MEMBERS[0], &[MEMBERS[3], MEMBERS[4], left_out]).await;
        let acknowledged = scene.write_to(SHARD, SECOND_FIVE[4], "acknowledged", 1).await;
        sim.sleep(ms(15_000)).await;
        scene.lose_saved_maps();
        scene.lose_members();
        sim.sleep(ms(5000)).await;
        scene.recover_or_move_away(MEMBERS[4], left_out).await;
        scene.cluster.expect_health("after the recovery").await;
        scene.assert_rows_of(vec![acknowledged]).await;
    })
}

pub fn an_unfinished_recovery_is_named_by_status_and_by_resume(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        scene.recover_until(MEMBERS[0], "recover.played_out").await;
        let node = scene.node(MEMBERS[1]);
        let shard = node.overview().await.shards.remove(0);
        assert_eq!(shard.down.as_deref(), Some("its recovery is unfinished"));
        let why = node.resume(&[].into()).await.expect_err("shards are down").to_string();
        assert!(why.contains("repeat `stratum recover"), "{why}");
        scene.recover().await;
        scene.assert_rows().await;
    })
}

/// An attempt is cut short and the folders are copied. The next attempt is then undone by those copies.
pub fn a_repeat_leaps_past_an_earlier_one_that_was_undone(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        scene.recover_until(MEMBERS[0], "recover.played_out").await;
        sim.sleep(ms(5000)).await;
        let machines = || scene.cluster.nodes.iter().map(|&it| scene.cluster.machine(it));
        machines().for_each(|it| it.kill());
        let disks = Vec::from_iter(machines().map(|it| it.copy_disk()));
        let floor = async || {
            scene.replica(SECOND_FIVE[4]).stored_state().await.expect("it serves").token_floor.value
        };
        scene.recover().await;
        scene.write_to(SHARD, SECOND_FIVE[4], "given up", 10).await;
        let seen = floor().await + 10 * table::BALLAST_ROWS as u64;
        scene.system.digests.lock().clear();
        machines().zip(&disks).for_each(|(machine, disk)| machine.restore_disk(disk));
        sim.sleep(ms(30_000)).await;
        scene.recover().await;
        let next = floor().await;
        assert!(next > seen, "it gives out {next} after {seen}");
    })
}

/// Every store is then behind the trim point, so the chain speaks for none.
pub fn a_third_recovery_that_is_cut_short_after_its_trim_does_not_go_back_to_the_first(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        let acknowledged = scene.recover_again_and_bring_back_the_first_store().await;
        scene.assert_asked_to_choose(MEMBERS[3]).await;
        let (node, choice) = (scene.node(MEMBERS[3]), repeats::choosing(MEMBERS[3]));
        let trimmed = || node.log(SHARD).map(|it| it.trimmed());
        let trimming = async {
            sim.next_mark("recover.played_out").await;
            let before = trimmed();
            while trimmed() == before {
                sim.sleep(ms(1) / 10).await;
            }
        };
        tokio::select! {
            biased;
            () = trimming => {}
            outcome = node.recover_with(choice) => panic!("it has ended: {outcome:?}"),
        }
        drop(node);
        scene.cluster.machine(MEMBERS[3]).kill();
        sim.sleep(ms(20_000)).await;
        scene.recover_or_move_away(MEMBERS[3], MEMBERS[0]).await;
        let rows = scene.rows_once_caught_up(MEMBERS[3], SHARD, &acknowledged).await;
        assert_eq!(rows, Some(table::BALLAST_ROWS));
    })
}

/// It has returned with its log files, which contradict the second history.
pub fn a_third_recovery_says_what_to_do_with_a_replica_in_quarantine(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        scene.write_to(SHARD, MEMBERS[0], "given up", 10).await;
        scene.go_on_without(MEMBERS[3], &MEMBERS[..2]).await;
        let acknowledged = scene.write_to(SHARD, MEMBERS[3], "acknowledged", 45).await;
        scene.bring_back_the_first_with(&["store-", "log"]).await;
        sim.sleep(ms(30_000)).await;
        scene.lose_the_second_historys_log().await;
        let why = scene.node(MEMBERS[3]).recover().await.expect_err("n1 is asked").to_string();
        assert!(why.contains("n1 has no replica") && why.contains("Stop that node"), "{why}");
        if sim.seed().is_multiple_of(2) {
            scene.kill(MEMBERS[0]);
        } else {
            scene.cluster.machine(MEMBERS[0]).wipe();
        }
        sim.sleep(ms(5000)).await;
        scene.node(MEMBERS[3]).recover().await.expect("three run");
        let rows = scene.rows_once_caught_up(MEMBERS[3], SHARD, &acknowledged).await;
        assert_eq!(rows, Some(table::BALLAST_ROWS));
    })
}

/// The stores of a recovery are left, but no member or map that knows of it.
pub fn recover_goes_past_a_store_that_skipped_a_gap_which_no_map_knows_of(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[2..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        let acknowledged = scene.write_to(SHARD, SECOND_FIVE[0], "acknowledged", 1).await;
        sim.sleep(ms(15_000)).await;
        scene.let_four_weeks_pass();
        scene.lose_saved_maps();
        scene.lose_members_and_recover().await;
        scene.assert_rows_of(vec![acknowledged]).await;
    })
}

/// A whole gap for each attempt would take the parent past where its child's log is to begin.
pub fn recover_finishes_a_split_however_often_it_was_cut_short(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        let node = scene.node(MEMBERS[0]);
        let split = sim.host().timeout(ms(3000), node.split_shard(SHARD)).await;
        assert!(split.is_err(), "the log is down");
        for _ in 0..10 {
            scene.recover_until(MEMBERS[0], "recover.played_out").await;
        }
        let outcome = node.recover().await;
        scene.assert_rows().await;
        scene.write_to(SHARD, SECOND_FIVE[4], "later", 1).await;
        outcome.expect("every node runs");
    })
}

/// Only two stores are left, and nothing has noticed the stray row. `recover` may refuse, or warn.
pub fn recover_does_not_silently_choose_between_two_stores_that_differ(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.let_the_last_store_differ().await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        if scene.node(MEMBERS[0]).recover().await.is_ok_and(|it| it.caveats.is_empty()) {
            scene.assert_no_stray_row().await;
        }
    })
}

/// All five stores are left. The one with the stray row is condemned only once it has been chosen.
pub fn recover_passes_over_a_store_that_the_others_outvote(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.let_the_last_store_differ().await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.lose_log(it));
        sim.sleep(ms(5000)).await;
        let outcome = scene.node(MEMBERS[0]).recover().await;
        if outcome.is_err() {
            scene.replace_file(SECOND_FIVE[4], "store-s1", &DiskCopy::default());
            scene.recover().await;
        }
        scene.assert_no_stray_row().await;
        scene.assert_rows().await;
        outcome.expect("four stores agree");
    })
}

/// Two servers were away while the log grew. One returns, and has copied only a part of that when two
/// others lose their disks and the fifth goes back. On odd seeds more follows the hole, and on half
/// of the seeds no map has the seals.
pub fn recover_fails_on_a_bare_log_with_a_hole_and_says_how_to_pass_it(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let log = || scene.node(SECOND_FIVE[0]).log(id).expect("it is there");
        let (first, _) = append(log(), "first".into()).await.expect("all is well");
        sim.sleep(ms(3000)).await;
        let old = scene.cluster.machine(SECOND_FIVE[2]).copy_disk();
        let is_unsaved = sim.seed() % 4 >= 2;
        let away = [&SECOND_FIVE[3..4], if is_unsaved { &MEMBERS[3..] } else { &[] }].concat();
        away.iter().chain(&SECOND_FIVE[4..]).for_each(|&node| scene.kill(node));
        let mut end = first;
        for _ in 0..4 {
            // A server copies a mebibyte at a time.
            end = append(log(), "x".repeat(600_000)).await.expect("a majority runs").0 + 1;
        }
        let mut later = None;
        if !sim.seed().is_multiple_of(2) {
            log().reconfigure(Change::because("a test says so")).await.expect("a majority runs");
            later = append(log(), "later".into()).await;
        }
        log().reconfigure(Change::because("a test says so")).await.expect("a majority runs");
        let copied = sim.marked("copies.backfilled") + 1 + sim.seed() % 2;
        scene.cluster.release_all();
        away.iter().for_each(|&node| scene.kill(node));
        while sim.marked("copies.backfilled") < copied {
            sim.sleep(ms(1) / 100).await;
        }
        SECOND_FIVE.iter().for_each(|&node| scene.kill(node));
        SECOND_FIVE[..2].iter().for_each(|&node| scene.cluster.machine(node).wipe());
        scene.cluster.machine(SECOND_FIVE[2]).restore_disk(&old);
        if is_unsaved {
            scene.lose_saved_maps();
        }
        scene.lose_members();
        sim.sleep(ms(5000)).await;

        let why = scene.node(MEMBERS[4]).recover().await.expect_err("it has a hole").to_string();
        assert!(why.contains(&format!("`stratum log trim events {end}`")), "{why}");
        let is_named = |at| why.contains(&format!("has its entry {at},"));
        let hole = (first.0..end.0).map(Position).find(|&at| is_named(at)).expect(&why);
        for position in (first.0..=hole.0).map(Position) {
            let read = sim.host().timeout(ms(5000), log().read(position, 1)).await;
            assert_eq!(read.is_ok(), position < hole, "at {position}: {why}");
        }
        log().trim(end).await.expect("it serves");
        scene.cluster.expect_health("after the trim").await;
        if let Some((position, text)) = later {
            assert_eq!(log().read(position, 1).await.expect("it is kept")[0], text);
        }
    })
}

/// A seal cuts off the only entry of a log, so its servers drop that segment. The sequencer was cut
/// off and still has it, and the log then leaves that node.
pub fn recover_leaves_no_reader_waiting_for_an_entry_that_a_seal_cut_off(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 11, async |scene| {
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let log = |at: usize| scene.node(SECOND_FIVE[at]).log(id).expect("it is there");
        sim.sleep(ms(1000)).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        sim.isolate(&SECOND_FIVE[0].to_string());
        log(0).append("cut off".into(), |_| {});
        scene.restart_and_take_back(SECOND_FIVE[4]).await;
        let servers = [&SECOND_FIVE[1..], &THIRD_FIVE[..1]].concat();
        scene.node(MEMBERS[0]).move_shard(id, servers).await.expect("a majority runs");
        let (position, _) = append(log(1), "kept".into()).await.expect("a majority runs");
        scene.lose_saved_maps();
        scene.forget_boots().await;
        sim.heal_all();
        scene.lose_members();
        sim.sleep(ms(5000)).await;
        scene.node(MEMBERS[4]).recover().await.expect("every node runs");
        scene.cluster.expect_health("after the recovery").await;
        sim.sleep(ms(20_000)).await;
        let (log, first) = (log(1), log(1).trimmed());
        let read = sim.host().timeout(ms(5000), log.read(first, 1)).await;
        assert!(read.is_ok(), "its readers wait at {first}");
        assert_eq!(log.read(position, 1).await.expect("it is kept")[0], "kept");
    })
}

/// The servers have carried it out, so they no longer have what the members' chain says is kept.
pub fn recover_repeats_a_trim_that_no_map_knows_of(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let log = || scene.node(SECOND_FIVE[0]).log(id).expect("it is there");
        let trimming = async |_: &Node| {
            append_and_trim(log()).await;
            let kept = append(log(), "kept".into()).await;
            sim.sleep(ms(3000)).await;
            scene.lose_saved_maps();
            kept.ok_or("its servers run")
        };
        let (position, text) = scene.recover_after(trimming).await;
        assert_eq!(log().bounds().await.expect("it serves"), position..position + 1);
        assert_eq!(log().read(position, 1).await.expect("it is kept")[0], text);
    })
}

/// A second recovery knows nothing of the first, and so gives out its segment numbers again. The nodes
/// that had those, and trimmed them, return to a healthy log. Then there is a third.
pub fn recover_repeats_no_trim_of_another_history(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.move_shards_to(MEMBERS).await;
        let id = scene.create_bare_log_on(SECOND_FIVE).await;
        let log = |node| scene.node(node).log(id).expect("it is there");
        let recover_without = async |lost: &[NodeId], absent: &[NodeId]| {
            lost.iter().for_each(|&node| scene.cluster.machine(node).wipe());
            scene.cluster.release_all();
            absent.iter().for_each(|&node| scene.kill(node));
            sim.sleep(ms(5000)).await;
            scene.node(MEMBERS[0]).recover().await.expect("most servers run");
        };
        append(log(SECOND_FIVE[0]), "first".into()).await.expect("all is well");
        sim.sleep(ms(3000)).await;
        // Only the second recovery finds this one.
        scene.kill(SECOND_FIVE[2]);
        let mut acknowledged = Vec::from_iter(append(log(SECOND_FIVE[0]), "second".into()).await);
        sim.sleep(ms(100)).await;
        let unaware = [&MEMBERS[3..], &SECOND_FIVE[3..]].concat();
        unaware.iter().for_each(|&node| scene.kill(node));
        recover_without(&SECOND_FIVE[..2], &unaware).await;
        scene.node(MEMBERS[0]).move_shard(id, THIRD_FIVE.into()).await.expect("a majority runs");
        for _ in 0..5 {
            log(THIRD_FIVE[0])
                .reconfigure(Change::because("a test says so"))
                .await
                .expect("all run");
            append_and_trim(log(THIRD_FIVE[0])).await;
        }
        let reused = log(THIRD_FIVE[0]).chain().live().number;
        sim.sleep(ms(3000)).await;
        recover_without(&[&MEMBERS[..3], &SECOND_FIVE[..3]].concat(), &THIRD_FIVE).await;

        let log = log(SECOND_FIVE[0]);
        // A chain vouches for its last 32 segments, and those nodes would put the log in quarantine.
        while log.chain().live().number <= reused + 40 {
            acknowledged.extend(append(log.clone(), "kept".into()).await);
            log.reconfigure(Change::because("a test says so")).await.expect("all run");
        }
        assert!(log.chain().segment(reused).is_some(), "the number must be used again");
        scene.cluster.release_all();
        sim.sleep(ms(5000)).await;
        let recovered = scene.node(MEMBERS[0]).recover().await.expect("all run");
        assert!(!recovered.shards.contains_key(&id), "it serves: {recovered:?}");
        let kept = log.bounds().await.expect("it serves");
        for (position, text) in acknowledged {
            assert!(kept.contains(&position), "{position} is lost: the log has {kept:?}");
            assert_eq!(log.read(position, 1).await.expect("it is kept")[0], text);
        }
    })
}

/// The power fails before any node has saved the new log.
pub fn recover_gives_no_shard_id_out_again(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let create = async |node: &Node, name: &str| node.create_bare_log(name).await;
        let lost = scene.recover_after(async |node| create(node, "lost").await).await;
        let node = scene.node(MEMBERS[0]);
        assert_eq!(node.find_shard(&Purpose::Bare("lost".into())), None);
        assert_ne!(create(&node, "new").await.expect("all is well again"), lost);
    })
}

/// The second time, the members' map is as old as the first time.
pub fn recover_gives_no_table_id_out_again(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let old =
            [3, 4].map(|at| scene.cluster.machine(MEMBERS[at])).map(|it| (it.copy_disk(), it));
        let mut ids = Vec::new();
        for name in ["first", "second"] {
            old.iter().for_each(|(disk, machine)| machine.restore_disk(disk));
            scene.lose_members_and_recover().await;
            ids.push(scene.system.stage.create::<Table>(name).await.id);
            sim.sleep(ms(3000)).await;
        }
        assert!(ids[0] < ids[1], "{ids:?}");
    })
}

pub fn a_parent_that_goes_back_still_refuses_its_childs_rows(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (node, kept) = (scene.node(MEMBERS[0]), scene.cluster.machine(SECOND_FIVE[0]));
        let disk = kept.copy_disk();
        let child = node.split_shard(SHARD).await.expect("nothing has failed");
        node.move_shard(child, MEMBERS.into()).await.expect("nothing has failed");
        node.split_shard(child).await.expect("nothing has failed");
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        kept.restore_disk(&disk);
        scene.recover().await;

        let dataset = Directory::<Table>::find(&node, table::NAME).expect("it was made");
        let parent = scene.replica(*sim.pick(&SECOND_FIVE)).database::<Table>().expect("it has it");
        for name in partitions() {
            let owner = dataset.shard_of(table::place_of(name.as_bytes()).hash);
            let outcome = parent.propose(&table::ballast(name)).await;
            let is_refused = outcome.is_err_and(|why| why.kind == FailureKind::Moved);
            assert_eq!(is_refused, owner != SHARD, "for a row of {owner}");
        }
    })
}

/// Two replicas miss a split that the map knows of, and the other three lose their disks.
pub fn recover_forks_a_lost_child_again_from_a_parent_that_goes_back(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let disks = SECOND_FIVE.map(|node| scene.cluster.machine(node).copy_disk());
        let node = scene.node(MEMBERS[0]);
        let child = node.split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(*sim.pick(&[ms(100), ms(12_000)])).await;
        SECOND_FIVE[2..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        (0..2).for_each(|at| scene.cluster.machine(SECOND_FIVE[at]).restore_disk(&disks[at]));
        if sim.chance(0.5) {
            sim.sleep(ms(5000)).await;
            let _cut_short =
                sim.host().timeout(sim.between(ms(5000)..ms(20_000)), node.recover()).await;
        }
        scene.recover().await;
        scene.assert_rows_of(partitions().collect()).await;
        sim.sleep(ms(12_000)).await;
        assert!(!node.is_splitting(SHARD) && !node.is_splitting(child));
        scene.assert_rows_of(partitions().collect()).await;
    })
}

/// The same, but `recover` is cut short about when it reopens the split. Later a lost disk turns up.
pub fn recover_forks_a_lost_child_again_at_a_second_try(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let machines = SECOND_FIVE.map(|node| scene.cluster.machine(node));
        let disks = [0, 1].map(|at| machines[at].copy_disk());
        let node = scene.node(MEMBERS[0]);
        let child = node.split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(*sim.pick(&[ms(100), ms(12_000)])).await;
        let late = machines[4].copy_disk();
        machines[2..].iter().for_each(|it| it.wipe());
        (0..2).for_each(|at| machines[at].restore_disk(&disks[at]));
        sim.sleep(ms(5000)).await;
        let until_cut = async {
            sim.next_mark("recover.digests_asked").await;
            let within = *sim.pick(&[ms(30), ms(300), ms(8000)]);
            sim.sleep(sim.between(ms(0)..within)).await;
        };
        futures::future::select(Box::pin(node.recover()), Box::pin(until_cut)).await;
        // An order to skip the gap may still be obeyed, or may die with its node.
        if sim.chance(0.5) {
            SECOND_FIVE.iter().for_each(|&it| scene.kill(it));
            scene.cluster.release_all();
        }
        scene.recover().await;
        scene.assert_rows().await;
        let later = Vec::from_iter((0..8).map(|at| format!("later{at}")));
        for name in &later {
            scene.write_ballast(name.clone()).await;
        }
        machines[4].restore_disk(&late);
        sim.sleep(ms(20_000)).await;
        scene.cluster.expect_health("once the disk is back").await;
        assert!(!node.is_splitting(SHARD) && !node.is_splitting(child));
        scene.assert_rows_of(partitions().chain(later).collect()).await;
    })
}

/// Two replicas miss a split, and the other three lose their disks. One of those stays down, so
/// `recover` gives it up, and the controller begins to replace it.
pub fn recover_forks_a_lost_child_again_while_a_replica_stays_down(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let machines = SECOND_FIVE.map(|node| scene.cluster.machine(node));
        let disks = [0, 1].map(|at| machines[at].copy_disk());
        let node = scene.node(MEMBERS[0]);
        node.split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(ms(12_000)).await;
        machines[2..].iter().for_each(|it| it.wipe());
        (0..2).for_each(|at| machines[at].restore_disk(&disks[at]));
        scene.kill(SECOND_FIVE[4]);
        sim.sleep(ms(5000)).await;
        if let Err(why) = node.recover().await {
            assert!(why.to_string().contains("repeat this command"), "{why}");
            node.recover().await.expect("most of its nodes run");
        }
        scene.assert_rows_of(partitions().collect()).await;
    })
}

/// The lost child has split too, unknown to the map. One store of that grandchild is left.
pub fn recover_forks_no_lost_child_over_a_grandchild_that_is_left(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let machines = SECOND_FIVE.map(|node| scene.cluster.machine(node));
        let disks = [0, 1].map(|at| machines[at].copy_disk());
        let node = scene.node(MEMBERS[0]);
        let child = node.split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(ms(12_000)).await;
        MEMBERS[3..].iter().for_each(|&it| scene.kill(it));
        sim.sleep(ms(3000)).await;
        let grandchild = node.split_shard(child).await.expect("a majority runs");
        drop(node);
        sim.sleep(ms(12_000)).await;
        let late = machines[0].copy_disk();
        machines[2..].iter().for_each(|it| it.wipe());
        (0..2).for_each(|at| machines[at].restore_disk(&disks[at]));
        for file in ["store", "stamp"] {
            scene.replace_file(SECOND_FIVE[0], &format!("{file}-{grandchild}"), &late);
        }
        let Recovered { shards, .. } = scene.lose_members_and_recover().await;
        assert!(shards.contains_key(&grandchild), "{shards:?}");
    })
}

/// Nothing is left of a child. One store of its parent is from after the split, and one from before.
pub fn recover_takes_a_lost_childs_rows_from_an_older_store_of_its_parent(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (old, new) = (scene.cluster.machine(SECOND_FIVE[0]), SECOND_FIVE[1]);
        let before = old.copy_disk();
        let child = scene.node(MEMBERS[0]).split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(ms(12_000)).await;
        SECOND_FIVE[2..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.replace_file(new, &format!("store-{child}"), &DiskCopy::default());
        old.restore_disk(&before);
        let Recovered { caveats, .. } = scene.recover().await;
        assert!(caveats.iter().any(|it| it.contains("is split off s1 again")), "{caveats:?}");
        scene.assert_rows_of(partitions().collect()).await;
    })
}

/// Two servers die with rows in their logs that they have not flushed. The other three flush those, trim
/// the log, and lose their disks.
pub fn recover_plays_what_a_server_kept_of_a_log_that_was_trimmed_without_it(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.move_shards_to(SECOND_FIVE).await;
        sim.sleep(ms(12_000)).await;
        for name in partitions() {
            scene.write_ballast(name).await;
        }
        sim.sleep(ms(100)).await;
        SECOND_FIVE[3..].iter().for_each(|&node| scene.kill(node));
        scene.write_ballast("later".into()).await;
        let log = scene.node(SECOND_FIVE[0]).log(SHARD).expect("it is open");
        let end = log.barrier().await.expect("a majority runs");
        sim.sleep(ms(12_000)).await;
        log.trim(end).await.expect("three stores have flushed that");
        drop(log);
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.cluster.release_all();
        scene.recover().await;
        scene.assert_rows_of(partitions().collect()).await;
    })
}

pub fn recover_does_not_wait_for_a_replica_that_has_left(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 11, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (node, slow) = (scene.node(MEMBERS[0]), SECOND_FIVE[0]);
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        // Every replica must load the snapshot that it is given, and this one never will.
        scene.cluster.machine(slow).set_isolated_work_hung(true);
        node.begin_drain(slow).await.expect("there are spares");
        let recovered = sim.host().timeout(2 * RECOVERY_TIME_MAX, node.recover()).await;
        recovered.expect("it ends").expect("every node runs");
    })
}

pub fn a_split_outlasts_replicas_that_are_slow(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        for &node in &scene.servers {
            let inspector = scene.replica(node).layer::<Inspector>().expect("every stack has it");
            *inspector.stuck_until.lock() = scene.node(node).host().now() + ms(40_000);
        }
        let node = scene.node(*sim.pick(&scene.servers));
        let child = node.split_shard(SHARD).await.expect("every node runs");
        assert!(!node.is_splitting(SHARD) && !node.is_splitting(child));
    })
}

/// They have the least to do, and are not yet lost.
pub fn a_new_shard_keeps_off_nodes_that_are_silent(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let silent = &SECOND_FIVE[..3];
        silent.iter().for_each(|&it| scene.cluster.machine(it).pause());
        sim.sleep(sim.between(ms(0)..ms(20_000))).await;
        let node = scene.node(*sim.pick(&MEMBERS));
        let new = node.create_bare_log("new").await.expect("the members run");
        sim.sleep(ms(1000)).await;
        let shard = node.overview().await.shards.into_iter().find(|it| it.id == new);
        let servers = shard.expect("it was made").log_servers;
        assert!(silent.iter().all(|it| !servers.contains(it)), "{servers:?}");
    })
}

/// Nor can the first of the two spares open its own.
pub fn a_store_that_cannot_be_opened_is_replaced(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 7, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let (broken, [broken_spare, spare, ..]) = (MEMBERS[4], SECOND_FIVE);
        // A store with no stamp is refused.
        scene.replace_file(broken, "stamp-s1", &DiskCopy::default());
        sim.sleep(ms(5000)).await;
        scene.replace_file(broken_spare, "store-s1", &scene.cluster.machine(broken).copy_disk());
        sim.sleep(ms(150_000)).await;
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        let playing = Vec::from_iter(shard.replicas.iter().map(|it| it.node));
        assert_eq!(playing, [&MEMBERS[..4], &[spare]].concat(), "{shard:?}");
        assert_eq!(shard.log_servers, playing);
    })
}

fn used_with_half_a_store(files: impl IntoIterator<Item = (std::path::PathBuf, u64)>) -> u64 {
    let kept = |(path, bytes)| if path == Path::new("store-s1") { bytes / 2 } else { bytes };
    files.into_iter().map(kept).sum()
}

/// Its disk has room for the log, so the node is never lost.
pub fn a_replica_with_no_room_for_its_store_is_replaced(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 6, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let (small, spare) = (scene.cluster.machine(MEMBERS[4]), SECOND_FIVE[0]);
        let used = used_with_half_a_store(small.files());
        scene.replace_file(MEMBERS[4], "store-s1", &DiskCopy::default());
        small.set_disk_size(used);
        sim.sleep(ms(150_000)).await;
        assert!(sim.marked("snapshot.no_room") > 0 && sim.marked("controller.node_lost") == 0);
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        let playing = Vec::from_iter(shard.replicas.iter().map(|it| it.node));
        assert_eq!(playing, [&MEMBERS[..4], &[spare]].concat(), "{shard:?}");
    })
}

/// The node whose disk hangs is asked to flush before it has noticed, and never answers.
pub fn a_repair_does_not_wait_for_a_disk_that_hangs(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 6, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let served = scene.system.stage.served::<Table>(MEMBERS[0]).expect("it is up");
        for name in partitions() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("nothing is wrong yet").expect("a plain put");
        }
        scene.cluster.machine(MEMBERS[3]).set_disk_hung(true);
        scene.node(MEMBERS[0]).begin_drain(MEMBERS[4]).await.expect("there is a spare");
        sim.sleep(ms(50_000)).await;
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        assert!(shard.log_servers.contains(&SECOND_FIVE[0]) && shard.moving.is_none(), "{shard:?}");
    })
}

async fn append(log: VirtualLog, text: String) -> Option<(Position, String)> {
    let (tell, told) = tokio::sync::oneshot::channel();
    log.append(text.clone().into(), |outcome| _ = tell.send(outcome));
    Some((told.await.ok()?.ok()?, text))
}

pub fn a_shard_whose_chain_is_full_is_trimmed_without_its_sequencer(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let table = scene.replica(SECOND_FIVE[0]).database::<Table>().expect("it has it");
        table.propose(&table::ballast("p".into())).await.expect("all run").expect("a plain put");
        drop(table);
        scene.fill_chain_and_kill_sequencer().await;
        sim.sleep(ms(40_000)).await;
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        assert_eq!(shard.down, None);
    })
}

/// An unreleased child forbids a trim, and the entry that would release it needs one.
pub fn a_shard_whose_chain_fills_during_a_split_comes_back(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        drop(scene.split_until_forked(SECOND_FIVE[0]).await);
        scene.fill_chain_and_kill_sequencer().await;
        sim.sleep(ms(60_000)).await;
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        assert_eq!(shard.down, None);
        assert!(!scene.node(MEMBERS[0]).is_splitting(SHARD));
        scene.cluster.release_all();
        scene.cluster.expect_health("after the split").await;
        scene.assert_rows().await;
    })
}

/// Any changes, which the members may miss and the nodes not save. Then some of the shards' nodes
/// lose their disks too, and the first `recover` may be cut short.
pub fn recover_ends_after_any_changes(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        let (node, mut others) = (scene.node(MEMBERS[0]), [SECOND_FIVE, THIRD_FIVE].concat());
        let changing = async {
            let mut shards = vec![SHARD];
            loop {
                let (shard, mut to) = (*sim.pick(&shards), others.clone());
                sim.shuffle(&mut to);
                match sim.below(4) {
                    0 => _ = node.move_shard(shard, to[..5].into()).await,
                    1 if shards.len() < 4 => shards.extend(node.split_shard(shard).await),
                    2 => _ = node.reconfigure(shard, Change::because("a test says so")).await,
                    _ => {
                        let served = scene.system.stage.served::<Table>(to[0]).expect("it is up");
                        let name = format!("p{}", sim.below(PARTITIONS as u64));
                        let _ =
                            served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                    }
                }
                sim.sleep(sim.between(ms(0)..ms(1000))).await;
            }
        };
        let _: Result<(), _> = sim.host().timeout(sim.between(ms(0)..ms(20_000)), changing).await;
        drop(node);
        if sim.chance(0.7) {
            scene.lose_saved_maps();
        }
        scene.cluster.nodes.iter().for_each(|&node| scene.cluster.machine(node).lose_power());
        sim.shuffle(&mut others);
        let lost = MEMBERS[..3].iter().chain(&others[..sim.below(3) as usize]);
        lost.for_each(|&node| scene.cluster.machine(node).wipe());
        scene.cluster.release_all();
        if sim.chance(0.5) {
            sim.sleep(ms(5000)).await;
            let node = scene.node(MEMBERS[4]);
            let _ = sim.host().timeout(sim.between(ms(10_000)..ms(30_000)), node.recover()).await;
        }
        scene.recover().await;
        sim.sleep(ms(20_000)).await;
        scene.assert_rows().await;
    })
}

fn new_partitions() -> impl Iterator<Item = String> {
    (0..3).map(|index| format!("new{index}"))
}

fn partitions() -> impl Iterator<Item = String> {
    (0..PARTITIONS).map(|index| format!("p{index}"))
}

impl Scene {
    async fn move_shards_to(&self, nodes: [NodeId; 5]) {
        for &shard in self.system.stage.shards.iter() {
            self.node(MEMBERS[0]).move_shard(shard, nodes.into()).await.expect("all is well");
        }
    }

    async fn fill_shards_on(&self, nodes: [NodeId; 5]) {
        let stage = &self.system.stage;
        self.move_shards_to(nodes).await;
        let served = stage.served::<Table>(nodes[0]).expect("it is up");
        for name in partitions() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("nothing is wrong yet").expect("a plain put");
        }
        stage.sim.sleep(ms(12_000)).await;
    }

    async fn move_and_write_unknown_to_two_members(&self) {
        self.node(MEMBERS[0]).move_shard(SHARD, SECOND_FIVE.into()).await.expect("all is well");
        MEMBERS[3..].iter().for_each(|&node| self.kill(node));
        self.write_ballast("early".into()).await;
    }

    /// The shard's rows are then only in a segment that no map has.
    async fn miss_a_seal_and_lose_members(&self) {
        self.move_and_write_unknown_to_two_members().await;
        let sealed =
            self.node(MEMBERS[0]).reconfigure(SHARD, Change::because("a test says so")).await;
        sealed.expect("a majority runs");
        self.write_last_rows_and_lose_maps(ms(1)).await;
        self.reboot_without_members().await;
    }

    async fn assert_refused(&self, words: &str) {
        let sim = &self.cluster.sim;
        sim.sleep(ms(5000)).await;
        let outcome = sim.host().timeout(ms(300_000), self.node(MEMBERS[0]).recover()).await;
        let why = outcome.expect("it ends").expect_err("it must refuse").to_string();
        assert!(why.contains(words), "{why}");
    }

    /// Of the second five, and not the one that takes the writes.
    fn not_the_sequencer(&self) -> NodeId {
        let log = self.node(SECOND_FIVE[0]).log(SHARD).expect("it is open");
        SECOND_FIVE[if log.chain().live().config.sequencer == Some(SECOND_FIVE[4]) { 3 } else { 4 }]
    }

    /// Returns where the shard's log ends.
    async fn write_last_rows_and_lose_maps(&self, pause_max: Duration) -> Position {
        let sim = &self.cluster.sim;
        for name in partitions() {
            sim.sleep(sim.between(ms(0)..pause_max)).await;
            self.write_ballast(name).await;
        }
        let log = self.node(SECOND_FIVE[0]).log(SHARD).expect("it is open");
        let end = log.barrier().await.expect("its servers run");
        self.lose_saved_maps();
        end
    }

    async fn write_ballast(&self, partition: String) {
        let served = self.system.stage.served::<Table>(SECOND_FIVE[0]).expect("it is up");
        let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(partition)).await;
        written.expect("a majority runs").expect("a plain put");
    }

    /// Two members miss `change`, and are then the only ones to keep their disks.
    async fn recover_after<T, E: std::fmt::Debug>(
        &self,
        change: impl AsyncFnOnce(&Node) -> Result<T, E>,
    ) -> T {
        MEMBERS[3..].iter().for_each(|&node| self.kill(node));
        self.cluster.sim.sleep(ms(3000)).await;
        let outcome = change(&self.node(MEMBERS[0])).await.expect("a majority runs");
        self.lose_members_and_recover().await;
        outcome
    }

    /// One segment with very many servers stands in for thousands that were never trimmed. The chain
    /// then has no room for the failover.
    async fn fill_chain_and_kill_sequencer(&self) {
        let (log, meta) =
            (self.node(SECOND_FIVE[0]).log(SHARD), self.node(MEMBERS[0]).meta().clone());
        let log = log.expect("it is open");
        let chain = log.chain();
        drop(log);
        // Only a seal says where a segment ends.
        let live = LogletId { log: SHARD, segment: chain.live().number };
        let loglet = self.node(SECOND_FIVE[0]).loglets().open(live, &chain.live().config);
        let end = loglet.expect("it is native").seal(None).await.expect("all run");
        let dead = chain.live().config.sequencer.expect("it is native");
        let padded = |count: usize| {
            let many = SECOND_FIVE.into_iter().chain((1 << 20..).map(NodeId).take(count));
            let long = native::founding(many.collect(), dead);
            let chain = chain.extended(end, long, "", chain.live().salt);
            chain
                .extended(
                    Offset::ZERO,
                    native::founding(SECOND_FIVE.into(), dead),
                    "",
                    chain.live().salt,
                )
                .encode()
        };
        let room = REGISTER_BYTES_MAX - 64 - padded(100_000).len();
        // The length of a fingerprint varies by a few bytes.
        let bytes_a_server = (padded(101_000).len() + 500 - padded(100_000).len()) / 1000;
        let full = padded(100_000 + room / bytes_a_server);
        self.kill(dead);
        let version = meta.read(&chain_key(SHARD)).await.expect("it is up").version;
        let swap = meta.swap(&chain_key(SHARD), version, full).await.expect("it is up");
        assert!(matches!(swap, stratum_log::Swap::Done(_)), "the chain was not filled");
    }

    /// Splits the shard, and then the one that `next` names, given the first child.
    async fn split_unknown_to_two_members(&self, next: fn(LogId) -> LogId) -> (LogId, LogId) {
        MEMBERS[3..].iter().for_each(|&node| self.kill(node));
        self.cluster.sim.sleep(ms(3000)).await;
        let node = self.node(MEMBERS[0]);
        let first = node.split_shard(SHARD).await.expect("a majority runs");
        (first, node.split_shard(next(first)).await.expect("a majority runs"))
    }

    fn lose_three_and_damage_the_last(&self) {
        SECOND_FIVE[1..4].iter().for_each(|&it| self.cluster.machine(it).wipe());
        self.damage(SECOND_FIVE[4]);
    }

    /// It would win a tie.
    async fn let_the_last_store_differ(&self) {
        self.fill_shards_on(SECOND_FIVE).await;
        self.cluster.sim.sleep(ms(60_000)).await;
        for node in SECOND_FIVE {
            self.replica(node).flush().await.expect("its disk is sound");
        }
        let last = SECOND_FIVE[4];
        self.replica(last).layer::<Inspector>().expect("every stack has it").plant_stray_row();
        self.replica(last).flush().await.expect("its disk is sound");
        // The view that it would digest is from before that row.
        self.cluster.machine(last).kill();
        self.cluster.sim.sleep(ms(10_000)).await;
    }

    fn damage(&self, node: NodeId) {
        self.replica(node).layer::<Inspector>().expect("every stack has it").plant_stray_row();
        self.report_damage(node);
    }

    async fn retry_a_damaged_store_while_a_sound_one_is_away(&self) {
        self.fill_shards_on(SECOND_FIVE).await;
        self.kill(SECOND_FIVE[0]);
        self.lose_three_and_damage_the_last();
        self.recover_until_a_store_is_retried().await;
    }

    /// `recover` must not choose between the first store and the last. The operator then does.
    async fn assert_refused_and_keep(&self, kept: NodeId) {
        let (sim, rivals) = (&self.cluster.sim, [SECOND_FIVE[0], SECOND_FIVE[4]]);
        sim.sleep(ms(5000)).await;
        let why = self.node(MEMBERS[0]).recover().await.expect_err("it cannot tell").to_string();
        assert!(rivals.iter().all(|it| why.contains(&format!("that of {it} is at"))), "{why}");
        // Neither store goes while the operator thinks.
        sim.sleep(ms(60_000)).await;
        for node in rivals.into_iter().filter(|&it| it != kept) {
            self.replace_file(node, "store-s1", &DiskCopy::default());
        }
    }

    async fn recover_until_a_store_is_retried(&self) {
        let sim = &self.cluster.sim;
        sim.sleep(ms(5000)).await;
        let node = self.node(MEMBERS[0]);
        let cutting = async {
            while sim.marked("stack.store_retried") == 0 {
                sim.sleep(ms(1)).await;
            }
        };
        tokio::select! {
            biased;
            () = cutting => {}
            outcome = node.recover() => panic!("it has ended: {outcome:?}"),
        }
    }

    /// The first of the second five misses the new rows. The last has them, and is then damaged.
    async fn damage_the_further_store(&self, is_trimmed: bool) {
        let sim = &self.cluster.sim;
        self.fill_shards_on(SECOND_FIVE).await;
        self.kill(SECOND_FIVE[0]);
        // The log is trimmed only as far as a majority has flushed.
        for &node in SECOND_FIVE[1..4].iter().filter(|_| !is_trimmed) {
            let inspector = self.replica(node).layer::<Inspector>().expect("every stack has it");
            *inspector.stuck_until.lock() = self.node(node).host().now() + RECOVERY_TIME_MAX;
        }
        let served = self.system.stage.served::<Table>(SECOND_FIVE[4]).expect("it is up");
        for name in new_partitions() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("a majority runs").expect("a plain put");
        }
        drop(served);
        sim.sleep(ms(15_000)).await;
        self.lose_three_and_damage_the_last();
    }

    async fn damage_the_further_store_and_lose_its_log(&self) {
        self.damage_the_further_store(false).await;
        // Until the store bears the mark. Meanwhile the emptied nodes must not copy its log.
        SECOND_FIVE[1..4].iter().for_each(|&it| self.cluster.hold_down(it, ms(2000)));
        self.cluster.sim.sleep(ms(1000)).await;
        self.lose_log(SECOND_FIVE[4]);
    }

    /// Both are the last member's. Returns the partition that only the store has.
    async fn keep_only_a_damaged_store_and_an_old_log(&self) -> String {
        let kept = MEMBERS[4];
        let log = |node| self.node(node).log(SHARD).expect("it is open");
        self.write_to(SHARD, kept, "early", 3).await;
        self.cluster.sim.sleep(ms(1000)).await;
        let old = self.cluster.machine(kept).copy_disk();
        let name = self.write_to(SHARD, kept, "late", 1).await;
        self.report_damage(kept);
        MEMBERS[..4].iter().for_each(|&it| self.kill(it));
        // Until the store bears the mark.
        self.cluster.sim.sleep(ms(1000)).await;
        assert_eq!(log(kept).trimmed(), Position::ZERO);
        MEMBERS[..4].iter().for_each(|&it| self.cluster.machine(it).wipe());
        let disk = self.cluster.machine(kept).copy_disk();
        self.cluster
            .machine(kept)
            .restore_disk(&disk.with_files_of(&old, |it| it.starts_with("log")));
        self.cluster.release_all();
        name
    }

    /// The third member is emptied, so that it carries nothing from one history to the next.
    async fn go_on_without(&self, through: NodeId, absent: &[NodeId]) {
        self.lose_one_disk_and(absent).await;
        self.node(through).recover().await.expect("three run");
    }

    async fn lose_one_disk_and(&self, absent: &[NodeId]) {
        self.system.digests.lock().clear();
        self.cluster.release_all();
        absent.iter().for_each(|&it| self.kill(it));
        self.cluster.machine(MEMBERS[2]).wipe();
        self.cluster.sim.sleep(ms(5000)).await;
    }

    async fn go_on_with_a_stopped_clock(
        &self,
        through: NodeId,
        absent: &[NodeId],
        stopped_at: WallTime,
    ) {
        let stopping = async {
            loop {
                if let Some(node) = self.system.stage.node(through) {
                    let lead = node.host().wall_time().0 as i64 - stopped_at.0 as i64;
                    self.cluster.machine(through).step_wall_clock(-lead);
                }
                self.cluster.sim.sleep(ms(1) / 10).await;
            }
        };
        tokio::select! {
            biased;
            () = self.go_on_without(through, absent) => {}
            () = stopping => {}
        }
    }

    /// If it cannot tell which store is right it must name that of `stale`, which then goes.
    async fn recover_or_move_away(&self, through: NodeId, stale: NodeId) {
        let Err(why) = self.node(through).recover().await else { return };
        let says = ["of different recoveries", &format!("that of {stale} ")];
        assert!(says.iter().all(|it| why.to_string().contains(it)), "{why}");
        for shard in self.system.stage.shards.iter() {
            self.replace_file(stale, &format!("store-{shard}"), &DiskCopy::default());
        }
        self.cluster.sim.sleep(ms(5000)).await;
        self.node(through).recover().await.expect("most run");
    }

    async fn recover_until(&self, through: NodeId, mark: &'static str) {
        let node = self.node(through);
        tokio::select! {
            biased;
            _ = self.cluster.sim.next_mark(mark) => {}
            outcome = node.recover() => panic!("it has ended: {outcome:?}"),
        }
    }

    fn let_four_weeks_pass(&self) {
        let machines = self.cluster.nodes.iter().map(|&it| self.cluster.machine(it));
        machines.for_each(|it| it.step_wall_clock(28 * 86_400_000));
    }

    /// The first node is emptied after a second recovery that knows nothing of the first. It gets its
    /// old store back as the log is lost once more. Returns the partition that the second history has.
    async fn recover_again_and_bring_back_the_first_store(&self) -> String {
        self.write_to(SHARD, MEMBERS[0], "given up", 10).await;
        self.replica(MEMBERS[0]).flush().await.expect("its disk is sound");
        self.let_four_weeks_pass();
        self.go_on_without(MEMBERS[3], &MEMBERS[..2]).await;
        let acknowledged = self.write_to(SHARD, MEMBERS[3], "acknowledged", 45).await;
        let first = self.bring_back_and_empty_the_first().await;
        self.lose_the_second_historys_log().await;
        self.replace_file(MEMBERS[0], "store-s1", &first);
        self.cluster.sim.sleep(ms(5000)).await;
        acknowledged
    }

    async fn lose_the_second_historys_log(&self) {
        self.replica(MEMBERS[3]).flush().await.expect("its disk is sound");
        [2, 4].iter().for_each(|&at| self.cluster.machine(MEMBERS[at]).wipe());
        self.lose_log(MEMBERS[3]);
        self.cluster.sim.sleep(ms(5000)).await;
    }

    /// The first node missed the last recovery, so it must give no answer until it is emptied. Returns
    /// the disk that it had.
    async fn bring_back_and_empty_the_first(&self) -> DiskCopy {
        let (sim, machine) = (&self.cluster.sim, self.cluster.machine(MEMBERS[0]));
        let disk = machine.copy_disk();
        self.system.digests.lock().clear();
        self.cluster.release_all();
        self.kill(MEMBERS[1]);
        for _ in 0..600 {
            sim.sleep(ms(50)).await;
            assert_eq!(self.rows_once_caught_up(MEMBERS[0], SHARD, "any").await, None);
        }
        machine.wipe();
        self.kill(MEMBERS[1]);
        sim.sleep(ms(30_000)).await;
        self.kill(MEMBERS[1]);
        disk
    }

    /// Once it has joined again, it gets back the files whose paths begin with one of `prefixes`.
    async fn bring_back_the_first_with(&self, prefixes: &[&str]) {
        let (old, machine) =
            (self.bring_back_and_empty_the_first().await, self.cluster.machine(MEMBERS[0]));
        let is_kept =
            |path: &Path| prefixes.iter().any(|it| path.to_string_lossy().starts_with(it));
        self.system.digests.lock().clear();
        machine.restore_disk(&machine.copy_disk().with_files_of(&old, is_kept));
    }

    /// Returns the partition, whose name begins with `prefix`.
    async fn write_to(&self, shard: LogId, through: NodeId, prefix: &str, times: usize) -> String {
        let dataset = Directory::<Table>::find(&self.node(through), table::NAME);
        let dataset = dataset.expect("it was made");
        let is_there = |it: &String| dataset.shard_of(table::place_of(it.as_bytes()).hash) == shard;
        let name = (0..).map(|index| format!("{prefix}{index}")).find(is_there);
        let name = name.expect("they do not end");
        let served = self.system.stage.served::<Table>(through).expect("it is up");
        for _ in 0..times {
            let command = table::ballast(name.clone());
            let written = served.within(RECOVERY_TIME_MAX).propose(command).await;
            written.expect("a majority runs").expect("a plain put");
        }
        name
    }

    /// `None` if that replica does not answer.
    async fn rows_once_caught_up(&self, node: NodeId, shard: LogId, name: &str) -> Option<usize> {
        let replica = self.system.stage.replica(node, shard)?;
        replica.catch_up().await.ok()?;
        let view = replica.database::<Table>()?.read_stale().ok()?;
        let page = Partition::new(table::TABLE, name.as_bytes()).scan(&view, &[], &[], 0);
        Some(page.expect("it is sound").rows.len())
    }

    fn lose_log(&self, node: NodeId) {
        let (machine, empty) = (self.cluster.machine(node), DiskCopy::default());
        let is_log = |path: &Path| path.starts_with("log");
        machine.restore_disk(&machine.copy_disk().with_files_of(&empty, is_log));
    }

    /// `recover` must refuse, until the operator names the sound store.
    async fn give_up_the_further_store(&self) -> (Position, Vec<String>) {
        self.cluster.release_all();
        self.assert_refused("One store has later entries: that of n10").await;
        self.assert_no_new_rows(self.recover_from(SECOND_FIVE[0]).await).await
    }

    async fn recover_without_the_new_rows(&self) {
        self.cluster.release_all();
        self.assert_no_new_rows(self.recover().await).await;
    }

    /// Returns where the sound store stood, and the caveats.
    async fn assert_no_new_rows(&self, recovered: Recovered) -> (Position, Vec<String>) {
        let Recovered { shards, caveats, .. } = recovered;
        let (node, position) = shards[&SHARD].expect("it has a store");
        assert_eq!(node, SECOND_FIVE[0]);
        self.assert_no_stray_row().await;
        self.assert_rows().await;
        let replica = self.cluster.nodes.iter().find_map(|&it| self.node(it).replica(SHARD));
        let table = replica.and_then(|it| it.database::<Table>()).expect("it has replicas");
        let view = table.read_stale().expect("it is healthy");
        for name in new_partitions() {
            let page = Partition::new(table::TABLE, name.as_bytes()).scan(&view, &[], &[], 0);
            assert_eq!(page.expect("it is sound").rows.len(), 0, "of {name}");
        }
        (position, caveats)
    }

    fn report_damage(&self, node: NodeId) {
        self.fail_store(node, Fault::Damaged);
    }

    fn fail_store(&self, node: NodeId, fault: fn(String) -> Fault) {
        let inspector = self.replica(node).layer::<Inspector>().expect("every stack has it");
        inspector.context.report(fault("a test says so".into()));
    }

    async fn assert_no_stray_row(&self) {
        self.cluster.sim.sleep(ms(20_000)).await;
        let replicas = self.cluster.nodes.iter().filter_map(|&it| self.node(it).replica(SHARD));
        let rows =
            Vec::from_iter(replicas.filter_map(|it| it.layer::<Inspector>()?.has_stray_row()));
        assert!(rows == [false; 5], "the damage has spread: {rows:?}");
    }

    /// The first of `servers` is its sequencer.
    async fn create_bare_log_on(&self, servers: [NodeId; 5]) -> LogId {
        let node = self.node(MEMBERS[0]);
        let id = node.create_bare_log("events").await.expect("all is well");
        self.cluster.sim.sleep(ms(1000)).await;
        node.move_shard(id, servers.into()).await.expect("all is well");
        let change = Change { sequencer: Some(servers[0]), ..Change::because("a test says so") };
        node.reconfigure(id, change).await.expect("all is well");
        id
    }

    /// Takes a log of the second five down to fewer servers, which a move would refuse. Three of the five
    /// are killed, or the controller would put it back.
    async fn keep_small(&self, id: LogId, change: Change) {
        let log = self.node(SECOND_FIVE[0]).log(id).expect("it is there");
        log.reconfigure(change).await.expect("all is well");
        SECOND_FIVE[2..].iter().for_each(|&node| self.kill(node));
        self.cluster.sim.sleep(ms(1000)).await;
        assert!(log.chain().live().config.servers.len() < 5);
    }

    /// A server copies the newest segment first. This one is cut off when it has the entry at
    /// `position`, and all of the segment before but for its last entry.
    async fn isolate_between_two_copies(
        &self,
        server: NodeId,
        id: LogId,
        chain: &Chain,
        position: Position,
    ) {
        let (sim, name) = (&self.cluster.sim, server.to_string());
        let request = SurveyDisk { down: [id].into(), mapped: (0..id.0).map(LogId).collect() };
        let tail_around = async |position| {
            let (node, segment) = (self.system.stage.node(server)?, chain.locate(position)?);
            let held = node.peers().call(server, &request, ms(100)).await.ok()?;
            let held = held.ok()?.logs.remove(&id)?.holdings;
            let held = held.iter().find(|it| it.header.number == segment.number)?;
            Some(segment.position(held.summary.tail))
        };
        SECOND_FIVE
            .iter()
            .filter(|&&it| it != server)
            .for_each(|it| sim.delay(&name, &it.to_string(), ms(20)));
        let copying = async {
            while tail_around(position).await <= Some(position) {
                sim.sleep(ms(1)).await;
            }
        };
        sim.host().timeout(RECOVERY_TIME_MAX, copying).await.expect("it copies the later entry");
        sim.isolate(&name);
        sim.sleep(ms(100)).await;
        let missed = Position(position.0 - 1);
        assert_eq!(tail_around(missed).await, Some(missed), "{server} must lack only that entry");
    }

    async fn recover_with_no_reboot_and_assert_kept(&self, id: LogId, position: Position) {
        self.lose_saved_maps();
        self.lose_members_after(Boots::Remembered).await;
        self.recover().await;
        self.assert_kept(id, position).await;
    }

    /// The same, where no disk has the entry before `position`. `recover` must name that hole.
    async fn recover_with_a_hole_and_assert_kept(&self, id: LogId, position: Position) {
        self.lose_saved_maps();
        self.lose_members_after(Boots::Remembered).await;
        let missing = position.0 - 1;
        self.assert_refused(&format!(
            "its entry {missing}, and it is whole only from {position} on"
        ))
        .await;
        self.assert_kept(id, position).await;
        self.any_log(id).trim(position).await.expect("it serves");
        self.cluster.expect_health("after the trim").await;
    }

    /// The log's last entry is still at `position`.
    async fn assert_kept(&self, id: LogId, position: Position) {
        let log = self.any_log(id);
        assert_eq!(log.barrier().await.expect("it is recovered"), position + 1);
        assert_eq!(log.read(position, 1).await.expect("it is kept")[0], "kept");
    }

    fn any_log(&self, id: LogId) -> VirtualLog {
        self.cluster
            .nodes
            .iter()
            .rev()
            .find_map(|&node| self.node(node).log(id))
            .expect("it is there")
    }

    /// Its logs have a segment with its new boot by the time that this returns.
    async fn restart_and_take_back(&self, node: NodeId) {
        self.cluster.machine(node).kill();
        self.cluster.sim.sleep(ms(10_000)).await;
    }

    async fn reboot_without_members(&self) {
        self.lose_members();
        self.cluster.sim.sleep(ms(3000)).await;
    }

    /// With the starts that `boots` tells of.
    async fn lose_members_after(&self, boots: Boots) {
        if let Boots::BeforeReboots(count) = boots {
            for _ in 0..count {
                self.reboot_without_members().await;
            }
        }
        if boots == Boots::Forgotten {
            self.forget_boots().await;
        }
        if boots == Boots::Remembered {
            MEMBERS[..3].iter().for_each(|&node| self.cluster.machine(node).wipe());
            self.cluster.release_all();
        } else {
            self.lose_members();
        }
    }

    /// A start of e51ed8b after a loss of power leaves only its own boot on the disk.
    async fn forget_boots(&self) {
        self.reboot_without_members().await;
        self.lose_everywhere("log/boots");
        self.lose_everywhere("log/outlasted");
    }

    /// As if the nodes had run a build that saves none.
    fn lose_saved_maps(&self) {
        self.lose_everywhere("map");
    }

    fn lose_everywhere(&self, file: &str) {
        self.cluster.nodes.iter().for_each(|&it| self.kill(it));
        for &node in self.cluster.nodes.iter() {
            self.replace_file(node, file, &DiskCopy::default());
        }
    }

    async fn split_and_write_without_two_after(&self, mark: &'static str) {
        let node = self.node(MEMBERS[0]);
        let (split, ()) = futures::join!(node.split_shard(SHARD), self.kill_two_after(mark));
        split.expect("a majority runs");
        let served = self.system.stage.served::<Table>(SECOND_FIVE[0]).expect("it is up");
        for name in partitions() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("a majority runs").expect("a plain put");
        }
    }

    /// Those members that [`lose_members`](Self::lose_members) spares.
    async fn kill_two_after(&self, mark: &'static str) {
        while self.cluster.sim.marked(mark) == 0 {
            self.cluster.sim.sleep(ms(1) / 100).await;
        }
        MEMBERS[3..].iter().for_each(|&node| self.kill(node));
    }

    /// Returns the child's replica on one node, as soon as that has forked. The split is left there.
    async fn split_until_forked(&self, on: NodeId) -> Replica {
        let (driver, node) = (self.node(MEMBERS[0]), self.node(on));
        let child = LogId(self.system.stage.shards.len() as u32 + 1);
        let forked = async {
            loop {
                match node
                    .replica(child)
                    .filter(|it| it.status().borrow().view().is_ok_and(|it| it.position().0 > 0))
                {
                    Some(replica) => return replica,
                    None => self.cluster.sim.sleep(ms(1) / 10).await,
                }
            }
        };
        tokio::select! {
            biased;
            replica = forked => replica,
            outcome = driver.split_shard(SHARD) => panic!("the split has ended: {outcome:?}"),
        }
    }

    /// Restarts the node with that file as `source` has it, or else without it.
    fn replace_file(&self, node: NodeId, name: &str, source: &DiskCopy) {
        let machine = self.cluster.machine(node);
        machine
            .restore_disk(&machine.copy_disk().with_files_of(source, |it| it == Path::new(name)));
    }

    async fn lose_members_and_recover(&self) -> Recovered {
        self.lose_members();
        self.recover().await
    }

    fn lose_members(&self) {
        self.cluster.nodes.iter().for_each(|&node| self.cluster.machine(node).lose_power());
        MEMBERS[..3].iter().for_each(|&node| self.cluster.machine(node).wipe());
        self.cluster.release_all();
    }

    async fn recover(&self) -> Recovered {
        self.cluster.sim.sleep(ms(5000)).await;
        let node = self.node(*self.cluster.sim.pick(&MEMBERS));
        let recovered =
            self.cluster.sim.host().timeout(2 * RECOVERY_TIME_MAX, node.recover()).await;
        let recovered = recovered.expect("it ends").expect("every node runs");
        self.cluster.expect_health("after the recovery").await;
        recovered
    }

    /// At the shard that the map names, which must agree that they are its own.
    async fn assert_rows(&self) {
        self.assert_rows_of(partitions().collect()).await;
    }

    async fn assert_rows_of(&self, names: Vec<String>) {
        let stage = &self.system.stage;
        let dataset = stage.newest::<Table>(table::NAME).expect("it was made");
        let replica_of = |shard: LogId| {
            let mut replicas = stage.ids.iter().filter_map(|&node| stage.replica(node, shard));
            replicas.next_back().expect("it has replicas")
        };
        for name in names {
            let place = table::place_of(name.as_bytes());
            let shard = dataset.shard_of(place.hash);
            let mut replica = replica_of(shard);
            while let Err(why) = replica.catch_up().await {
                // The controller takes off the replicas that `recover` added.
                assert!(why.message.contains("it was shut down"), "{why}");
                stage.sim.sleep(ms(100)).await;
                replica = replica_of(shard);
            }
            let view = replica.database::<Table>().and_then(|it| it.read_stale().ok());
            let view = view.expect("it is healthy");
            assert!(view.ownership().owns(place), "{name} is routed to a shard that refuses it");
            let page = Partition::new(table::TABLE, name.as_bytes()).scan(&view, &[], &[], 0);
            assert_eq!(page.expect("it is sound").rows.len(), table::BALLAST_ROWS, "of {name}");
        }
    }
}
