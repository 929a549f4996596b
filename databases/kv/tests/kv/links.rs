//! A gateway whose link to the replicas is narrow, long or faulty, and which its clients must share.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stratum_access::{Budget, MemoryLimits};
use stratum_kv::frontend::Frontend;
use stratum_kv::pb;

use crate::gateways::{events, member, prefix, simulate, watch};
use crate::{Rig, put};

const MEGABIT: u64 = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);

fn narrow(rig: &Rig, bits_per_second: u64) {
    ["n2", "n3"].iter().for_each(|it| rig.sim.set_bandwidth("n4", it, bits_per_second));
}

fn client(gateway: &Frontend, name: &str) -> Arc<Frontend> {
    gateway.for_client(Budget::new(MemoryLimits::default()).open_account(name))
}

fn get(key: &'static str) -> pb::RangeRequest {
    pb::RangeRequest { key: key.into(), ..Default::default() }
}

/// Renews the shortest lease for as long as `work` takes. No renewal may wait for over `wait_max`.
async fn beside_lease<T>(
    rig: &Rig,
    gateway: &Frontend,
    wait_max: Duration,
    work: impl Future<Output = T>,
) -> T {
    let id = gateway.grant(pb::GrantRequest { ttl: 2, id: 0 }).await.unwrap().id;
    let renewing = async {
        loop {
            rig.sim.sleep(SECOND / 2).await;
            let renewed = rig.sim.host().timeout(wait_max, gateway.renew(pb::LeaseId { id })).await;
            assert_eq!(renewed.expect("a prompt renewal").unwrap().ttl, 2);
        }
    };
    tokio::select! {
        biased;
        result = work => result,
        never = renewing => never,
    }
}

#[test]
fn a_burst_of_large_puts_is_answered_and_delays_no_renewal() {
    simulate(async |rig, gateway| {
        narrow(rig, 100 * MEGABIT);
        let writer = client(gateway, "writer");
        let puts = join_all((0..34).map(|key| writer.put(put(vec![key], vec![0; 1_000_000]))));
        assert!(beside_lease(rig, gateway, SECOND / 4, puts).await.iter().all(Result::is_ok));
        assert_eq!(rig.sim.marked("kv.asked_again"), 1, "only the first call, for its stream");
    });
}

#[test]
fn puts_that_the_link_has_no_time_for_are_refused_and_change_nothing() {
    simulate(async |rig, gateway| {
        narrow(rig, 16 * MEGABIT);
        let writer = client(gateway, "writer");
        let puts = join_all((0..30).map(|_| writer.put(put("key", vec![0; 1_000_000]))));
        let outcomes = beside_lease(rig, gateway, SECOND / 4, puts).await;
        let is_refused = |it: &&tonic::Status| it.code() == tonic::Code::ResourceExhausted;
        let refused = outcomes.iter().filter_map(|it| it.as_ref().err()).filter(is_refused).count();
        rig.sim.sleep(2 * SECOND).await;
        let version = rig.frontend.range(get("key")).await.unwrap().kvs[0].version;
        assert!(refused >= 15 && version == 30 - refused as i64, "{refused}, {version}");
    });
}

#[test]
fn one_clients_reads_delay_no_renewal_and_others_calls_little() {
    simulate(async |rig, gateway| {
        gateway.put(put("value", vec![0; 60_000])).await.unwrap();
        narrow(rig, 100 * MEGABIT);
        let (reader, other) = (client(gateway, "reader"), client(gateway, "other"));
        let reads = join_all((0..800).map(|_| reader.range(get("value"))));
        let calling = async {
            rig.sim.sleep(SECOND / 2).await;
            rig.sim.host().timeout(SECOND / 4, other.range(get("value"))).await
        };
        let both = futures::future::join(reads, calling);
        let (reads, other) = beside_lease(rig, gateway, SECOND / 4, both).await;
        assert!(reads.iter().all(Result::is_ok) && other.is_ok_and(|it| it.is_ok()));
    });
}

#[test]
fn an_event_that_takes_seconds_comes_and_delays_no_renewal() {
    simulate(async |rig, gateway| {
        rig.frontend.put(put("a/large", vec![0; 1_400_000])).await.unwrap();
        let create = pb::WatchCreate { prev_kv: true, ..prefix("a") };
        let (mut responses, _ask) = watch(gateway, create).await;
        narrow(rig, 8 * MEGABIT);
        let telling = async {
            rig.frontend.put(put("a/large", vec![1; 1_400_000])).await.unwrap();
            events(&mut responses, 1).await
        };
        assert!(beside_lease(rig, gateway, SECOND / 2, telling).await[0].prev_kv.is_some());
        assert_eq!(member(gateway).await, 3);
    });
}

#[test]
fn a_gateway_leaves_a_replica_that_cannot_hear_it_though_events_come_and_stays_away() {
    simulate(async |rig, gateway| {
        let (mut responses, _ask) = watch(gateway, prefix("a")).await;
        let changing = async {
            loop {
                rig.frontend.put(put("a/key", "")).await.unwrap();
                events(&mut responses, 1).await;
                rig.sim.sleep(SECOND / 10).await;
            }
        };
        let writing = async {
            rig.shard.machine(3).miss_large_packets();
            for round in 0..30 {
                let wait = if round == 0 { 2 * SECOND } else { SECOND / 10 };
                let written =
                    rig.sim.host().timeout(wait, gateway.put(put("b", vec![0; 5000]))).await;
                written.expect("a prompt answer").unwrap();
                rig.sim.sleep(SECOND).await;
            }
        };
        tokio::select! {
            biased;
            () = writing => {}
            never = changing => never,
        }
    });
}

#[test]
fn a_far_gateway_answers_its_first_call_and_leaves_a_hung_replica() {
    for round_trip in [160, 400] {
        simulate(async |rig, gateway| {
            // Its stream closes, since it has no clients.
            rig.sim.sleep(30 * SECOND).await;
            for replica in ["n2", "n3"] {
                rig.sim.set_distance("n4", replica, round_trip * SECOND / 1000);
            }
            gateway.range(get("key")).await.unwrap();
            let first = member(gateway).await;
            rig.shard.machine(first as u32).pause();
            gateway.put(put("key", "")).await.unwrap();
            assert_ne!(member(gateway).await, first);
        });
    }
}
