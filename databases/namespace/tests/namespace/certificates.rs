//! A certificate's subject as an identity.

use std::io;
use std::time::Duration;

use async_trait::async_trait;
use stratum_access::{Entrance, Gate};
use stratum_host::sim::Sim;
use stratum_host::{Handshake, Listener};
use stratum_namespace::model::acl::{Grant, permission};
use stratum_namespace::protocol::opcode::CREATE;
use stratum_namespace::{Namespace, frontend};
use stratum_serving::testing::serve_alone;
use stratum_stack::testing::TestShard;
use stratum_types::{ClientName, Principal};

use crate::support::calls::*;
use crate::support::client::{Client, Session, TIMEOUT};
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
fn a_subject_counts_as_the_creator_of_a_node() {
    let sim = Sim::new(0);
    sim.run(async {
        let shard = TestShard::start(&sim, NODES, stack).await;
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
        client.ok(call(CREATE, ("/own", "", vec![creator], PERSISTENT))).await;
    });
}
