//! Recoveries that knew nothing of each other have left several histories.

use super::*;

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
