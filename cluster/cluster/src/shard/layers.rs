//! The stack that every shard runs, below its databases.

use stratum_layers::batching::Batching;
use stratum_layers::checksum::{self, Checksum};
use stratum_layers::fencing::Fencing;
use stratum_layers::jobs::Jobs;
use stratum_layers::lease::{self, Lease};
use stratum_layers::liveness::Liveness;
use stratum_layers::observe::Observe;
use stratum_layers::points::Points;
use stratum_layers::quota::{DiskPressure, Quota};
use stratum_layers::sessions::{self, Sessions};
use stratum_layers::split::Split;
use stratum_layers::time::Time;
use stratum_layers::transactions::Transactions;
use stratum_services::backup::Backup;
use stratum_services::reclaim::Reclaim;
use stratum_services::snapshot::{self, Snapshot};
use stratum_services::trim::{self, Trim};
use stratum_stack::{Parts, Stack};

#[derive(Clone, Copy, Debug, Default)]
pub struct LayerSettings {
    pub snapshot: snapshot::Settings,
    pub trim: trim::Settings,
    pub lease: lease::Settings,
    pub checksum: checksum::Settings,
    /// Whether clients are known by the names in their certificates.
    pub has_tls: bool,
}

/// Bottom up. Whatever is below batching is paid for once an entry, and not once a command. Each
/// layer's `RULES` say why it must be where it is.
pub fn standard_layers(parts: impl Into<Option<Parts>>, settings: LayerSettings) -> Stack {
    let sessions = sessions::Settings { is_for_one_sender: settings.has_tls, ..Default::default() };
    Stack::over(parts)
        .layer(Points::new) // these two are lowest, so that they see every entry
        .layer(Observe::new)
        .layer(Lease::with(settings.lease))
        .layer(Checksum::with(settings.checksum))
        .layer(DiskPressure::new)
        .layer(Time::new)
        .layer(Jobs::new)
        .layer(Split::new)
        .layer(Liveness::new)
        .layer(Batching::new)
        .layer(Sessions::with(sessions))
        .layer(Quota::new)
        .layer(Fencing::new)
        .layer(Transactions::new)
        .service(Snapshot::with(settings.snapshot))
        .service(Trim::with(settings.trim))
        .service(Backup::new)
        .service(Reclaim::new)
}
