//! The same code on real sockets.

use stratum_host::real::{self, unused_address};
use stratum_net::Health;
use stratum_types::NodeId;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;

use crate::node::{N1, N2, Node, Parcel, ms};

/// A node on threads of its own. Dropping it closes its sockets, as the end of a process would.
struct Process {
    node: Node,
    runtime: Runtime,
    _data: TempDir,
}

impl Process {
    fn start(id: NodeId, address: &str) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().unwrap();
        let data = tempfile::tempdir().unwrap();
        let node = runtime.block_on(async {
            Node::start(real::host(data.path(), None).unwrap(), "ours", id, address).await
        });
        Self { node, runtime, _data: data }
    }

    fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(self.node.peers.host().timeout(ms(60_000), work)).unwrap()
    }
}

#[test]
fn nodes_talk_in_order_and_notice_a_restart() {
    let n1 = Process::start(N1, &unused_address());
    let address = unused_address();
    n1.node.peers.set_address(N2, address.clone());
    for _incarnation in 0..2 {
        let n2 = Process::start(N2, &address);
        n1.wait(async {
            n1.node.until(N2, Health::Up).await;
            while n1.node.echo(N2).await.is_err() {}
            // On a starved machine a connection may be given up, and parcels with it.
            for number in 0.. {
                n1.node.peers.send(N2, &Parcel::new(number, number as usize * 997 % 100_000));
                tokio::task::yield_now().await;
                if n2.node.parcels.lock().len() >= 1000 {
                    break;
                }
            }
        });
        assert!(n2.node.parcels.lock().is_sorted_by(|earlier, later| earlier < later));
        assert_eq!(n1.node.peers.incarnation(N2), Some(n2.node.peers.identity().incarnation));
        drop(n2);
        n1.wait(n1.node.until(N2, Health::Gone));
    }
}

#[test]
fn a_web_client_is_told_that_it_has_the_wrong_port() {
    let address = unused_address();
    let n1 = Process::start(N1, &address);
    let mut answer = Vec::new();
    n1.wait(async {
        let mut stream = TcpStream::connect(&address).await.unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let _reset = stream.read_to_end(&mut answer).await;
    });
    assert!(String::from_utf8_lossy(&answer).contains("port for peers"));
}
