//! The hub against a plain list of subscriptions. Each counter's digits are one key.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stratum_access::{Account, Budget, MemoryLimits};
use stratum_host::sim::Sim;
use stratum_serving::hub::{FanOut, Hub, Label, Mailbox, Overflow, Protocol, Topic};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{Played, Stack, View};

thread_local! {
    /// Runs when a mailbox overflows, which is in the middle of a fan-out.
    static AT_OVERFLOW: RefCell<Box<dyn Fn()>> = RefCell::new(Box::new(|| ()));
}

/// Each notice is an event, whose amount is its weight.
struct Digits;

impl Protocol for Digits {
    type Database = Counters;
    type Notice = Add;
    /// With the first notice that is missing. There is none for a gap.
    type Lapse = Option<(Add, Overflow)>;
    const HAS_HISTORY: bool = true;

    fn hear(&mut self, played: &Played<Add>, fan_out: &mut FanOut<Self>) {
        played.events.iter().for_each(|add| fan_out.publish(&[&key(add.counter)], add));
    }

    fn gap(&mut self, _: &View) -> Self::Lapse {
        None
    }

    fn overflow(first_missed: &Add, why: Overflow) -> Self::Lapse {
        AT_OVERFLOW.with_borrow(|meanwhile| meanwhile());
        Some((*first_missed, why))
    }

    fn weight(add: &Add) -> usize {
        add.amount as usize
    }
}

/// In base three without a zero, so that many keys are prefixes of others, and some end in 0xff.
fn key(counter: u64) -> Bytes {
    match counter.checked_sub(1) {
        None => Bytes::new(),
        Some(rest) => [&key(rest / 3)[..], &[[0, 1, 0xff][rest as usize % 3]]].concat().into(),
    }
}

fn run(seed: u64, test: impl AsyncFnOnce(&Sim, Arc<Hub<Digits>>)) {
    let sim = Sim::new(seed);
    sim.run(async {
        let shard = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Counters)).await;
        let hub = Arc::new(Hub::new(shard.database(1), || Digits));
        let (running, host) = (hub.clone(), sim.host());
        let _running = sim.host().spawn(async move { running.run(&host).await });
        add(&hub, 0, 0).await;
        test(&sim, hub).await;
    });
}

async fn add(hub: &Hub<Digits>, counter: u64, amount: u64) -> Add {
    let add = Add { counter, amount };
    hub.handle().propose(&add).await.unwrap().unwrap();
    add
}

fn subscriber(hub: &Hub<Digits>, account: &Account, bytes_max: usize) -> Arc<Mailbox<Digits>> {
    hub.with(|_, all| {
        let mailbox = all.open(account, bytes_max);
        all.subscribe(&mailbox, 0, Topic::Prefix(Bytes::new())).unwrap();
        mailbox
    })
}

type Filter = Box<dyn Fn(&Bytes) -> bool>;

fn random_topic(sim: &Sim) -> (Topic, Filter) {
    let (from, until) = (key(sim.below(13)), sim.chance(0.9).then(|| key(sim.below(40))));
    match sim.below(5) {
        0 => (Topic::Key(from.clone()), Box::new(move |key| *key == from)),
        1 => (Topic::KeyOnce(from.clone()), Box::new(move |key| *key == from)),
        2 => (Topic::Prefix(from.clone()), Box::new(move |key| key.starts_with(&from))),
        _ => (
            Topic::range(from.clone(), until.clone()),
            Box::new(move |key| *key >= from && until.as_ref().is_none_or(|until| key < until)),
        ),
    }
}

#[test]
fn each_label_gets_each_notice_of_its_topics_once_and_in_order() {
    for seed in 0..10 {
        run(seed, async |sim, hub| {
            let budget = Budget::default();
            let open = || hub.with(|_, all| all.open(&budget.open_account("client"), usize::MAX));
            let (mut mailboxes, mut amounts) = ([open(), open(), open()], 1..);
            let mut model = BTreeMap::<(usize, Label, Topic), Filter>::new();
            for _ in 0..300 {
                let (who, label) = (sim.below(3) as usize, sim.below(2) as Label);
                let (mailbox, (topic, filter)) = (&mailboxes[who], random_topic(sim));
                if sim.chance(0.01) {
                    hub.with(|_, all| all.close(mailbox));
                    mailboxes[who] = open();
                    model.retain(|(holder, ..), _| *holder != who);
                } else if model.remove(&(who, label, topic.clone())).is_some() {
                    assert!(hub.with(|_, all| all.unsubscribe(mailbox, label, topic)));
                } else {
                    hub.with(|_, all| all.subscribe(mailbox, label, topic.clone())).unwrap();
                    model.insert((who, label, topic), filter);
                }

                let mut expected = [vec![], vec![], vec![]];
                let adds = amounts.by_ref().take(sim.below(5) as usize);
                let adds = adds.map(|amount| add(&hub, sim.below(40), amount));
                for add in futures::future::join_all(adds).await {
                    let mut hearers = BTreeSet::new();
                    model.retain(|(who, label, topic), filter| {
                        let fires = filter(&key(add.counter));
                        hearers.extend(fires.then_some((*who, *label)));
                        !fires || !matches!(topic, Topic::KeyOnce(_))
                    });
                    hearers.into_iter().for_each(|(who, label)| expected[who].push((label, add)));
                }
                let taken = hub.with(|_, _| mailboxes.each_ref().map(|it| it.take_all()));
                assert_eq!(taken.map(Vec::from_iter), expected, "seed {seed}");
                assert_eq!(hub.with(|_, all| all.count()), model.len());
            }
            mailboxes.into_iter().for_each(|it| hub.with(|_, all| all.close(&it)));
            sim.sleep(Duration::from_millis(1)).await;
            assert_eq!(budget.bytes(), 0);
        });
    }
}

#[test]
fn a_subscriber_without_room_is_told_where_it_lapsed_and_holds_nobody_up() {
    const WEIGHT: u64 = 400_000;
    run(0, async |_, hub| {
        let budget = Budget::new(MemoryLimits { client_bytes: 1 << 20, ..Default::default() });
        let slow = subscriber(&hub, &Account::UNLIMITED, 1_000_000);
        let poor = subscriber(&hub, &budget.open_account("poor"), usize::MAX);
        let (quick, mut adds) = (subscriber(&hub, &Account::UNLIMITED, 1_000_000), Vec::new());
        for counter in 0..5 {
            adds.push((0, add(&hub, counter, WEIGHT).await));
            quick.news().await;
            assert_eq!(Vec::from_iter(quick.take_all()), adds[counter as usize..]);
        }
        for (mailbox, why) in [(slow, Overflow::TooSlow), (poor, Overflow::OverBudget)] {
            let mail = mailbox.take_all();
            let (lapse, kept) = (mail.lapse(), Vec::from_iter(mail));
            assert_eq!(
                (lapse, &kept[..]),
                (Some(Some((adds[kept.len()].1, why))), &adds[..kept.len()])
            );
            assert!(kept.len() <= 2);
        }
    });
}

/// A subscriber to so many ranges, of which `different` are, and which all have counter 3.
fn many_ranges(hub: &Hub<Digits>, count: Label, different: Label) -> Arc<Mailbox<Digits>> {
    hub.with(|_, all| {
        let mailbox = all.open(&Account::UNLIMITED, usize::MAX);
        for label in 0..count {
            let from = Bytes::copy_from_slice(&(1 + label % different).to_be_bytes());
            all.subscribe(&mailbox, label, Topic::range(from, None)).unwrap();
        }
        mailbox
    })
}

#[test]
fn a_notice_for_too_many_topics_is_left_to_the_history_and_then_the_hub_rests() {
    run(0, async |sim, hub| {
        let bystander = subscriber(&hub, &Account::UNLIMITED, usize::MAX);
        let greedy = many_ranges(&hub, 30_000, 30_000);
        let (cheap, costly) = (add(&hub, 0, 1).await, add(&hub, 3, 2).await);
        let lapse = Some(Some((costly, Overflow::TooSlow)));
        let mail = hub.with(|_, _| bystander.take_all());
        assert_eq!((mail.lapse(), Vec::from_iter(mail)), (lapse, vec![(0, cheap)]));
        let mail = greedy.take_all();
        assert_eq!((mail.lapse(), mail.count()), (lapse, 0));

        let later = add(&hub, 0, 3).await;
        assert_eq!(hub.with(|_, _| bystander.take_all()).count(), 0, "it did not rest");
        // Nobody need ask for what came meanwhile.
        sim.sleep(Duration::from_millis(100)).await;
        assert_eq!(Vec::from_iter(bystander.take_all()), [(0, later)]);

        add(&hub, 3, 4).await;
        hub.with(|_, _| bystander.take_all());
        let last = add(&hub, 0, 5).await;
        hub.until_rested().await;
        assert_eq!(Vec::from_iter(hub.with(|_, _| bystander.take_all())), [(0, last)]);
    });
}

#[test]
fn a_crowd_with_one_range_shares_the_work_of_finding_it() {
    run(0, async |_, hub| {
        let crowd = many_ranges(&hub, 30_000, 1);
        add(&hub, 3, 1).await;
        let mail = hub.with(|_, _| crowd.take_all());
        assert_eq!((mail.lapse(), mail.count()), (None, 30_000));
    });
}

/// A subscriber may be at work on another thread while the hub is still posting to the others.
#[test]
fn no_notice_from_after_a_lapse_can_be_taken_before_the_fan_out_has_ended() {
    run(0, async |_, hub| {
        let [quick, _full] = [usize::MAX, 0].map(|it| subscriber(&hub, &Account::UNLIMITED, it));
        let _greedy = many_ranges(&hub, 30_000, 30_000);
        AT_OVERFLOW
            .set(Box::new(move || assert_eq!(quick.take_one(|_, _| true, |_| true), Ok(None))));
        add(&hub, 3, 1).await;
        hub.with(|_, _| ());
        AT_OVERFLOW.set(Box::new(|| ()));
    });
}
