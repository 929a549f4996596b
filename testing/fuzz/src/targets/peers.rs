//! The bytes that arrive at a node's port for peers.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::sim::Sim;
use stratum_net::{Identity, Message, Peers, Request};
use stratum_types::{BootId, DiskId, Incarnation, NodeId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use xxhash_rust::xxh3::xxh3_64;

use crate::Target;

const WAIT: Duration = Duration::from_millis(100);
/// Each frame begins with its length and its checksum.
const PREFIX_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
struct Echo(Vec<String>);

impl Message for Echo {
    const NAME: &'static str = "echo";
}

impl Request for Echo {
    type Reply = Vec<String>;
}

/// Whatever a caller says, the node goes on serving others.
pub(super) const PORT: Target = Target {
    name: "peer_port",
    samples: overhear,
    run: |input| {
        let sim = Sim::new(0);
        sim.run(async {
            let (node, friend) = (start(&sim, 1).await, start(&sim, 77).await);
            let _serving = node.serve(|_, Echo(words), responder| responder.reply(&words));
            for input in [input.to_vec(), with_sound_checksums(input)] {
                let mut stream = sim.host().network().connect(&address(1)).await.expect("a port");
                // The node must have the hello alone, as it does from a real caller.
                let (hello, rest) = input.split_at(hello_bytes(&input).min(input.len()));
                for part in [hello, rest] {
                    let _ = stream.write_all(part).await;
                    sim.sleep(WAIT).await;
                }
            }
            let mut answer = None;
            while answer.is_none() {
                answer = friend.call(NodeId(1), &Echo(vec!["well".into()]), WAIT).await.ok();
                sim.sleep(WAIT).await;
            }
            assert_eq!(answer, Some(vec!["well".into()]));
        });
    },
    rounds: 4_000,
};

fn address(node: u32) -> String {
    format!("n{node}:7000")
}

pub(super) async fn start(sim: &Sim, node: u32) -> Peers {
    let identity = Identity {
        cluster: "fuzz".into(),
        node: NodeId(node),
        incarnation: Incarnation { disk: DiskId(0), boot: BootId(0) },
        address: address(node),
    };
    let host = sim.machine(&format!("n{node}")).boot();
    let peers = Peers::start(host, identity, &address(node)).await.expect("a free port");
    peers.set_address(NodeId(1), address(1));
    peers
}

/// What a real node says on each of its connections to n1.
fn overhear() -> Vec<Vec<u8>> {
    let sim = Sim::new(0);
    sim.run(async {
        let (host, caller) = (sim.machine("n1").boot(), start(&sim, 2).await);
        let mut port = host.network().listen(&address(1)).await.expect("a free port");
        caller.send(NodeId(1), &Echo(vec!["hello".into()]));
        let _call = caller.call(NodeId(1), &Echo(vec!["a".into(), "b".into()]), WAIT);
        let mut arrivals = Vec::new();
        while let Ok(Ok((arrival, _))) = host.timeout(WAIT, port.accept()).await {
            arrivals.push(arrival);
        }
        let mut heard = Vec::new();
        for arrival in arrivals {
            let (mut stream, mut said) = (arrival.await.expect("no TLS").0, Vec::new());
            let welcome = [&1u32.to_le_bytes()[..], &(xxh3_64(&[0]) as u32).to_le_bytes(), &[0]];
            stream.write_all(&welcome.concat()).await.expect("it is open");
            while let Ok(Ok(1..)) = host.timeout(WAIT, stream.read_buf(&mut said)).await {}
            assert!(said.len() > hello_bytes(&said) + 1, "the caller did not take the welcome");
            assert_eq!(said, with_sound_checksums(&said), "the format has changed");
            heard.push(said);
        }
        heard
    })
}

/// "stratum", and a range of protocols.
const PREAMBLE_BYTES: usize = 9;

fn length_at(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?) as usize)
}

fn hello_bytes(input: &[u8]) -> usize {
    PREAMBLE_BYTES + PREFIX_BYTES + length_at(input, PREAMBLE_BYTES).unwrap_or(0)
}

/// So that damage gets past the checksums, to the decoders behind them.
fn with_sound_checksums(input: &[u8]) -> Vec<u8> {
    let (mut bytes, mut at) = (input.to_vec(), PREAMBLE_BYTES);
    while let Some(length) = length_at(&bytes, at)
        && let Some(frame) = bytes.get(at + PREFIX_BYTES..at + PREFIX_BYTES + length)
    {
        let checksum = (xxh3_64(frame) as u32).to_le_bytes();
        bytes[at + 4..at + PREFIX_BYTES].copy_from_slice(&checksum);
        // One byte follows the hello.
        at += PREFIX_BYTES + length + usize::from(at == PREAMBLE_BYTES);
    }
    bytes
}
