//! `recover` finds at which position a segment begins, after trims and reboots.

use super::*;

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
