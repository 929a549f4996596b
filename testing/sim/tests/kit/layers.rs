//! Outside layers, at the bottom of the stack, in the middle and at the top. Every database's test
//! has them.

#[path = "../../../../examples/outside-layers/src/compression.rs"]
mod compression;
#[path = "../../../../examples/outside-layers/src/tenant_quota.rs"]
mod tenant_quota;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use stratum_layers::batching::Batching;
use stratum_layers::observe::Observe;
use stratum_sim::kit::{CLIENTS, Kit, Sim};
use stratum_stack::testing::{Add, Counters};
use stratum_stack::{Applied, Entry, FailureKind, Layer, LayerTxn, Proposal, Stack};

use self::compression::Compression;
use self::tenant_quota::TenantQuota;

pub fn add(stack: Stack) -> Stack {
    stack
        .layer_above(Observe::NAME, |_| Inverted)
        .layer_below(Batching::NAME, |_| Compression)
        .layer(|_| TenantQuota([(CLIENTS[0].into(), 1000)].into()))
}

/// Rewrites every entry, where compression leaves small ones alone.
struct Inverted;

fn invert(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| !byte).collect()
}

impl Layer for Inverted {
    const NAME: &'static str = "inverted";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        proposals.iter_mut().for_each(|it| it.rewrite::<Self>(&(), &invert(it.bytes())));
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        rest.restored_to(&invert(rest.bytes())).apply(txn)
    }
}

/// A quota that keeps its count in memory, and so loses it in a restart.
#[derive(Default)]
struct Forgetful(AtomicU64);

impl Layer for Forgetful {
    const NAME: &'static str = "forgetful";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        proposals.iter_mut().for_each(|proposal| proposal.wrap::<Self>(&()));
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        match self.0.fetch_add(1, Relaxed) % 5 {
            0 => rest.reject(txn, FailureKind::OverQuota.because("one in five is refused")),
            _ => rest.apply(txn),
        }
    }
}

fn counters() -> Kit<Counters> {
    Kit::new(|| Counters, |sim: &Sim, _| Add { counter: sim.below(3), amount: 1 })
}

#[test]
fn the_quota_does_reject_some_commands() {
    let report = counters().with_layers(add).run(0..4);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    assert!(report.marks.contains_key("kit.rejected_by_layer"));
}

#[test]
fn a_layer_that_keeps_its_state_in_memory_is_caught() {
    let failures =
        counters().with_layers(|stack| stack.layer(|_| Forgetful::default())).run(0..4).failures;
    assert!(failures.len() >= 3, "{failures:#?}");
    assert!(failures.values().all(|why| why.contains("the layers passed on")), "{failures:#?}");
}
