//! What a stack may be made of, and what a layer from outside can do in one.

mod governing;
mod order;
mod rewriting;

use stratum_layers::batching::Batching;
use stratum_layers::checksum::Checksum;
use stratum_layers::fencing::Fencing;
use stratum_layers::lease::Lease;
use stratum_layers::liveness::Liveness;
use stratum_layers::observe::Observe;
use stratum_layers::quota::{DiskPressure, Quota};
use stratum_layers::sessions::Sessions;
use stratum_layers::split::Split;
use stratum_layers::time::Time;
use stratum_services::reclaim::Reclaim;
use stratum_stack::{Parts, Stack};

/// In the standard order, bottom up.
const LAYERS: [&str; 11] = [
    "observe",
    "lease",
    "checksum",
    "disk_pressure",
    "time",
    "split",
    "liveness",
    "batching",
    "sessions",
    "quota",
    "fencing",
];

fn stack_of(parts: impl Into<Option<Parts>>, layers: &[&str]) -> Stack {
    layers.iter().fold(Stack::over(parts), |stack, &name| match name {
        "observe" => stack.layer(Observe::new),
        "lease" => stack.layer(Lease::with(Default::default())),
        "checksum" => stack.layer(Checksum::new),
        "disk_pressure" => stack.layer(DiskPressure::new),
        "time" => stack.layer(Time::new),
        "split" => stack.layer(Split::new),
        "liveness" => stack.layer(Liveness::new),
        "batching" => stack.layer(Batching::new),
        "sessions" => stack.layer(Sessions::new),
        "quota" => stack.layer(Quota::new),
        "fencing" => stack.layer(Fencing::new),
        _ => unreachable!("there is no layer {name}"),
    })
}

fn standard(parts: impl Into<Option<Parts>>) -> Stack {
    stack_of(parts, &LAYERS).service(Reclaim::new)
}
