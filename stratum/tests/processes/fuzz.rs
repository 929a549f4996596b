//! Awkward and damaged requests, to every gRPC method of a real node. A panic would end it.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures::{StreamExt, stream};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stratum::node::config::{Config, Port};
use stratum_fuzz::protobuf::{self, NAME};
use stratum_lab::scratch_cluster::eventually;
use stratum_types::NodeId;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};

use crate::{start, stratum};

const ROUNDS: u32 = 3;
const CALLS_A_METHOD: usize = 128;
/// Many calls never end, as a watch does not. What counts is what they do to the node.
const CALL_TIME: Duration = Duration::from_millis(100);
/// Each would make shards, which takes long.
const SKIPPED: [&str; 2] = ["CreateTable", "Create"];
/// `etcd.proto` has only the messages.
const ETCD_METHODS: &str = "etcdserverpb.Lease/LeaseGrant GrantRequest
    etcdserverpb.KV/Put PutRequest
    etcdserverpb.KV/Txn TxnRequest
    etcdserverpb.KV/Range RangeRequest
    etcdserverpb.Watch/Watch WatchRequest
    etcdserverpb.KV/DeleteRange DeleteRequest
    etcdserverpb.KV/Compact CompactRequest
    etcdserverpb.Lease/LeaseKeepAlive LeaseId
    etcdserverpb.Lease/LeaseTimeToLive TimeToLiveRequest
    v3lockpb.Lock/Lock CampaignRequest
    v3lockpb.Lock/Unlock UnlockRequest
    v3electionpb.Election/Proclaim ProclaimRequest
    v3electionpb.Election/Resign ProclaimRequest
    v3electionpb.Election/Observe LeaderRequest
    etcdserverpb.Lease/LeaseRevoke LeaseId
    etcdserverpb.Maintenance/Alarm AlarmRequest";

#[test]
fn no_request_brings_a_node_down_or_stops_a_replica() {
    let cluster = start(1, &["--shards", "2"]);
    let node = Config::read(&cluster.folder().join("n1.toml")).unwrap();
    let must = |words: &[&str]| {
        eventually(|| {
            let log = || std::fs::read_to_string(cluster.log_path(NodeId(1))).unwrap();
            assert!(cluster.node(NodeId(1)).is_running(), "the node has died:\n{}", log());
            anyhow::ensure!(stratum(&cluster, words).output()?.status.success(), "{words:?}");
            Ok(())
        })
        .unwrap();
    };

    let mut methods = Vec::new();
    for schema in [protobuf::TABLE, protobuf::LOG].map(protobuf::schema) {
        for service in schema.services() {
            let kept = service.methods().filter(|method| !SKIPPED.contains(&method.name()));
            let path = |name: &str| format!("/{}/{name}", service.full_name());
            methods.extend(kept.map(|it| (Port::Table, path(it.name()), it.input())));
        }
    }
    // What undoes comes last, and what reads comes after there is something to read.
    let turn = |path: &str| ["Create", "Configure", "Write"].map(|it| !path.contains(it));
    methods.sort_by_key(|(_, path, _)| (path.contains("Drop"), turn(path)));
    let etcd = protobuf::schema(protobuf::ETCD);
    for (path, input) in ETCD_METHODS.lines().filter_map(|line| line.trim().split_once(' ')) {
        let input = etcd.get_message_by_name(&format!("etcd.{input}")).unwrap();
        methods.push((Port::Etcd, format!("/{path}"), input));
    }

    let seed = std::env::var("FUZZ_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for _ in 0..ROUNDS {
        must(&["table", "create", NAME]);
        must(&["log", "create", NAME]);
        for (port, path, input) in &methods {
            let mut draw = || {
                let (mut bytes, other) =
                    (protobuf::draw(input, &mut random), protobuf::draw(input, &mut random));
                if random.random_bool(0.25) {
                    stratum_fuzz::mutate(&mut bytes, &other, &mut random);
                }
                Bytes::from(bytes)
            };
            let requests = Vec::from_iter(std::iter::repeat_with(&mut draw).take(CALLS_A_METHOD));
            runtime.block_on(send_all(&node.address(*port), path, requests));
        }
    }
    must(&["table", "create", "afterwards"]);
    must(&["table", "put", "afterwards", "p", "s", "n:=1"]);
    must(&["shard", "verify"]);
}

async fn send_all(address: &str, path: &str, requests: Vec<Bytes>) {
    let Ok(channel) = Endpoint::new(format!("http://{address}")).unwrap().connect().await else {
        return;
    };
    let calls = stream::iter(requests).for_each_concurrent(None, async |request| {
        let _ = tokio::time::timeout(CALL_TIME, call(channel.clone(), path, request)).await;
    });
    calls.await;
}

/// On the wire, every kind of method is a stream each way.
async fn call(channel: Channel, path: &str, request: Bytes) -> anyhow::Result<()> {
    let mut grpc = tonic::client::Grpc::new(channel);
    grpc.ready().await?;
    let requests = Request::new(stream::iter([request]));
    let mut replies = grpc.streaming(requests, path.parse()?, Raw).await?.into_inner();
    while replies.message().await?.is_some() {}
    Ok(())
}

/// Sends bytes as they are, and ignores replies.
#[derive(Clone, Copy)]
struct Raw;

impl Codec for Raw {
    type Encode = Bytes;
    type Decode = ();
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, item: Bytes, to: &mut EncodeBuf) -> Result<(), Status> {
        to.put(item);
        Ok(())
    }
}

impl Decoder for Raw {
    type Item = ();
    type Error = Status;

    fn decode(&mut self, from: &mut DecodeBuf) -> Result<Option<()>, Status> {
        from.advance(from.remaining());
        Ok(Some(()))
    }
}
