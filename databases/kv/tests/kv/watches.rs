use futures::{StreamExt, stream};
use stratum_kv::Kv;
use stratum_kv::door::Streaming;
use stratum_kv::machine::{Command, Proto};
use stratum_kv::pb::{self, watch_request::Request};

use crate::{Rig, ZERO, delete_everything, put, simulate};

type Responses = Streaming<pb::WatchResponse>;

/// A watcher of every key that has caught up, at revision 2.
pub async fn watch(rig: &Rig, wants_leader: bool) -> Responses {
    let create =
        pb::WatchCreate { key: ZERO, range_end: ZERO, progress_notify: true, ..Default::default() };
    let requests = stream::iter([Ok(pb::WatchRequest { request: Some(Request::Create(create)) })]);
    let mut responses = rig.door.clone().watch(requests.boxed(), wants_leader);
    assert!(next(&mut responses).await.created);
    rig.door.put(put("first", "")).await.unwrap();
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
        rig.door.put(put(vec![n; 30_000], vec![0; 100_000])).await.unwrap();
    }
}

#[test]
fn a_watcher_that_stops_reading_gets_every_event_later_and_each_revision_whole() {
    simulate(async |rig| {
        let (mut responses, mut told) = (watch(&rig, false).await, Vec::new());
        flood(&rig).await;
        rig.door.delete(delete_everything()).await.unwrap();
        while told.last() != Some(&103) {
            let page = revisions(&next(&mut responses).await);
            assert!(page.iter().filter(|&&revision| revision < 103).count() < 10);
            told.extend(page);
        }
        assert_eq!(told, Vec::from_iter((3..=102).chain([103; 101])));
        assert_eq!(rig.sim.marked("kv.watch_fell_behind"), 1);

        rig.door.put(put("last", "")).await.unwrap();
        assert_eq!(revisions(&next(&mut responses).await), [104]);
        let progress = next(&mut responses).await;
        assert_eq!((progress.header.unwrap().revision, progress.events.len()), (104, 0));
    });
}

#[test]
fn a_watcher_that_compaction_overtakes_is_told_and_one_that_keeps_up_is_not() {
    simulate(async |rig| {
        let mut slow = watch(&rig, false).await;
        rig.door.put(put("key", "")).await.unwrap();
        rig.door.put(put("key", "")).await.unwrap();
        rig.door.compact(pb::CompactRequest { revision: 4 }).await.unwrap();
        assert_eq!(revisions(&next(&mut slow).await), [3, 4]);

        flood(&rig).await;
        rig.door.compact(pb::CompactRequest { revision: 50 }).await.unwrap();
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
        rig.door.put(put("key", "")).await.unwrap();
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
fn watches_end_with_their_door() {
    simulate(async |rig| {
        let mut responses = watch(&rig, false).await;
        drop(rig.open);
        assert!(responses.next().await.unwrap().is_err());
    });
}
