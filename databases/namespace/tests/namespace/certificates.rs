//! A certificate's subject as an identity, during an upgrade.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_access::{Entrance, Gate};
use stratum_host::sim::Sim;
use stratum_host::{Handshake, Listener};
use stratum_namespace::model::Code;
use stratum_namespace::model::acl::{Grant, permission};
use stratum_namespace::protocol::opcode::CREATE;
use stratum_namespace::{Namespace, frontend};
use stratum_serving::testing::serve_alone;
use stratum_stack::Format;
use stratum_stack::testing::TestShard;
use stratum_types::{ClientName, Principal};

use crate::support::calls::*;
use crate::support::client::{Client, Session, TIMEOUT, refused};
use crate::support::cluster::{NODES, address, stack};

/// Every caller has root's certificate.
struct Certifying(Box<dyn Listener>);

#[async_trait]
impl Listener for Certifying {
    async fn accept(&mut self) -> io::Result<(Handshake, String)> {
        let (plain, from) = self.0.accept().await?;
        let mut name = ClientName::from(Principal::ROOT);
        name.subject = Some("CN=root".into());
        Ok((Box::pin(async { Ok((plain.await?.0, Principal::Client(name))) }), from))
    }
}

#[test]
fn a_subject_counts_on_an_open_connection_as_soon_as_every_replica_can_read_it() {
    [Format::Third, Format::NEWEST].into_iter().for_each(check_subject_counts_from);
}

fn check_subject_counts_from(raised_to: Format) {
    let sim = Sim::new(0);
    sim.run(async {
        let newest_format = Arc::new(Mutex::new(Format::Second));
        let build = newest_format.clone();
        let stack = move |parts| stack(parts).newest_format(*build.lock());
        let mut shard = TestShard::start(&sim, NODES, stack).await;
        shard.log.set_cluster_format(Format::Second);
        *newest_format.lock() = Format::NEWEST;
        shard.restart(1).await;

        let handle = shard.database::<Namespace>(1);
        let host = handle.host().clone();
        let listener = Box::new(Certifying(host.network().listen(&address(1)).await.unwrap()));
        let entrance = Entrance::new(host.clone(), listener, Gate::default());
        let served = serve_alone(&host, shard.peers(1), handle.clone());
        let _frontend = host.spawn(frontend::serve(served, handle, entrance, Default::default()));
        sim.sleep(Duration::from_secs(3)).await;
        let mut client =
            Client::connect(&sim.host(), &address(1), Session::new(TIMEOUT)).await.unwrap();

        let creator = Grant { permissions: permission::ALL, scheme: "auth".into(), id: "".into() };
        let create_own = || call(CREATE, ("/own", "", vec![creator.clone()], PERSISTENT));
        assert_eq!(client.ask(create_own()).await, refused(Code::InvalidAcl));
        for node in 2..=NODES {
            shard.restart(node).await;
            sim.sleep(Duration::from_secs(5)).await;
            client.ok(exists("/")).await;
            assert_eq!(client.ask(create_own()).await, refused(Code::InvalidAcl));
        }
        shard.log.set_cluster_format(raised_to);
        client.ok(create_own()).await;
    });
}
