//! A scene that goes straight to what few random disasters come to.

use futures::FutureExt;
use stratum_host::sim::Sim;
use stratum_table::Table;

use crate::ms;
use crate::stack::history::Write;
use crate::stack::status::{SHARD, Scene};
use crate::stack::table::{self, Receipts};

/// The sequencer wakes after a recovery has passed it over, and stores one more entry. The gap then
/// makes that entry look committed to it.
pub fn a_sequencer_that_wakes_during_a_recovery_acknowledges_no_lost_write(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        let (stage, sequencer, survivor) =
            (&scene.system.stage, scene.servers[0], scene.servers[1]);
        let dataset = stage.newest::<Table>(table::NAME).expect("it was made");
        let is_here = |it: &String| dataset.shard_of(table::place_of(it.as_bytes()).hash) == SHARD;
        let partition = (0..100).map(|it| format!("p{it}")).find(is_here).expect("it has some");
        let handle = scene.replica(sequencer).database::<Table>().expect("it has the table");
        // The others' clocks reach it while it is frozen, so that it appends as soon as it wakes.
        for other in &scene.servers[1..] {
            sim.delay(&other.to_string(), &sequencer.to_string(), ms(10));
        }
        let command =
            table::command(partition.as_bytes(), 1, 0, Write { deletes: false, needs: None });
        let mut proposing = std::pin::pin!(handle.propose(&command).into_future());
        assert!(sim.host().timeout(ms(5), &mut proposing).await.is_err());
        scene.cluster.machine(sequencer).freeze();
        sim.sleep(ms(30)).await;
        sim.isolate(&sequencer.to_string());
        scene.servers[2..].iter().for_each(|&node| scene.cluster.machine(node).wipe());
        sim.sleep(ms(5000)).await;

        let writing = async {
            sim.next_mark("recover.play_out_begun").await;
            scene.cluster.machine(sequencer).resume();
            let host = sim.host();
            let proposing = host.timeout(ms(10_000), proposing);
            let (written, ()) =
                futures::join!(proposing, sim.sleep(ms(20)).map(|()| sim.heal_all()));
            scene.kill(sequencer);
            written
        };
        let node = scene.node(survivor);
        let (written, recovered) = futures::join!(writing, node.recover());
        recovered.expect("four run");
        let served = stage.served::<Table>(survivor).expect("it is up");
        let found = served.read(Receipts(partition.into())).await.expect("it is recovered");
        assert!(found == [1] || !matches!(written, Ok(Ok(_))), "an acknowledged write is lost");
        // Only an entry that was appended, and then played before the gap, gets this answer.
        let was_played =
            matches!(&written, Ok(Err(why)) if why.message.contains("recovered meanwhile"));
        assert!(was_played, "the sequencer did not append and play the write as it woke");
    })
}
