//! What the scenes of recovery share.

use super::*;

impl Scene {
    pub(super) async fn move_shards_to(&self, nodes: [NodeId; 5]) {
        for &shard in self.system.stage.shards.iter() {
            self.node(MEMBERS[0]).move_shard(shard, nodes.into()).await.expect("all is well");
        }
    }

    pub(super) async fn fill_shards_on(&self, nodes: [NodeId; 5]) {
        let stage = &self.system.stage;
        self.move_shards_to(nodes).await;
        let served = stage.served::<Table>(nodes[0]).expect("it is up");
        for name in partitions() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("nothing is wrong yet").expect("a plain put");
        }
        stage.sim.sleep(ms(12_000)).await;
    }

    pub(super) async fn move_and_write_unknown_to_two_members(&self) {
        self.node(MEMBERS[0]).move_shard(SHARD, SECOND_FIVE.into()).await.expect("all is well");
        MEMBERS[3..].iter().for_each(|&node| self.kill(node));
        self.write_ballast("early".into()).await;
    }

    /// The shard's rows are then only in a segment that no map has.
    pub(super) async fn miss_a_seal_and_lose_members(&self) {
        self.move_and_write_unknown_to_two_members().await;
        let sealed =
            self.node(MEMBERS[0]).reconfigure(SHARD, Change::because("a test says so")).await;
        sealed.expect("a majority runs");
        self.write_last_rows_and_lose_maps(ms(1)).await;
        self.reboot_without_members().await;
    }

    pub(super) async fn assert_refused(&self, words: &str) {
        let sim = &self.cluster.sim;
        sim.sleep(ms(5000)).await;
        let outcome = sim.host().timeout(ms(300_000), self.node(MEMBERS[0]).recover()).await;
        let why = outcome.expect("it ends").expect_err("it must refuse").to_string();
        assert!(why.contains(words), "{why}");
    }

    /// Of the second five, and not the one that takes the writes.
    pub(super) fn not_the_sequencer(&self) -> NodeId {
        let log = self.node(SECOND_FIVE[0]).log(SHARD).expect("it is open");
        SECOND_FIVE[if log.chain().live().config.sequencer == Some(SECOND_FIVE[4]) { 3 } else { 4 }]
    }

    /// Returns where the shard's log ends.
    pub(super) async fn write_last_rows_and_lose_maps(&self, pause_max: Duration) -> Position {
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

    pub(super) async fn write_ballast(&self, partition: String) {
        let served = self.system.stage.served::<Table>(SECOND_FIVE[0]).expect("it is up");
        let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(partition)).await;
        written.expect("a majority runs").expect("a plain put");
    }

    /// Two members miss `change`, and are then the only ones to keep their disks.
    pub(super) async fn recover_after<T, E: std::fmt::Debug>(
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
    pub(super) async fn fill_chain_and_kill_sequencer(&self) {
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
    pub(super) async fn split_unknown_to_two_members(
        &self,
        next: fn(LogId) -> LogId,
    ) -> (LogId, LogId) {
        MEMBERS[3..].iter().for_each(|&node| self.kill(node));
        self.cluster.sim.sleep(ms(3000)).await;
        let node = self.node(MEMBERS[0]);
        let first = node.split_shard(SHARD).await.expect("a majority runs");
        (first, node.split_shard(next(first)).await.expect("a majority runs"))
    }

    pub(super) fn lose_three_and_damage_the_last(&self) {
        SECOND_FIVE[1..4].iter().for_each(|&it| self.cluster.machine(it).wipe());
        self.damage(SECOND_FIVE[4]);
    }

    /// It would win a tie.
    pub(super) async fn let_the_last_store_differ(&self) {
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

    pub(super) fn damage(&self, node: NodeId) {
        self.replica(node).layer::<Inspector>().expect("every stack has it").plant_stray_row();
        self.report_damage(node);
    }

    pub(super) async fn retry_a_damaged_store_while_a_sound_one_is_away(&self) {
        self.fill_shards_on(SECOND_FIVE).await;
        self.kill(SECOND_FIVE[0]);
        self.lose_three_and_damage_the_last();
        self.recover_until_a_store_is_retried().await;
    }

    /// `recover` must not choose between the first store and the last. The operator then does.
    pub(super) async fn assert_refused_and_keep(&self, kept: NodeId) {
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

    pub(super) async fn recover_until_a_store_is_retried(&self) {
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
    pub(super) async fn damage_the_further_store(&self, is_trimmed: bool) {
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

    pub(super) async fn damage_the_further_store_and_lose_its_log(&self) {
        self.damage_the_further_store(false).await;
        // Until the store bears the mark. Meanwhile the emptied nodes must not copy its log.
        SECOND_FIVE[1..4].iter().for_each(|&it| self.cluster.hold_down(it, ms(2000)));
        self.cluster.sim.sleep(ms(1000)).await;
        self.lose_log(SECOND_FIVE[4]);
    }

    /// Both are the last member's. Returns the partition that only the store has.
    pub(super) async fn keep_only_a_damaged_store_and_an_old_log(&self) -> String {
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
    pub(super) async fn go_on_without(&self, through: NodeId, absent: &[NodeId]) {
        self.lose_one_disk_and(absent).await;
        self.node(through).recover().await.expect("three run");
    }

    pub(super) async fn lose_one_disk_and(&self, absent: &[NodeId]) {
        self.system.digests.lock().clear();
        self.cluster.release_all();
        absent.iter().for_each(|&it| self.kill(it));
        self.cluster.machine(MEMBERS[2]).wipe();
        self.cluster.sim.sleep(ms(5000)).await;
    }

    pub(super) async fn go_on_with_a_stopped_clock(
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
    pub(super) async fn recover_or_move_away(&self, through: NodeId, stale: NodeId) {
        let Err(why) = self.node(through).recover().await else { return };
        let says = ["of different recoveries", &format!("that of {stale} ")];
        assert!(says.iter().all(|it| why.to_string().contains(it)), "{why}");
        for shard in self.system.stage.shards.iter() {
            self.replace_file(stale, &format!("store-{shard}"), &DiskCopy::default());
        }
        self.cluster.sim.sleep(ms(5000)).await;
        self.node(through).recover().await.expect("most run");
    }

    pub(super) async fn recover_until(&self, through: NodeId, mark: &'static str) {
        let node = self.node(through);
        tokio::select! {
            biased;
            _ = self.cluster.sim.next_mark(mark) => {}
            outcome = node.recover() => panic!("it has ended: {outcome:?}"),
        }
    }

    pub(super) fn let_four_weeks_pass(&self) {
        let machines = self.cluster.nodes.iter().map(|&it| self.cluster.machine(it));
        machines.for_each(|it| it.step_wall_clock(28 * 86_400_000));
    }

    /// The first node is emptied after a second recovery that knows nothing of the first. It gets its
    /// old store back as the log is lost once more. Returns the partition that the second history has.
    pub(super) async fn recover_again_and_bring_back_the_first_store(&self) -> String {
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

    pub(super) async fn lose_the_second_historys_log(&self) {
        self.replica(MEMBERS[3]).flush().await.expect("its disk is sound");
        [2, 4].iter().for_each(|&at| self.cluster.machine(MEMBERS[at]).wipe());
        self.lose_log(MEMBERS[3]);
        self.cluster.sim.sleep(ms(5000)).await;
    }

    /// The first node missed the last recovery, so it must give no answer until it is emptied. Returns
    /// the disk that it had.
    pub(super) async fn bring_back_and_empty_the_first(&self) -> DiskCopy {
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
    pub(super) async fn bring_back_the_first_with(&self, prefixes: &[&str]) {
        let (old, machine) =
            (self.bring_back_and_empty_the_first().await, self.cluster.machine(MEMBERS[0]));
        let is_kept =
            |path: &Path| prefixes.iter().any(|it| path.to_string_lossy().starts_with(it));
        self.system.digests.lock().clear();
        machine.restore_disk(&machine.copy_disk().with_files_of(&old, is_kept));
    }

    /// Returns the partition, whose name begins with `prefix`.
    pub(super) async fn write_to(
        &self,
        shard: LogId,
        through: NodeId,
        prefix: &str,
        times: usize,
    ) -> String {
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
    pub(super) async fn rows_once_caught_up(
        &self,
        node: NodeId,
        shard: LogId,
        name: &str,
    ) -> Option<usize> {
        let replica = self.system.stage.replica(node, shard)?;
        replica.catch_up().await.ok()?;
        let view = replica.database::<Table>()?.read_stale().ok()?;
        let page = Partition::new(table::TABLE, name.as_bytes()).scan(&view, &[], &[], 0);
        Some(page.expect("it is sound").rows.len())
    }

    pub(super) fn lose_log(&self, node: NodeId) {
        let (machine, empty) = (self.cluster.machine(node), DiskCopy::default());
        let is_log = |path: &Path| path.starts_with("log");
        machine.restore_disk(&machine.copy_disk().with_files_of(&empty, is_log));
    }

    /// `recover` must refuse, until the operator names the sound store.
    pub(super) async fn give_up_the_further_store(&self) -> (Position, Vec<String>) {
        self.cluster.release_all();
        self.assert_refused("One store has later entries: that of n10").await;
        self.assert_no_new_rows(self.recover_from(SECOND_FIVE[0]).await).await
    }

    pub(super) async fn recover_without_the_new_rows(&self) {
        self.cluster.release_all();
        self.assert_no_new_rows(self.recover().await).await;
    }

    /// Returns where the sound store stood, and the caveats.
    pub(super) async fn assert_no_new_rows(&self, recovered: Recovered) -> (Position, Vec<String>) {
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

    pub(super) fn report_damage(&self, node: NodeId) {
        self.fail_store(node, Fault::Damaged);
    }

    pub(super) fn fail_store(&self, node: NodeId, fault: fn(String) -> Fault) {
        let inspector = self.replica(node).layer::<Inspector>().expect("every stack has it");
        inspector.context.report(fault("a test says so".into()));
    }

    pub(super) async fn assert_no_stray_row(&self) {
        self.cluster.sim.sleep(ms(20_000)).await;
        let replicas = self.cluster.nodes.iter().filter_map(|&it| self.node(it).replica(SHARD));
        let rows =
            Vec::from_iter(replicas.filter_map(|it| it.layer::<Inspector>()?.has_stray_row()));
        assert!(rows == [false; 5], "the damage has spread: {rows:?}");
    }

    /// The first of `servers` is its sequencer.
    pub(super) async fn create_bare_log_on(&self, servers: [NodeId; 5]) -> LogId {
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
    pub(super) async fn keep_small(&self, id: LogId, change: Change) {
        let log = self.node(SECOND_FIVE[0]).log(id).expect("it is there");
        log.reconfigure(change).await.expect("all is well");
        SECOND_FIVE[2..].iter().for_each(|&node| self.kill(node));
        self.cluster.sim.sleep(ms(1000)).await;
        assert!(log.chain().live().config.servers.len() < 5);
    }

    /// A server copies the newest segment first. This one is cut off when it has the entry at
    /// `position`, and all of the segment before but for its last entry.
    pub(super) async fn isolate_between_two_copies(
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

    pub(super) async fn recover_with_no_reboot_and_assert_kept(
        &self,
        id: LogId,
        position: Position,
    ) {
        self.lose_saved_maps();
        self.lose_members_after(Boots::Remembered).await;
        self.recover().await;
        self.assert_kept(id, position).await;
    }

    /// The same, where no disk has the entry before `position`. `recover` must name that hole.
    pub(super) async fn recover_with_a_hole_and_assert_kept(&self, id: LogId, position: Position) {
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
    pub(super) async fn assert_kept(&self, id: LogId, position: Position) {
        let log = self.any_log(id);
        assert_eq!(log.barrier().await.expect("it is recovered"), position + 1);
        assert_eq!(log.read(position, 1).await.expect("it is kept")[0], "kept");
    }

    pub(super) fn any_log(&self, id: LogId) -> VirtualLog {
        self.cluster
            .nodes
            .iter()
            .rev()
            .find_map(|&node| self.node(node).log(id))
            .expect("it is there")
    }

    /// Its logs have a segment with its new boot by the time that this returns.
    pub(super) async fn restart_and_take_back(&self, node: NodeId) {
        self.cluster.machine(node).kill();
        self.cluster.sim.sleep(ms(10_000)).await;
    }

    pub(super) async fn reboot_without_members(&self) {
        self.lose_members();
        self.cluster.sim.sleep(ms(3000)).await;
    }

    /// With the starts that `boots` tells of.
    pub(super) async fn lose_members_after(&self, boots: Boots) {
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
    pub(super) async fn forget_boots(&self) {
        self.reboot_without_members().await;
        self.lose_everywhere("log/boots");
        self.lose_everywhere("log/outlasted");
    }

    /// As if the nodes had run a build that saves none.
    pub(super) fn lose_saved_maps(&self) {
        self.lose_everywhere("map");
    }

    pub(super) fn lose_everywhere(&self, file: &str) {
        self.cluster.nodes.iter().for_each(|&it| self.kill(it));
        for &node in self.cluster.nodes.iter() {
            self.replace_file(node, file, &DiskCopy::default());
        }
    }

    pub(super) async fn split_and_write_without_two_after(&self, mark: &'static str) {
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
    pub(super) async fn kill_two_after(&self, mark: &'static str) {
        while self.cluster.sim.marked(mark) == 0 {
            self.cluster.sim.sleep(ms(1) / 100).await;
        }
        MEMBERS[3..].iter().for_each(|&node| self.kill(node));
    }

    /// Returns the child's replica on one node, as soon as that has forked. The split is left there.
    pub(super) async fn split_until_forked(&self, on: NodeId) -> Replica {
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
    pub(super) fn replace_file(&self, node: NodeId, name: &str, source: &DiskCopy) {
        let machine = self.cluster.machine(node);
        machine
            .restore_disk(&machine.copy_disk().with_files_of(source, |it| it == Path::new(name)));
    }

    pub(super) async fn lose_members_and_recover(&self) -> Recovered {
        self.lose_members();
        self.recover().await
    }

    pub(super) fn lose_members(&self) {
        self.cluster.nodes.iter().for_each(|&node| self.cluster.machine(node).lose_power());
        MEMBERS[..3].iter().for_each(|&node| self.cluster.machine(node).wipe());
        self.cluster.release_all();
    }

    pub(super) async fn recover(&self) -> Recovered {
        self.cluster.sim.sleep(ms(5000)).await;
        let node = self.node(*self.cluster.sim.pick(&MEMBERS));
        let recovered =
            self.cluster.sim.host().timeout(2 * RECOVERY_TIME_MAX, node.recover()).await;
        let recovered = recovered.expect("it ends").expect("every node runs");
        self.cluster.expect_health("after the recovery").await;
        recovered
    }

    /// At the shard that the map names, which must agree that they are its own.
    pub(super) async fn assert_rows(&self) {
        self.assert_rows_of(partitions().collect()).await;
    }

    pub(super) async fn assert_rows_of(&self, names: Vec<String>) {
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
