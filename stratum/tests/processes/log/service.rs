//! `log.proto`, as a client in another language would use it.

use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_log_service::ENTRY_BYTES_MAX;
use stratum_log_service::client::Log;
use stratum_log_service::pb::logs_client::LogsClient;
use stratum_log_service::pb::{self, Code, outcome};
use stratum_log_service::{AppendRequest, BATCH_ENTRIES_MAX};
use stratum_types::{NodeId, Position};
use tonic::Status;

use super::{
    NAME, PATIENCE, append_all, append_numbered, entry, log_at, read_all, start_with_log, wait,
};
use crate::printed;

const N1: NodeId = NodeId(1);

/// Sends each batch as a message. Returns the outcomes, and how the stream ended.
async fn append_batches(
    cluster: &ScratchCluster,
    batches: Vec<Vec<Bytes>>,
) -> (Vec<Result<u64, Code>>, Result<(), Status>) {
    let mut stub = LogsClient::connect(format!("http://{}", cluster.node(N1).table)).await.unwrap();
    let requests = batches.into_iter().map(|entries| AppendRequest { log: NAME.into(), entries });
    let mut answers = stub.append(stream::iter(requests)).await.unwrap().into_inner();
    let plainly = |pb::Outcome { result }| match result.unwrap() {
        outcome::Result::Position(position) => Ok(position),
        outcome::Result::Failure(failure) => Err(failure.code()),
    };
    let mut outcomes = Vec::new();
    loop {
        match answers.message().await {
            Ok(Some(answer)) => outcomes.extend(answer.outcomes.into_iter().map(plainly)),
            ending => return (outcomes, ending.map(drop)),
        }
    }
}

#[test]
fn a_client_does_not_go_on_at_an_address_of_another_cluster() {
    let [(mut own, _), (other, _)] = [(); 2].map(|()| start_with_log(1));
    let addresses = [&own, &other].map(|cluster| cluster.node(N1).table.clone());
    let mut log = Log::new(NAME, addresses.into()).with_patience(PATIENCE);
    append_numbered(log_at(&own, &[N1]), 0..1);
    assert_eq!(wait(log.bounds()).unwrap().end, Position(1));
    own.kill(N1);
    let outcomes = wait(append_all(log.with_patience(Duration::from_secs(2)), vec![entry(1)]));
    assert_eq!(outcomes[0].as_ref().map_err(pb::Failure::code), Err(Code::Refused));
    assert!(wait(read_all(log_at(&other, &[N1]))).is_empty());
}

#[test]
fn an_oversized_entry_is_refused_in_its_turn_and_the_largest_is_kept() {
    let (cluster, _) = start_with_log(3);
    let (largest, oversized) = (vec![1; ENTRY_BYTES_MAX], vec![2; ENTRY_BYTES_MAX + 1]);
    let batches = vec![vec![entry(0), oversized.into(), entry(1)], vec![largest.clone().into()]];
    let (outcomes, ending) = wait(append_batches(&cluster, batches));
    assert_eq!(outcomes, [Ok(0), Err(Code::Invalid), Ok(1), Ok(2)]);
    ending.unwrap();
    assert!(wait(read_all(log_at(&cluster, &[NodeId(2)]))) == [entry(0), entry(1), largest.into()]);
}

#[test]
fn too_many_entries_in_a_message_end_the_stream_once_earlier_ones_are_answered() {
    let (cluster, _) = start_with_log(1);
    let batches = vec![vec![entry(0)], vec![Bytes::new(); 100 * BATCH_ENTRIES_MAX], vec![entry(1)]];
    let (outcomes, ending) = wait(append_batches(&cluster, batches));
    assert_eq!((outcomes, ending.unwrap_err().code()), (vec![Ok(0)], tonic::Code::InvalidArgument));
    assert_eq!(wait(read_all(log_at(&cluster, &[N1]))), [entry(0)]);
}

#[test]
fn a_flood_on_one_stream_is_slowed_down_and_not_refused() {
    let (cluster, _) = start_with_log(1);
    let (outcomes, _) = wait(append_batches(&cluster, vec![vec![entry(0); 1000]; 100]));
    assert!(outcomes.into_iter().eq((0..100_000).map(Ok)));
}

/// Together they would overflow the client's budget twice, and its connection would be closed.
#[test]
fn followers_of_large_entries_wait_for_room() {
    let (cluster, _) = start_with_log(1);
    let largest = Bytes::from(vec![1; ENTRY_BYTES_MAX]);
    wait(append_batches(&cluster, vec![vec![largest.clone()]; 4])).1.unwrap();
    wait(async {
        let stub = LogsClient::connect(format!("http://{}", cluster.node(N1).table)).await.unwrap();
        let (mut stub, mut followers) = (stub.max_decoding_message_size(usize::MAX), Vec::new());
        for _ in 0..(320 << 20) / ENTRY_BYTES_MAX {
            let first = pb::FollowRequest { log: NAME.into(), from: 0, until: Some(1) };
            followers.push(stub.follow(first).await.unwrap().into_inner());
        }
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        let read = async |mut follower: tonic::Streaming<pb::Entries>| {
            assert!(follower.message().await.unwrap().unwrap().entries == [largest.clone()]);
        };
        futures::future::join_all(followers.into_iter().map(read)).await;
    });
}

#[test]
fn a_follower_goes_with_its_log_when_that_moves() {
    let (cluster, shard) = start_with_log(6);
    let hosts = wait(log_at(&cluster, &[N1]).locate()).unwrap().hosts;
    let leaver: NodeId = hosts[1].node.parse().unwrap();
    let mut follower = log_at(&cluster, &[leaver]).follow(Position::ZERO..Position::MAX);
    append_numbered(log_at(&cluster, &[leaver]), 0..1);
    assert_eq!(wait(follower.next()), Ok(Some((Position(0), vec![entry(0)]))));

    let others = cluster.ids().into_iter().filter(|&node| node != leaver);
    let others = Vec::from_iter(others.map(|node| node.to_string()));
    printed(&cluster, &["shard", "move", &shard.to_string(), &others.join(",")]);
    let stayer = hosts[0].node.parse().unwrap();
    wait(log_at(&cluster, &[stayer]).trim(Position(1))).unwrap();
    let still_hosts = || {
        let address = format!("http://{}", cluster.node(leaver).table);
        let name = pb::Name { log: NAME.into(), ..Default::default() };
        let answer =
            wait(async { LogsClient::connect(address).await.unwrap().get_bounds(name).await });
        answer.err().is_none_or(|status| status.code() != tonic::Code::FailedPrecondition)
    };
    assert!(comes_true(|| !still_hosts()));
    append_numbered(log_at(&cluster, &[leaver]), 1..2);
    assert_eq!(wait(follower.next()), Ok(Some((Position(1), vec![entry(1)]))));
}

async fn ending_of<T>(mut stream: tonic::Streaming<T>) -> Status {
    loop {
        match stream.message().await {
            Ok(message) => assert!(message.is_some(), "it ended with no error"),
            Err(ending) => return ending,
        }
    }
}

/// To that node, its peers' being paused is the same as being cut off from them.
#[test]
fn a_node_that_stays_cut_off_lets_its_clients_go() {
    let (cluster, _) = start_with_log(3);
    wait(async {
        let address = format!("http://{}", cluster.node(N1).table);
        let mut stub = LogsClient::connect(address).await.unwrap();
        let with = |entries| AppendRequest { log: NAME.into(), entries };
        let (requests, sent) = futures::channel::mpsc::unbounded();
        requests.unbounded_send(with(vec![])).unwrap();
        let answers = stub.append(sent).await.unwrap().into_inner();
        let everything = pb::FollowRequest { log: NAME.into(), from: 0, until: None };
        let entries = stub.follow(everything).await.unwrap().into_inner();

        [2, 3].into_iter().for_each(|node| cluster.pause(NodeId(node)));
        requests.unbounded_send(with(vec![entry(0)])).unwrap();
        assert_eq!(ending_of(answers).await.code(), tonic::Code::Unavailable);
        assert_eq!(ending_of(entries).await.code(), tonic::Code::Unavailable);
        let another = stub.append(stream::iter([with(vec![])])).await;
        assert_eq!(another.unwrap_err().code(), tonic::Code::Unavailable);
    });
}
