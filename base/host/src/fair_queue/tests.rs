use std::time::Duration;

use super::*;

const SPARED: Spared = Spared { flow_cost: 4, queue_cost: 0 };

/// What became of one kind of work, by the millisecond.
#[derive(Default)]
struct Fate {
    refused_at: Vec<u64>,
    /// When each arrived, and how long it waited.
    served: Vec<(u64, u64)>,
}

impl Fate {
    fn longest_wait_from(&self, millis: u64) -> u64 {
        self.served.iter().filter(|it| it.0 >= millis).map(|it| it.1).max().unwrap()
    }
}

fn at(millis: u64) -> Instant {
    Instant::after_boot(Duration::from_millis(millis))
}

fn flow(kind: u32, client: u64) -> Flow {
    Flow { kind, client: ClientId(client) }
}

/// In each of so many milliseconds, offers work of the flows that `arrive`, and serves some.
fn run(millis: u64, arrive: impl Fn(u64) -> Vec<Flow>, serves: impl Fn(u64) -> usize) -> [Fate; 2] {
    let (mut queue, mut fates) = (FairQueue::new(SPARED), <[Fate; 2]>::default());
    for now in 0..millis {
        for flow in arrive(now) {
            let offer = Offer { flow, cost: 1, arrived: at(now) };
            match queue.admits(offer, false) {
                true => queue.push(offer, (flow.kind, now)),
                false => fates[flow.kind as usize].refused_at.push(now),
            }
        }
        for (kind, arrived) in std::iter::from_fn(|| queue.pop(at(now))).take(serves(now)) {
            fates[kind as usize].served.push((arrived, now - arrived));
        }
    }
    fates
}

fn of_one(count: usize) -> Vec<Flow> {
    vec![flow(0, 0); count]
}

#[test]
fn twice_what_is_served_is_halved_at_a_short_wait_and_only_while_it_lasts() {
    let [fate, _] = run(4000, |now| of_one(if now < 2000 { 200 } else { 50 }), |_| 100);
    assert!((198_000..=200_000).contains(&fate.refused_at.len()), "{}", fate.refused_at.len());
    assert!(fate.refused_at.last() < Some(&2005));
    assert!(fate.longest_wait_from(300) <= 8, "{}", fate.longest_wait_from(300));
}

#[test]
fn a_burst_is_served_however_long_it_takes() {
    let [fate, _] = run(6000, |now| of_one(if now < 50 { 1000 } else { 0 }), |_| 10);
    assert_eq!(fate.served.len(), 50_000);
}

#[test]
fn what_gathers_in_stalls_is_served() {
    let is_stalled = |now| (1000..1400).contains(&now) || (1430..2000).contains(&now);
    let [fate, _] = run(4000, |_| of_one(50), |now| if is_stalled(now) { 0 } else { 100 });
    assert_eq!(fate.served.len(), 200_000);
}

#[test]
fn a_server_that_works_in_clumps_is_kept_busy_and_its_overload_ends() {
    let in_clumps = |now| if now % 50 < 8 { 100 } else { 0 };
    let [fate, _] = run(4000, |now| of_one(if now < 2000 { 40 } else { 10 }), in_clumps);
    let in_overload = fate.served.iter().filter(|it| it.0 + it.1 < 2000).count();
    assert!(in_overload >= 32_000 * 95 / 100, "{in_overload}");
    assert!((1900..2100).contains(fate.refused_at.last().unwrap()));
}

#[test]
fn another_kind_is_neither_refused_nor_kept_waiting_by_a_crowd() {
    let arrive = |now| {
        let crowd = (0..200).map(|client| flow(0, now * 200 + client));
        crowd.chain([flow(1, 0); 20]).collect()
    };
    let [crowd, other] = run(4000, arrive, |_| 100);
    assert_eq!((other.refused_at.len(), other.longest_wait_from(0)), (0, 0));
    assert!(crowd.refused_at[0] > 800, "light clients are spared while they can be served in time");
    assert!(crowd.longest_wait_from(0) < 1300, "{}", crowd.longest_wait_from(0));
}

#[test]
fn a_client_with_two_waiting_is_not_starved_by_clients_with_one() {
    let mut queue = FairQueue::new(SPARED);
    let offer = |client| Offer { flow: flow(0, client), cost: 1, arrived: at(0) };
    [1, 2, 3, 0, 0].into_iter().for_each(|client| queue.push(offer(client), client));
    for _ in 0..20 {
        let client = queue.pop(at(0)).filter(|&client| client != 0);
        client.into_iter().for_each(|client| queue.push(offer(client), client));
    }
    assert_eq!(queue.len(), 3);
}

#[test]
fn a_full_queue_spares_a_light_client_however_many_wait_and_serves_it_soon() {
    let mut queue = FairQueue::new(SPARED);
    let offer = |client| Offer { flow: flow(0, client), cost: 1, arrived: at(0) };
    (0..100_000).for_each(|number| queue.push(offer(number % 1000), number % 1000));
    assert!(!queue.admits(offer(7), true) && queue.admits(offer(1000), true));
    queue.push(offer(1000), 1000);
    queue.push_first(offer(1001), 1001);
    let place_of = |client| queue.iter().position(|it| *it.0 == client);
    assert_eq!(place_of(1001), Some(0));
    assert!(place_of(1000) <= Some(1002));
    assert_eq!(queue.withdraw(|_| true).len(), 100_002);
    assert!(queue.cost == 0 && queue.flows.is_empty() && queue.kinds.is_empty());
}

/// How many go stale and are refused in 10 s, if one is served each millisecond.
fn refused_as_stale(arrive: impl Fn(u64) -> usize) -> usize {
    let (mut queue, mut refused) = (FairQueue::new(Spared::ALL), 0);
    for millis in 0..10_000 {
        let now = at(millis);
        for flow in of_one(arrive(millis)) {
            queue.push(Offer { flow, cost: 1, arrived: now }, ());
        }
        refused += std::iter::from_fn(|| queue.pop_stale(now)).count();
        queue.pop(now);
    }
    refused
}

#[test]
fn a_long_queue_that_is_refilled_in_clumps_is_shed_unless_it_drains() {
    let refused_with_clumps_of = |clump| {
        refused_as_stale(|millis| match millis {
            0 => 3000,
            _ if millis.is_multiple_of(100) => clump,
            _ => 0,
        })
    };
    assert!(refused_with_clumps_of(100) > 2000);
    assert_eq!([0, 50].map(refused_with_clumps_of), [0, 0]);
}

#[test]
fn a_kind_that_comes_in_clumps_is_shed_though_another_keeps_overtaking_it() {
    let (mut queue, mut longest_wait) = (FairQueue::new(SPARED), 0);
    for millis in 0..4000_u64 {
        let clump = of_one(if millis.is_multiple_of(50) { 1000 } else { 0 });
        for flow in clump.into_iter().chain([flow(1, 0)]) {
            let offer = Offer { flow, cost: 1, arrived: at(millis) };
            if queue.admits(offer, false) {
                queue.push(offer, millis);
            }
        }
        for _ in 0..10 {
            while queue.pop_stale(at(millis)).is_some() {}
            let arrived = queue.pop(at(millis)).filter(|_| millis > 2000);
            longest_wait = longest_wait.max(arrived.map_or(0, |arrived| millis - arrived));
        }
    }
    assert!(longest_wait < 100, "{longest_wait}");
}
