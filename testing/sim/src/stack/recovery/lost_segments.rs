//! `recover` looks for the ends of segments, and for moves and seals, that no map knows of.

use super::*;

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
