//! What clients send. The namespace's own tests take such input on through its state machine, and
//! the program's send it to every gRPC method of a real node.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use rand::SeedableRng;
use rand::rngs::StdRng;
use stratum_host::sim::Sim;
use stratum_kv::frontend::{Frontend, Settings};
use stratum_layers::sessions::SessionId;
use stratum_log_service::{AppendRequest, BATCH_ENTRIES_MAX};
use stratum_namespace::model::Zxid;
use stratum_namespace::protocol::handshake::Hello;
use stratum_namespace::protocol::jute::{Encode, Input};
use stratum_namespace::protocol::{Tagged, opcode};
use stratum_namespace::testing::calls;
use stratum_namespace::testing::client::{Session, TIMEOUT};
use stratum_serving::testing::serve_alone;
use stratum_table_api::{Batch, pb};
use stratum_tls::Subject;

use super::values::whole_stack;
use crate::{Target, protobuf};

fn drawn(file: &str, message: &str) -> Vec<Vec<u8>> {
    let message = protobuf::schema(file).get_message_by_name(message).expect("a message");
    let mut random = StdRng::seed_from_u64(0);
    std::iter::repeat_with(|| protobuf::draw(&message, &mut random)).take(300).collect()
}

/// A batch is taken apart by hand, and read by clients and by nodes that forward.
pub(super) const TABLE: Target = Target {
    name: "table_wire",
    samples: || {
        let kinds = ["stratum.table.v1.Calls", "stratum.table.v1.Replies"];
        kinds.into_iter().flat_map(|kind| drawn(protobuf::TABLE, kind)).collect()
    },
    run: |input| {
        for item in Batch::from(Bytes::copy_from_slice(input)).flatten() {
            let _ = (pb::Call::decode(item.clone()), pb::Reply::decode(item));
        }
        assert!(SessionId::parse(input, b"a secret that no input knows", "").is_err());
    },
    rounds: 300_000,
};

pub(super) const LOG: Target = Target {
    name: "log_wire",
    samples: || drawn(protobuf::LOG, "stratum.log.v1.AppendRequest"),
    run: |input| {
        let Ok(request) = AppendRequest::decode(input) else { return };
        assert!(request.entries.len() <= BATCH_ENTRIES_MAX + 1);
        let again = AppendRequest::decode(&request.encode_to_vec()[..]).expect("its own encoding");
        assert_eq!((again.log, again.entries), (request.log, request.entries));
    },
    rounds: 300_000,
};

pub(super) const ZOOKEEPER: Target = Target {
    name: "zookeeper_wire",
    samples: || {
        let steps = || [calls::create("/a", 3), calls::set("/a", "b"), calls::delete("/a")];
        let others = [
            calls::multi(opcode::MULTI, steps()),
            calls::create_with_ttl("/a", 9),
            calls::get_and_watch("/a"),
            calls::watch_recursively("/"),
            calls::log_in("ada:secret"),
            calls::set_watches(Zxid(1), &["/a"], &["/b"], &["/"]),
            calls::set_lasting_watches(Zxid(1), &["/a"], &["/b"]),
        ];
        let requests = steps().into_iter().chain(others).map(|call| encoded((1, &call)));
        requests.chain([encoded(Session::new(TIMEOUT).hello())]).collect()
    },
    run: |input| drop((Tagged::decode(input, true), Input(input).read::<Hello>())),
    rounds: 300_000,
};

fn encoded(message: impl Encode) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    bytes
}

/// A transaction goes through the frontend's checks and the state machine, which must play on.
pub(super) const KV: Target = Target {
    name: "kv",
    samples: || drawn(protobuf::ETCD, "etcd.TxnRequest"),
    run: |input| {
        let Ok(request) = stratum_kv::pb::TxnRequest::decode(input) else { return };
        let sim = Sim::new(0);
        sim.run(async {
            let shard = whole_stack(&sim).await;
            let (history, url_of) = (Duration::ZERO, Box::new(|_| None));
            let settings = Settings {
                cluster_id: 1,
                history,
                leases_max: u64::MAX,
                requests: stratum_kv::frontend::RequestLimits::ETCD,
                url_of,
                is_out_of_space: Box::new(|| false),
                auth: None,
            };
            let served = serve_alone(shard.peers(1).host(), shard.peers(1), shard.database(1));
            let (frontend, _open) = Frontend::open(served, shard.database(1), settings);
            let put =
                stratum_kv::pb::PutRequest { key: protobuf::NAME.into(), ..Default::default() };
            while frontend.put(put.clone()).await.is_err() {
                sim.sleep(Duration::from_millis(10)).await;
            }
            let _ = frontend.txn(request).await;
            frontend.put(put).await.expect("the replica plays on");
        });
    },
    rounds: 8_000,
};

pub(super) const CERTIFICATE: Target = Target {
    name: "certificate",
    samples: || vec![include_bytes!("node.der").into()],
    run: |input| drop(Subject::of(input)),
    rounds: 100_000,
};
