//! The same for a bare log, which clients append to and trim.

use std::collections::BTreeMap;

use bytes::Bytes;
use stratum_cluster::Node;
use stratum_cluster::backup::Contents;
use stratum_host::WallTime;
use stratum_host::sim::Sim;
use stratum_log::VirtualLog;
use stratum_types::Position;

use super::{Bucket, CALL_WAIT, CLOCK_ERROR, FOR_EVER, GROUP, Scene, Trouble};
use crate::ms;

const NAME: &str = "events";
const STEPS: usize = 60;
const RESTORES: usize = 4;

/// What clients were told, from one loss of entries to the next.
#[derive(Clone, Debug, Default)]
struct History {
    acknowledged: BTreeMap<Position, (Bytes, WallTime)>,
    /// The highest that any client has asked for.
    trimmed: Position,
    ended: Option<WallTime>,
}

/// A log's first position, and its entries.
type Kept = (Position, Vec<Bytes>);

impl History {
    fn allows(&self, moment: WallTime, (first, entries): &Kept) -> bool {
        let mut known = self.acknowledged.range(first..);
        self.ended.is_none_or(|ended| moment <= ended)
            && *first <= self.trimmed
            && known.all(|(&position, (entry, at))| {
                match entries.get((position - *first) as usize) {
                    Some(restored) => restored == entry,
                    None => moment < *at + CLOCK_ERROR,
                }
            })
    }
}

/// On odd seeds every disk goes back in time now and then, so that positions are used twice.
pub fn a_bare_log_is_restored_with_all_that_was_acknowledged(sim: &Sim) -> Result<(), String> {
    let bucket = Bucket::default();
    let (histories, last, moments) =
        sim.try_run(async { play(Scene::start(sim, GROUP, &bucket)).await })?;
    for (index, &moment) in moments.iter().enumerate() {
        let world = Sim::new(sim.seed() << 8 | index as u64);
        let restored = world.try_run(async {
            let scene = Scene::start(&world, GROUP, &bucket);
            if index % 2 == 0 {
                let watcher = world.clone();
                let filling =
                    async move { watcher.next_mark("backup.log_shipment_appended").await };
                world.host().spawn(async { filling.await.lose_power() }).detach();
            }
            scene.clone().restore(moment).await;
            read(&scene).await
        })?;
        if !histories.iter().any(|it| it.allows(moment, &restored))
            || index == 0 && restored != last
        {
            return Err(format!("Exact: at {moment:?} it has {restored:?}, of {histories:?}"));
        }
    }
    Ok(())
}

/// Returns the log's histories, its last state, and the moments to restore, of which the first is the last.
async fn play(scene: Scene) -> (Vec<History>, Kept, Vec<WallTime>) {
    let (sim, cluster, may_lose) = (&scene.sim, &scene.cluster, scene.sim.seed() % 2 == 1);
    scene.found().await;
    scene.start_backup(FOR_EVER).await;
    let creating = async |node: Node| node.create_bare_log(NAME).await.ok();
    let create = async || scene.call(CALL_WAIT, creating).await.ok_or("it failed".into());
    cluster.expect_success("the log is made", create).await;
    sim.sleep(ms(10_000)).await;
    let (began, mut disks) = (scene.now(), scene.copy_disks());
    let (mut histories, mut history) = (Vec::new(), History::default());
    for step in 0..STEPS {
        let sequencer = on_log(&scene, async |log| log.chain().live().config.sequencer).await;
        let leader = cluster.machine(sequencer.unwrap_or(cluster.nodes[0]));
        match sim.below(14) {
            0 => *scene.archiver.0.trouble.lock() = scene.draw_trouble(),
            1 | 2 => *scene.archiver.0.trouble.lock() = Trouble::default(),
            3 => leader.lose_power(),
            4 => {
                leader.pause_after(sim.below(3000) as u32);
                let pause = sim.sleep(sim.between(ms(1000)..ms(8000)));
                let waking = async move {
                    pause.await;
                    leader.resume();
                };
                sim.host().spawn(waking).detach();
            }
            5 => {
                let end = history.acknowledged.keys().last().map_or(0, |it| it.0 + 1);
                let before = Position(end.saturating_sub(*sim.pick(&[0, 2, 8])));
                history.trimmed = history.trimmed.max(before);
                on_log(&scene, async move |log| log.trim(before).await.ok()).await;
            }
            6 => disks = scene.copy_disks(),
            7 if may_lose => {
                for (&node, disk) in cluster.nodes.iter().zip(&disks) {
                    cluster.machine(node).lose_power();
                    cluster.machine(node).restore_disk(disk);
                }
                let (first, entries) = read(&scene).await;
                histories.push(History { ended: Some(scene.now()), ..history.clone() });
                let is_kept = |at: Position, entry| {
                    at >= first && entries.get((at - first) as usize) == Some(&entry)
                };
                history.acknowledged.retain(|&at, (entry, _)| is_kept(at, entry.clone()));
            }
            _ => {
                let entry = Bytes::from(step.to_string());
                let sent = entry.clone();
                if let Some(at) =
                    on_log(&scene, async |log| log.append_async(sent).await.ok()).await
                {
                    history.acknowledged.insert(at, (entry, scene.now()));
                }
            }
        }
        sim.sleep(sim.between(ms(0)..ms(2000))).await;
    }
    *scene.archiver.0.trouble.lock() = Trouble::default();
    let ended = scene.now();
    let latest = scene.moment_amid(ms(30_000)).await;
    let last = read(&scene).await;
    let windows =
        Contents::read(scene.archiver.0.objects.clone()).await.expect("it is up").windows();
    let whole_from = if may_lose { latest } else { began };
    let is_whole = windows.iter().any(|it| it.contains(&whole_from) && it.contains(&latest));
    assert!(is_whole, "NoHole: from {whole_from:?} to {latest:?}: {windows:?}");
    let moments = (0..RESTORES).map(|_| began + sim.between(ms(0)..ended - began));
    let offered = moments.filter(|moment| windows.iter().any(|it| it.contains(moment)));
    histories.push(history);
    (histories, last, [latest].into_iter().chain(offered).collect())
}

async fn on_log<T: Send + 'static, F: Future<Output = Option<T>> + Send + 'static>(
    scene: &Scene,
    work: impl FnOnce(VirtualLog) -> F + Send + 'static,
) -> Option<T> {
    let calling =
        |node: Node| async move { work(node.log(node.find_bare_log(NAME).await.ok()?)?).await };
    scene.call(CALL_WAIT, calling).await
}

async fn read(scene: &Scene) -> Kept {
    let reading = async |log: VirtualLog| {
        let (kept, mut entries) = (log.bounds().await.ok()?, Vec::new());
        while kept.start + (entries.len() as u64) < kept.end {
            entries.extend(log.read(kept.start + entries.len() as u64, 1 << 20).await.ok()?);
        }
        Some((kept.start, entries))
    };
    let attempt = async || on_log(scene, reading).await.ok_or("it failed".into());
    scene.cluster.expect_success("the log is read", attempt).await
}
