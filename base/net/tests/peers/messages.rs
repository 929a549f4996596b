//! Messages and calls.

use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use stratum_net::{CallError, Health};
use stratum_types::LogId;

use crate::node::{Echo, N1, N2, N3, Node, Parcel, ms, pair, pair_for};

#[test]
fn each_call_gets_its_own_reply() {
    pair(async |_, n1, _n2| {
        let calls = join_all([N1, N2].repeat(10).into_iter().map(|to| n1.echo(to))).await;
        assert!(calls.iter().all(Result::is_ok));
    });
}

#[test]
fn a_lane_keeps_its_order() {
    pair_for(0..20, async |sim, n1, n2| {
        sim.set_delay_spikes(0.1, ms(20));
        for number in 0..200 {
            assert!(n1.peers.send(N2, &Parcel::new(number, sim.below(40_000) as usize)));
            sim.sleep(sim.between(ms(0)..ms(1))).await;
        }
        sim.sleep(ms(2000)).await;
        assert_eq!(*n2.parcels.lock(), Vec::from_iter(0..200));
    });
}

#[test]
fn a_call_says_why_it_failed() {
    pair(async |sim, n1, n2| {
        let call = |log| n1.peers.about(LogId(log)).call(N2, &Echo(0), ms(300));
        let held = Arc::new(Mutex::new(Vec::new()));
        let _drops = n2.peers.about(LogId(1)).serve(|_, _: Echo, _| {});
        let _holds = n2.peers.about(LogId(2)).serve(move |_, _: Echo, to| held.lock().push(to));
        assert_eq!(call(0).await, Err(CallError::Unhandled(N2)));
        assert_eq!(call(1).await, Err(CallError::Unanswered(N2)));
        assert_eq!(call(2).await, Err(CallError::TimedOut(N2)));
        assert_eq!(n1.echo(N3).await, Err(CallError::Unreachable(N3)));
        let doomed = call(2);
        sim.sleep(ms(10)).await;
        sim.machine("n2").kill();
        assert_eq!(doomed.await, Err(CallError::Unreachable(N2)));
    });
}

#[test]
fn a_call_whose_reply_was_lost_does_not_wait_out_its_limit() {
    pair(async |sim, n1, n2| {
        let held = Mutex::new(Vec::new());
        let _holds = n2.peers.about(LogId(1)).serve(move |_, _: Echo, to| held.lock().push(to));
        let call = n1.peers.about(LogId(1)).call(N2, &Echo(0), ms(600_000));
        sim.sleep(ms(10)).await;
        // Only the callee notices the pause and drops its connection, with whatever was on it.
        n2.keep_busy(N1);
        sim.machine("n1").pause();
        sim.sleep(ms(3000)).await;
        sim.machine("n1").resume();
        assert_eq!(call.await, Err(CallError::Unreachable(N2)));
    });
}

#[test]
fn a_paused_peer_fills_a_bounded_queue_and_holds_up_no_other() {
    pair_for(0..2, async |sim, n1, _n2| {
        let _n3 = Node::boot(sim, N3).await;
        n1.peers.send(N2, &Parcel::new(0, 0));
        sim.sleep(ms(10)).await;
        sim.machine("n2").pause();
        let mut megabytes = 0;
        while n1.peers.send(N2, &Parcel::new(1, 1 << 20)) {
            megabytes += 1;
            assert!(megabytes <= 32);
            n1.echo(N3).await.unwrap();
        }
    });
}

#[test]
fn a_full_data_lane_does_not_delay_control() {
    pair_for(0..2, async |_, n1, n2| {
        while n1.peers.send(N2, &Parcel::new(1, 1 << 20)) {}
        n1.echo(N2).await.unwrap();
        assert!(n2.parcels.lock().len() < 2);
    });
}

#[test]
fn a_message_too_large_for_a_frame_is_refused_alone() {
    pair_for(0..1, async |sim, n1, n2| {
        assert!(n1.peers.send(N2, &Parcel::new(1, 1)));
        assert!(!n1.peers.send(N2, &Parcel::new(2, 64 << 20)));
        assert!(n1.peers.send(N2, &Parcel::new(3, 1)));
        sim.sleep(ms(10)).await;
        assert_eq!(*n2.parcels.lock(), [1, 3]);
    });
}

#[test]
fn dials_given_up_during_a_pause_do_not_displace_the_live_one() {
    pair(async |sim, n1, _n2| {
        n1.keep_busy(N2);
        sim.set_delay_spikes(0.5, ms(2));
        sim.machine("n2").pause();
        sim.sleep(sim.between(ms(3000)..ms(5000))).await;
        sim.machine("n2").resume();
        n1.until(N2, Health::Up).await;
        for _ in 0..10 {
            n1.echo(N2).await.unwrap();
        }
    });
}

#[test]
fn nothing_is_lost_on_the_way_to_a_node_that_has_just_come_back() {
    pair_for(0..2000, async |sim, n1, _n2| {
        sim.set_latency(ms(1)..ms(3));
        n1.keep_busy(N2);
        sim.machine("n2").kill();
        sim.sleep(sim.between(ms(300)..ms(1300))).await;
        let _n2 = Node::boot(sim, N2).await;
        sim.sleep(ms(10)).await;
        for _ in 0..20 {
            n1.echo(N2).await.unwrap();
        }
    });
}

#[test]
fn a_node_that_ends_frees_its_handlers() {
    pair_for(0..1, async |sim, n1, _n2| {
        let server = Arc::new(Mutex::new(None));
        let (itself, freed) = (server.clone(), Arc::downgrade(&server));
        *server.lock() = Some(n1.peers.serve(move |_, _: Echo, _| drop(itself.lock())));
        drop(server);
        sim.machine("n1").kill();
        sim.sleep(ms(1)).await;
        assert!(freed.upgrade().is_none());
    });
}
