//! What a caller of `append` can count on.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use stratum_log::{AppendError, Change, PAYLOAD_BYTES_MAX};
use stratum_loglets::{local, native};
use stratum_types::{NodeId, Position};
use tokio::sync::oneshot;

use crate::cluster::{FIVE, ms, nodes, simulate, simulate_seeds};

#[test]
fn a_new_log_opens_once_a_majority_is_up_and_takes_in_the_rest() {
    simulate(&[], async |cluster| {
        cluster.found(native::founding(nodes(&FIVE), NodeId(1))).await;
        cluster.start(&[2, 3, 4]).await;
        cluster.settle(&[2, 3, 4]).await;
        cluster.append(2, 10).await;
        cluster.start(&[1, 5]).await;
        cluster.settle(&FIVE).await;
        [2, 3].into_iter().for_each(|node| cluster.machine(node).kill());
        cluster.append(5, 10).await;
        cluster.check(&[1, 4, 5]).await;
    });
}

#[test]
fn a_new_log_does_not_open_on_a_minority() {
    simulate(&[], async |cluster| {
        cluster.found(native::founding(nodes(&FIVE), NodeId(1))).await;
        cluster.start(&[1, 2]).await;
        cluster.sim.sleep(ms(8000)).await;
        for node in [1, 2] {
            assert_eq!(cluster.log(node).status().segment.0, 0);
            assert!(cluster.log(node).append_async("refused".into()).await.is_err());
        }
        cluster.start(&[3]).await;
        cluster.settle(&[1, 2, 3]).await;
        cluster.append(2, 10).await;
        cluster.check(&[1, 2, 3]).await;
    });
}

#[test]
fn appends_caught_by_seals_enter_once_and_in_order() {
    let paths = ["log.appends_sent_again", "native.sequencer_vouched", "native.tail_repaired"];
    simulate(&paths, async |cluster| {
        cluster.found_five().await;
        cluster.start(&[6]).await;
        let writers = [1, 2, 6].map(|node| cluster.append_paced(node, 600, 16, ms(1) / 2));
        let sealing = async {
            for node in (1..=6).cycle().take(30) {
                let sequencer = Some(NodeId(*cluster.sim.pick(&FIVE)));
                let change = Change { sequencer, ..Change::because("a test") };
                cluster.log(node).reconfigure(change).await.unwrap();
                assert_eq!(cluster.log(node).status().sequencer, sequencer);
            }
        };
        tokio::join!(biased; join_all(writers), sealing);
        cluster.check(&[1, 2, 3, 4, 5, 6]).await;
    });
}

#[test]
fn an_append_whose_caller_gave_up_keeps_its_place() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        drop(cluster.log(2).append_async("abandoned".into()));
        assert_eq!(cluster.log(2).append_async("awaited".into()).await, Ok(Position(1)));
        assert!(cluster.read_all(3).await.into_values().eq(["abandoned", "awaited"]));
    });
}

#[test]
fn stores_lost_on_the_wire_are_sent_again() {
    simulate(&["native.stores_sent_again"], async |cluster| {
        cluster.found_five().await;
        // With no failover, the sequencer must mend this by itself.
        cluster.meta.set_down(true);
        cluster.cut(&[1], &[2, 3, 4, 5]);
        let healing = async {
            cluster.sim.sleep(ms(2500)).await;
            cluster.sim.heal_all();
        };
        tokio::join!(biased; cluster.append_paced(1, 20, 16, ms(1)), healing);
        cluster.sim.sleep(ms(2500)).await;
        cluster.check(&FIVE).await;
    });
}

#[test]
fn forwards_lost_on_the_wire_are_sent_again() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.meta.set_down(true);
        cluster.append(2, 1).await;
        cluster.cut(&[2], &[1, 3, 4, 5]);
        let healing = async {
            cluster.sim.sleep(ms(2500)).await;
            cluster.sim.heal_all();
        };
        tokio::join!(biased; cluster.append_paced(2, 20, 16, ms(1)), healing);
        cluster.sim.sleep(ms(2500)).await;
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_forward_whose_answer_was_lost_is_not_taken_twice() {
    simulate(&["native.forward_repeated"], async |cluster| {
        cluster.found_five().await;
        cluster.meta.set_down(true);
        cluster.append(2, 1).await;
        cluster.sim.cut("n1", "n2");
        cluster.append_paced(2, 20, 16, ms(1)).await;
        cluster.check(&FIVE).await;
    });
}

#[test]
fn too_much_is_refused_but_urgent_entries_still_fit() {
    simulate_seeds(1, &[], async |cluster| {
        cluster.found_five().await;
        let (log, huge) = (cluster.log(2), Bytes::from(vec![7; PAYLOAD_BYTES_MAX + 1]));
        let refusal = log.append_async(huge.clone()).now_or_never();
        assert_eq!(refusal, Some(Err(AppendError::TooLarge(huge.len()))));

        let accepted = [(); 4].map(|()| log.append_async(huge.slice(1..)));
        assert_eq!(log.append_async("more".into()).await, Err(AppendError::Overloaded));
        let (tell, urgent) = oneshot::channel();
        log.append_urgent("renew".into(), |outcome| tell.send(outcome).unwrap());
        assert!(join_all(accepted).await.iter().all(Result::is_ok));
        assert_eq!(urgent.await.unwrap(), Ok(Position(4)));
        assert_eq!(log.append_async("more".into()).await, Ok(Position(5)));
    });
}

#[test]
fn a_minority_refuses_appends_and_names_whom_it_awaits() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.append(1, 5).await;
        cluster.cut(&[1, 2], &[3, 4, 5]);
        cluster.eventually("n1 notices", || !cluster.log(1).status().current).await;
        cluster.sim.sleep(ms(300)).await;
        let refusal = cluster.log(1).append_async("never".into()).await.unwrap_err();
        assert!(refusal.to_string().ends_with("awaiting n3, n4, n5"), "{refusal}");

        cluster.append(3, 5).await;
        cluster.sim.heal_all();
        cluster.settle(&FIVE).await;
        cluster.check(&FIVE).await;
    });
}

#[test]
fn an_outcome_is_unknown_only_if_the_log_was_trimmed_meanwhile() {
    simulate(&["log.outcome_unknown"], async |cluster| {
        cluster.found_five().await;
        cluster.append(5, 1).await;
        cluster.delay(&[1, 2, 3, 4], 5, ms(200));
        let outcome = cluster.log(5).append_async("unknown".into());
        cluster.eventually("it commits", || cluster.log(1).committed() == Position(2)).await;
        cluster.machine(5).pause();
        cluster.log(1).reconfigure(Change::because("a test")).await.unwrap();
        cluster.log(1).trim(Position(2)).await.unwrap();
        cluster.machine(5).resume();
        assert_eq!(outcome.await, Err(AppendError::OutcomeUnknown));
        cluster.sim.heal_all();
        cluster.settle(&FIVE).await;
        cluster.append(5, 3).await;
        cluster.check(&FIVE).await;
    });
}

#[test]
fn without_the_trim_the_same_outcome_is_known() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.append(5, 1).await;
        cluster.delay(&[1, 2, 3, 4], 5, ms(200));
        let meanwhile = async {
            cluster.eventually("it commits", || cluster.log(1).committed() == Position(2)).await;
            cluster.machine(5).pause();
            cluster.log(1).reconfigure(Change::because("a test")).await.unwrap();
            cluster.machine(5).resume();
        };
        let (end, ()) = tokio::join!(biased; cluster.append(5, 1), meanwhile);
        assert_eq!(end, Position(2));
        cluster.sim.heal_all();
        cluster.settle(&FIVE).await;
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_local_log_carries_on_after_a_loss_of_power_and_can_grow() {
    simulate(&["copies.backfilled"], async |cluster| {
        cluster.found(local::founding(NodeId(1))).await;
        cluster.start(&[1]).await;
        cluster.append(1, 10).await;
        cluster.machine(1).lose_power();
        cluster.start(&FIVE).await;
        assert_eq!(cluster.append(1, 10).await, Position(20));

        let grow = Change { servers: Some(nodes(&FIVE)), ..Change::because("growing") };
        let (log, appending) = (cluster.log(1), cluster.append_paced(1, 20, 16, ms(1)));
        tokio::join!(biased; appending, log.reconfigure(grow)).1.unwrap();
        cluster.settle(&FIVE).await;
        assert_eq!(cluster.log(3).status().kind, native::KIND);
        cluster.machine(1).wipe();
        cluster.check(&[2, 3, 4, 5]).await;
    });
}
