use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use stratum_access::{Budget, MemoryLimits, Permit};
use stratum_kv::Kv;
use stratum_kv::frontend::Streaming;
use stratum_kv::machine::{Command, Proto};
use stratum_kv::pb::{self, watch_request::Request};
use stratum_serving::Batch;
use stratum_serving::testing::serve_alone;
use stratum_stack::FailureKind;

use crate::limits::{all_of, put_many};
use crate::{Rig, ZERO, delete_everything, put, simulate};

type Responses = Streaming<pb::WatchResponse>;

/// A watcher of every key that has caught up, at revision 2.
pub async fn watch(rig: &Rig, wants_leader: bool) -> Responses {
    let create =
        pb::WatchCreate { key: ZERO, range_end: ZERO, progress_notify: true, ..Default::default() };
    let requests = stream::iter([Ok(pb::WatchRequest { request: Some(Request::Create(create)) })]);
    let mut responses = rig.frontend.clone().watch(requests.boxed(), wants_leader);
    assert!(next(&mut responses).await.created);
    rig.frontend.put(put("first", "")).await.unwrap();
    assert_eq!(revisions(&next(&mut responses).await), [2]);
    responses
}

pub async fn next(responses: &mut Responses) -> pb::WatchResponse {
    responses.next().await.unwrap().unwrap()
}

pub fn revisions(response: &pb::WatchResponse) -> Vec<i64> {
    response.events.iter().map(|event| event.kv.as_ref().unwrap().mod_revision).collect()
}

/// Revisions 3 to 102, which are more than a mailbox holds.
async fn flood(rig: &Rig) {
    for n in 0..100 {
        rig.write_unchecked(pb::request_op::Request::Put(put(vec![n; 30_000], vec![0; 100_000])))
            .await;
    }
}

#[test]
fn a_watcher_that_stops_reading_gets_every_event_later_and_each_revision_whole() {
    simulate(async |rig| {
        let (mut responses, mut told) = (watch(&rig, false).await, Vec::new());
        flood(&rig).await;
        rig.frontend.delete(delete_everything()).await.unwrap();
        while told.last() != Some(&103) {
            let page = revisions(&next(&mut responses).await);
            assert!(page.iter().filter(|&&revision| revision < 103).count() < 10);
            told.extend(page);
        }
        assert_eq!(told, Vec::from_iter((3..=102).chain([103; 101])));
        assert_eq!(rig.sim.marked("kv.watch_fell_behind"), 1);

        rig.frontend.put(put("last", "")).await.unwrap();
        assert_eq!(revisions(&next(&mut responses).await), [104]);
        let progress = next(&mut responses).await;
        assert_eq!((progress.header.unwrap().revision, progress.events.len()), (104, 0));
    });
}

#[test]
fn a_watcher_that_compaction_overtakes_is_told_and_one_that_keeps_up_is_not() {
    simulate(async |rig| {
        let mut slow = watch(&rig, false).await;
        rig.frontend.put(put("key", "")).await.unwrap();
        rig.frontend.put(put("key", "")).await.unwrap();
        rig.frontend.compact(pb::CompactRequest { revision: 4 }).await.unwrap();
        assert_eq!(revisions(&next(&mut slow).await), [3, 4]);

        flood(&rig).await;
        rig.frontend.compact(pb::CompactRequest { revision: 50 }).await.unwrap();
        let told = next(&mut slow).await;
        assert_eq!((told.canceled, told.compact_revision), (true, 50));
    });
}

#[test]
fn a_watcher_misses_no_event_that_its_node_got_in_a_snapshot() {
    simulate(async |rig| {
        let mut responses = watch(&rig, false).await;
        rig.shard.isolate(2);
        let op = pb::RequestOp { request: Some(pb::request_op::Request::Put(put("key", ""))) };
        rig.shard.database::<Kv>(1).propose(&Command::Write(Proto(op))).await.unwrap().unwrap();
        rig.shard.contents(3).await;
        rig.shard.log.trim(rig.shard.log.tail());
        rig.shard.heal();
        rig.shard.contents(2).await;
        assert_eq!(rig.sim.marked("snapshot.installed"), 1);
        rig.frontend.put(put("key", "")).await.unwrap();
        assert_eq!(revisions(&next(&mut responses).await), [3, 4]);
    });
}

#[test]
fn watchers_are_sent_away_from_a_node_that_is_cut_off() {
    for (wants_leader, words) in [(true, "etcdserver: no leader"), (false, "try another")] {
        simulate(async |rig| {
            let responses = watch(&rig, wants_leader).await;
            rig.shard.isolate(2);
            let errors = responses.filter_map(|response| std::future::ready(response.err()));
            assert!(errors.boxed().next().await.unwrap().message().contains(words));
        });
    }
}

#[test]
fn watches_end_with_their_frontend() {
    simulate(async |rig| {
        let mut responses = watch(&rig, false).await;
        drop(rig.open);
        assert!(responses.next().await.unwrap().is_err());
    });
}

fn creating(creates: impl Iterator<Item = pb::WatchCreate>) -> Streaming<pb::WatchRequest> {
    let requests = creates.map(|it| Ok(pb::WatchRequest { request: Some(Request::Create(it)) }));
    stream::iter(Vec::from_iter(requests)).boxed()
}

#[test]
fn one_client_cannot_fill_memory_with_watches_on_however_many_streams() {
    const BYTES_MAX: usize = 4 << 20;
    const KEY_BYTES: usize = 100_000;
    simulate(async |rig| {
        let budget = Budget::new(MemoryLimits { client_bytes: BYTES_MAX, ..Default::default() });
        let watch = async |client: &str| {
            let create = pb::WatchCreate { key: vec![1; KEY_BYTES].into(), ..Default::default() };
            let permit = Permit::UNLIMITED.charging(budget.open_account(client));
            let requests = creating([create].into_iter());
            let mut responses = rig.frontend.clone().watch_within(permit, requests, false);
            (!next(&mut responses).await.canceled).then_some(responses)
        };
        let mut taken = Vec::new();
        for _ in 0..100 {
            taken.extend(watch("greedy").await);
        }
        assert!(taken.len() > 5 && taken.len() * 2 * KEY_BYTES < BYTES_MAX);
        assert!(watch("another").await.is_some());
        drop(taken);
        assert_eq!(budget.bytes(), 0);
    });
}

#[test]
fn watchers_that_make_dealing_too_costly_read_the_history_and_nobody_misses_an_event() {
    const WATCHERS: usize = 600;
    simulate(async |rig| {
        let mut bystander = watch(&rig, false).await;
        // Each must be compared with every key, and has none of them.
        let create = |number| {
            let (key, range_end) = (vec![b'a'; 32 << 10].into(), format!("c{number}").into());
            pb::WatchCreate { key, range_end, ..Default::default() }
        };
        let requests = creating((0..WATCHERS).map(create));
        let mut greedy = rig.frontend.clone().watch(requests, false);
        for _ in 0..WATCHERS {
            assert!(next(&mut greedy).await.created);
        }
        let puts = (0..20).map(|n| pb::request_op::Request::Put(put(vec![n; 32 << 10], "")));
        let success = puts.map(|put| pb::RequestOp { request: Some(put) }).collect();
        let txn = pb::TxnRequest { success, ..Default::default() };
        rig.write_unchecked(pb::request_op::Request::Txn(txn)).await;
        assert_eq!(revisions(&next(&mut bystander).await), [3; 20]);
        assert_eq!(rig.sim.marked("kv.dealing_cut_short"), 1);

        rig.frontend.put(put("b", "")).await.unwrap();
        assert_eq!(revisions(&next(&mut bystander).await), [4]);
        for _ in 0..WATCHERS {
            assert_eq!(revisions(&next(&mut greedy).await), [4]);
        }
    });
}

#[test]
fn the_serving_path_watches_the_store_by_its_own_revisions() {
    simulate(async |rig| {
        let kv = rig.shard.database::<Kv>(1);
        let served = serve_alone(kv.host(), rig.shard.peers(1), kv.clone()).answering_watches();
        let told = |batch: &Batch| {
            Vec::from_iter(
                batch.changes.iter().map(|it| (it.key.clone(), it.value.clone(), it.version)),
            )
        };
        let change = |key: &'static str, value: Option<&'static str>, revision| {
            (Bytes::from(key), value.map(Bytes::from), revision)
        };
        for key in ["a/1", "b"] {
            rig.frontend.put(put(key, "old")).await.unwrap();
        }
        let listing = served.watch("a/", &[]).next().await.unwrap().unwrap();
        assert_eq!(
            (told(&listing), listing.is_synced),
            (vec![change("a/1", Some("old"), 3)], true)
        );

        rig.frontend.put(put("a/2", "new")).await.unwrap();
        rig.frontend.delete(delete_everything()).await.unwrap();
        rig.frontend.compact(pb::CompactRequest { revision: 4 }).await.unwrap();
        assert_eq!(
            told(&served.watch("a/", &listing.cursor).next().await.unwrap().unwrap()),
            [change("a/2", Some("new"), 4), change("a/1", None, 5), change("a/2", None, 5)]
        );
        rig.frontend.compact(pb::CompactRequest { revision: 5 }).await.unwrap();
        let refusal = served.watch("a/", &listing.cursor).next().await.unwrap().unwrap_err();
        assert_eq!(refusal.kind, FailureKind::Expired);
    });
}

#[test]
fn a_large_write_reaches_a_clients_crowd_of_watches_a_few_at_a_time() {
    const MB: usize = 1 << 20;
    simulate(async |rig| {
        let (kv, limits) = (rig.shard.database::<Kv>(1), MemoryLimits::default());
        let served = serve_alone(kv.host(), rig.shard.peers(1), kv.clone()).answering_watches();
        let budget = Budget::new(MemoryLimits { client_bytes: 32 * MB, ..limits });
        let mut crowd = Vec::new();
        for _ in 0..60 {
            let mut watch = served.by(&budget.open_account("client")).watch("a", &[]);
            assert!(watch.next().await.unwrap().unwrap().is_synced);
            crowd.push(watch);
        }
        rig.frontend.put(put("a", vec![0; MB])).await.unwrap();
        // None of them asks for another batch, as if its socket were full.
        let began = rig.sim.elapsed();
        let waits = crowd.iter_mut().map(async |watch| {
            while watch.next().await.unwrap().unwrap().changes.is_empty() {}
            rig.sim.elapsed() - began
        });
        let waits = futures::future::join_all(waits).await;
        assert_eq!(waits.iter().filter(|wait| wait.as_millis() < 200).count(), 8);
    });
}

#[test]
fn a_watcher_whose_client_has_no_room_for_a_revision_is_told_so() {
    simulate(async |rig| {
        let budget = Budget::new(MemoryLimits { client_bytes: 8 << 20, ..Default::default() });
        for n in 0..10 {
            rig.frontend.put(put(vec![n], vec![0; 1 << 20])).await.unwrap();
        }
        let create =
            pb::WatchCreate { key: ZERO, range_end: ZERO, prev_kv: true, ..Default::default() };
        let permit = Permit::UNLIMITED.charging(budget.open_account("client"));
        let mut responses =
            rig.frontend.clone().watch_within(permit, creating([create].into_iter()), false);
        assert!(next(&mut responses).await.created);
        assert_told_to_list_after_a_deletion(&rig, responses, "memory").await;
    });
}

/// Without a `compact_revision`, etcd's client closes the watch's channel and reports nothing.
async fn assert_told_to_list_after_a_deletion(
    rig: &Rig,
    mut responses: Streaming<pb::WatchResponse>,
    reason: &str,
) {
    let missed = rig.frontend.delete(delete_everything()).await.unwrap().header.unwrap().revision;
    let told = rig.sim.host().timeout(Duration::from_secs(20), next(&mut responses)).await.unwrap();
    assert!(told.canceled && told.cancel_reason.contains(reason));
    assert_eq!(told.compact_revision, missed + 1);
}

#[test]
fn a_watcher_of_a_revision_that_is_too_large_is_told_to_list_again() {
    simulate(async |rig| {
        for n in 0..70 {
            rig.frontend.put(put(vec![n], vec![0; 1 << 20])).await.unwrap();
        }
        let create =
            pb::WatchCreate { key: ZERO, range_end: ZERO, prev_kv: true, ..Default::default() };
        let mut responses = rig.frontend.clone().watch(creating([create].into_iter()), false);
        assert!(next(&mut responses).await.created);
        assert_told_to_list_after_a_deletion(&rig, responses, "too many events").await;
    });
}

/// etcd's client resumes a stream's watches after UNAVAILABLE, and gives them up after other codes.
#[test]
fn overload_ends_a_watch_stream_so_that_it_is_resumed_and_a_bad_request_does_not() {
    simulate(async |rig| {
        for (refusal, code) in [
            ("etcdserver: too many requests", tonic::Code::Unavailable),
            ("the message is too long", tonic::Code::ResourceExhausted),
        ] {
            let requests = futures::stream::iter([Err(tonic::Status::resource_exhausted(refusal))]);
            let mut responses = rig.frontend.clone().watch(requests.boxed(), true);
            assert_eq!(responses.next().await.unwrap().unwrap_err().code(), code);
        }
    });
}

/// Its client would resume at the same revision, and be evicted again, for ever.
#[test]
fn a_revision_that_just_fits_its_clients_budget_is_not_charged_twice() {
    simulate(async |rig| {
        let budget = Budget::new(MemoryLimits { client_bytes: 16 << 20, ..Default::default() });
        for n in 0..10 {
            rig.frontend.put(put(vec![n], vec![0; 1 << 20])).await.unwrap();
        }
        let create =
            pb::WatchCreate { key: ZERO, range_end: ZERO, prev_kv: true, ..Default::default() };
        let account = budget.open_account("client");
        let permit = Permit::UNLIMITED.charging(account.clone());
        let mut responses =
            rig.frontend.clone().watch_within(permit, creating([create].into_iter()), false);
        assert!(next(&mut responses).await.created);
        rig.frontend.delete(delete_everything()).await.unwrap();
        assert_eq!(next(&mut responses).await.events.len(), 10);
        let _frame_until_it_is_sent = account.hold(10 << 20);
        assert!(!account.is_evicted());
    });
}

/// A client that reads slowly has several fragments on their way at once.
#[test]
fn a_fragment_that_is_on_its_way_is_not_charged_twice() {
    simulate(async |rig| {
        let budget = Budget::new(MemoryLimits { client_bytes: 16 << 20, ..Default::default() });
        for n in 0..11 {
            rig.frontend.put(put(vec![n], vec![0; 1 << 20])).await.unwrap();
        }
        let create =
            pb::WatchCreate { key: ZERO, range_end: ZERO, prev_kv: true, ..Default::default() };
        let creates = creating([pb::WatchCreate { fragment: true, ..create }].into_iter());
        let account = budget.open_account("client");
        let permit = Permit::UNLIMITED.charging(account.clone());
        let mut responses = rig.frontend.clone().watch_within(permit, creates, false);
        assert!(next(&mut responses).await.created);
        rig.frontend.delete(delete_everything()).await.unwrap();
        let (mut events, mut frames) = (0, Vec::new());
        while events < 11 {
            let count = next(&mut responses).await.events.len();
            frames.push(account.hold(count << 20));
            events += count;
        }
        assert!(frames.len() > 1 && !account.is_evicted());
    });
}

/// Each would take its client 20 ms or more to read the history.
#[test]
fn watchers_of_few_keys_do_not_each_read_what_happened_to_the_others() {
    const WATCHERS: usize = 200;
    for is_resuming in [false, true] {
        simulate(async |rig| {
            put_many(&rig, 30_000, 0).await;
            let create = |n: usize| pb::WatchCreate {
                key: format!("q{n}/").into(),
                range_end: if n.is_multiple_of(2) { format!("q{n}0").into() } else { Bytes::new() },
                start_revision: is_resuming.into(),
                ..Default::default()
            };
            let permit = Permit::UNLIMITED.charging(Budget::default().open_account("client"));
            let requests = creating((0..WATCHERS).map(create));
            let mut responses = rig.frontend.clone().watch_within(permit, requests, false);
            for _ in 0..WATCHERS {
                assert!(next(&mut responses).await.created);
            }
            if !is_resuming {
                rig.frontend.delete(delete_everything()).await.unwrap();
            }
            for n in 0..WATCHERS {
                rig.frontend.put(put(format!("q{n}/"), "")).await.unwrap();
            }
            let began = rig.sim.elapsed();
            for _ in 0..WATCHERS {
                assert_eq!(next(&mut responses).await.events.len(), 1);
            }
            assert!(rig.sim.elapsed() - began < Duration::from_secs(1));
        });
    }
}

/// A simulated store keeps no tombstones, but a brief read gives up at many rows in the same way.
#[test]
fn a_watcher_whose_versions_are_slow_to_find_reads_the_history_instead() {
    const KEYS: u32 = 5000;
    simulate(async |rig| {
        put_many(&rig, KEYS, 0).await;
        let create =
            pb::WatchCreate { key: ZERO, range_end: ZERO, start_revision: 1, ..Default::default() };
        let mut responses = rig.frontend.clone().watch(creating([create].into_iter()), false);
        let mut told = 0;
        while told < KEYS {
            told += next(&mut responses).await.events.len() as u32;
        }
        assert_eq!(told, KEYS);
        assert!(rig.sim.marked("kv.versions_were_slow") > 0);
    });
}

#[test]
fn a_watcher_of_few_keys_finds_in_the_past_just_what_a_watcher_of_all_was_sent() {
    const KEYS: [&[u8]; 7] = [b"a", b"a\0", b"a\0\0", b"a\x01", b"b", b"k17", b"z"];
    async fn events_until(responses: &mut Responses, last: i64) -> Vec<pb::Event> {
        let mut events = Vec::new();
        loop {
            let response = next(responses).await;
            assert!(!response.canceled);
            events.extend(response.events);
            if !response.created && response.header.unwrap().revision >= last {
                return events;
            }
        }
    }
    simulate(async |rig| {
        let watch = |key, range_end, start_revision| {
            let create = pb::WatchCreate { key, range_end, start_revision, ..Default::default() };
            let create = pb::WatchCreate { prev_kv: true, progress_notify: true, ..create };
            rig.frontend.clone().watch(creating([create].into_iter()), false)
        };
        let any_key = || Bytes::from_static(KEYS[rig.sim.below(7) as usize]);
        let any_end = || [Bytes::new(), ZERO, any_key()][rig.sim.below(3) as usize].clone();
        let mut last = 0;
        for step in 0..300 {
            if step == 150 {
                put_many(&rig, 2500, 0).await;
                rig.frontend.delete(delete_everything()).await.unwrap();
            } else if rig.sim.below(4) == 0 {
                let doomed =
                    pb::DeleteRequest { key: any_key(), range_end: any_end(), prev_kv: false };
                rig.frontend.delete(doomed).await.unwrap();
            }
            let done = rig.frontend.put(put(any_key(), step.to_string())).await.unwrap();
            last = done.header.unwrap().revision;
        }
        let all = events_until(&mut watch(ZERO, ZERO, 1), last).await;
        rig.frontend.compact(pb::CompactRequest { revision: 50 }).await.unwrap();
        rig.sim.sleep(Duration::from_secs(5)).await;
        for round in 0..100 {
            let (key, end) = (any_key(), any_end());
            let first =
                if round % 5 == 0 { 50 } else { 50 + rig.sim.below(last as u64 - 49) as i64 };
            let is_watched = |it: &pb::KeyValue| match end[..] {
                [] => it.key == key,
                [0] => it.key >= key,
                _ => (&key..&end).contains(&&it.key),
            };
            if end.is_empty() || end == ZERO || end > key {
                let kept = all.iter().filter(|it| {
                    it.kv.as_ref().is_some_and(|kv| kv.mod_revision >= first && is_watched(kv))
                });
                let found = events_until(&mut watch(key.clone(), end.clone(), first), last).await;
                assert!(found.iter().eq(kept), "{key:?} to {end:?} from {first}");
            }
        }
    });
}

/// Watches begin in the past while all of this goes on, so some meet a sweep or a large deletion.
#[test]
fn watchers_that_resume_amid_leases_transactions_and_compaction_get_just_their_events() {
    use pb::request_op::Request::{Delete, Put, Txn};
    const KEYS: [&[u8]; 8] = [b"\0", b"a", b"a\0", b"a\0\x01", b"b", b"k17", b"k18", b"z"];
    simulate(async |rig| {
        let watch = |key, range_end, start_revision| {
            let create = pb::WatchCreate { key, range_end, start_revision, ..Default::default() };
            let create = pb::WatchCreate { progress_notify: true, ..create };
            let mut responses = rig.frontend.clone().watch(creating([create].into_iter()), false);
            let seen = Arc::new(Mutex::new((Vec::new(), false)));
            let seeing = seen.clone();
            let task = rig.sim.host().spawn(async move {
                while let Some(response) = responses.next().await {
                    let (response, (events, is_cancelled)) =
                        (response.unwrap(), &mut *seeing.lock());
                    assert!(!response.canceled || response.compact_revision > start_revision);
                    events.extend(response.events);
                    *is_cancelled |= response.canceled;
                }
            });
            (seen, task)
        };
        let any_key = || Bytes::from_static(KEYS[rig.sim.below(8) as usize]);
        let any_end = || [Bytes::new(), Bytes::new(), any_key()][rig.sim.below(3) as usize].clone();
        let any_lease = || rig.sim.below(3) as i64;
        let any_put = || pb::PutRequest { lease: any_lease(), ..put(any_key(), any_key()) };
        let any_delete =
            || pb::DeleteRequest { key: any_key(), range_end: any_end(), prev_kv: false };
        let any_step = || match rig.sim.below(3) {
            0 => Put(any_put()),
            1 => Delete(any_delete()),
            _ => Txn(all_of([Delete(any_delete())])),
        };
        let (all, _watching) = watch(ZERO, ZERO, 1);
        let (mut watchers, mut compacted) = (Vec::new(), 1);
        for step in 1..=600 {
            let id = 1 + rig.sim.below(2) as i64;
            if step % 100 == 0 {
                _ = rig.frontend.grant(pb::GrantRequest { ttl: 600, id }).await;
                put_many(&rig, 4500, id * (step / 100 % 2)).await;
            }
            // Many of these are refused, which changes nothing.
            let writing = async {
                match rig.sim.below(8) {
                    _ if step % 200 == 0 => drop(rig.frontend.delete(delete_everything()).await),
                    _ if step % 100 == 0 => drop(rig.frontend.revoke(pb::LeaseId { id }).await),
                    0 => drop(rig.frontend.revoke(pb::LeaseId { id }).await),
                    1 | 2 => drop(rig.frontend.grant(pb::GrantRequest { ttl: 2, id }).await),
                    3 => rig.sim.sleep(Duration::from_millis(500)).await,
                    _ => drop(rig.frontend.txn(all_of([any_step(), any_step(), any_step()])).await),
                }
            };
            let resuming = async {
                for _ in 0..if step % 100 == 0 { 10 } else { 1 } {
                    let done = rig.frontend.put(put(any_key(), "")).await.unwrap();
                    let span = done.header.unwrap().revision - compacted;
                    let any_revision = compacted + rig.sim.below(span as u64 + 1) as i64;
                    if rig.sim.below(20) == 0 {
                        compacted = any_revision.min(compacted + span / 2);
                        _ = rig.frontend.compact(pb::CompactRequest { revision: compacted }).await;
                    }
                    let (key, end) = (any_key(), any_end());
                    let first = if rig.sim.below(4) == 0 { compacted } else { any_revision };
                    if end.is_empty() || end > key {
                        watchers.push((watch(key.clone(), end.clone(), first), key, end, first));
                    }
                }
            };
            futures::join!(writing, resuming);
            if step % 50 != 10 {
                continue;
            }
            // By then every lease has ended, and every watcher has caught up.
            rig.sim.sleep(Duration::from_secs(10)).await;
            let (all, is_cancelled) = &*all.lock();
            assert!(!is_cancelled);
            for ((seen, _), key, end, first) in watchers.drain(..) {
                let is_watched = |it: &pb::KeyValue| match end[..] {
                    [] => it.key == key,
                    _ => (&key..&end).contains(&&it.key),
                };
                let is_wanted = |it: &pb::KeyValue| it.mod_revision >= first && is_watched(it);
                let wanted = all.iter().filter(|it| it.kv.as_ref().is_some_and(is_wanted));
                let (seen, is_cancelled) = &*seen.lock();
                let wanted = wanted.take(if *is_cancelled { seen.len() } else { usize::MAX });
                assert!(seen.iter().eq(wanted), "{key:?} to {end:?} from {first}");
            }
        }
    });
}
