//! `recover` meets holes and trims, and gives out no ID twice.

use super::*;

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
