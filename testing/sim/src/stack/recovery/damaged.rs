//! `recover` chooses among stores that are damaged, differ, or will not say.

use super::*;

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
