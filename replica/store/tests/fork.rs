//! What a loss of power leaves of a fork that was made without waiting for the disk.

use stratum_host::Host;
use stratum_host::sim::Sim;
use stratum_store::{Buffered, MemoryStore, Store};

fn open(host: &Host, name: &str) -> Buffered {
    Buffered::new(host.clone(), MemoryStore::open(host.disk(), name).unwrap(), 1 << 20)
}

fn put(store: &dyn Store, value: &'static str) {
    store.write(&mut [(&b"key"[..], Some(value.as_bytes()))].into_iter()).unwrap();
}

#[test]
fn an_origin_is_never_durable_past_a_fork_before_its_child_is() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let machine = sim.machine("n1");
        let host = machine.boot();
        let (origin, child) = (open(&host, "origin"), open(&host, "child"));
        put(&origin, "before");
        // Nothing is awaited, so the work in the background gets no turn.
        child.fork_from(&origin, &mut std::iter::empty()).unwrap();
        put(&origin, "after");
        origin.flush().unwrap();

        machine.lose_power();
        let host = machine.boot();
        let kept =
            ["origin", "child"].map(|name| open(&host, name).snapshot().get(b"key").unwrap());
        assert_eq!(kept, [Some("after".into()), Some("before".into())]);
    });
}
