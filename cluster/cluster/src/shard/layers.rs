//! The stack that every shard runs, below its databases.

use stratum_layers::backup::Backup;
use stratum_layers::batching::Batching;
use stratum_layers::checksum::Checksum;
use stratum_layers::fencing::Fencing;
use stratum_layers::lease::{self, Lease};
use stratum_layers::liveness::Liveness;
use stratum_layers::observe::Observe;
use stratum_layers::quota::{DiskPressure, Quota};
use stratum_layers::reclaim::Reclaim;
use stratum_layers::sessions::Sessions;
use stratum_layers::snapshot::{self, Snapshot};
use stratum_layers::split::Split;
use stratum_layers::time::Time;
use stratum_layers::trim::{self, Trim};
use stratum_stack::{Parts, Stack};

#[derive(Clone, Copy, Debug, Default)]
pub struct LayerSettings {
    pub snapshot: snapshot::Settings,
    pub trim: trim::Settings,
    pub lease: lease::Settings,
}

/// Bottom up. Whatever is below batching is paid for once an entry, and not once a command.
pub fn standard_layers(parts: Parts, settings: LayerSettings) -> Stack {
    Stack::over(parts)
        .layer(Observe::new) // lowest, so that it sees every entry
        .layer(Snapshot::with(settings.snapshot))
        .layer(Trim::with(settings.trim))
        .layer(Backup::new)
        .layer(Lease::with(settings.lease))
        .layer(Checksum::new) // below every layer whose writes it should cover
        .layer(DiskPressure::new) // below time, so that timers know of it
        .layer(Time::new) // below those that ask what time it is
        .layer(Split::new)
        .layer(Reclaim::new)
        .layer(Liveness::new)
        .layer(Batching::new)
        .layer(Sessions::new) // above batching, since a retry is of one command
        .layer(Quota::new) // above sessions, so that a retry is answered on a full disk too
        .layer(Fencing::new) // above sessions, so that a retry gets its first answer
}
