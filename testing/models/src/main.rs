//! Checks one model with the bounds given, and prints what it finds.

use std::process::ExitCode;

use clap::Parser;
use stratum_models::{
    archive, check, etcd_gateway, gateway, gateway_stream, global_index, growth, histories, lease,
    lifetimes, lives, log, losses, points, read_rounds, transactions,
};

/// Searches a protocol model for a run that breaks a promise.
#[derive(Parser)]
enum Command {
    /// The MetaStore across restarts.
    Lives {
        #[command(flatten)]
        bounds: lives::Bounds,
        #[arg(long)]
        weaken: Option<lives::Weakening>,
    },
    /// The same, for a MetaStore that grows from one member.
    Growth {
        #[command(flatten)]
        bounds: growth::Bounds,
        #[arg(long)]
        weaken: Option<growth::Weakening>,
    },
    /// Which of its disks count as lost.
    Losses {
        #[command(flatten)]
        bounds: losses::Bounds,
        #[arg(long)]
        weaken: Option<losses::Weakening>,
    },
    /// Recoveries of the MetaStore.
    Histories {
        #[command(flatten)]
        bounds: histories::Bounds,
        #[arg(long)]
        weaken: Option<histories::Weakening>,
    },
    /// Appends, recovery and the read barrier.
    Log {
        #[command(flatten)]
        bounds: log::Bounds,
        #[arg(long)]
        weaken: Option<log::Weakening>,
    },
    /// A node's read rounds, with lost and late messages.
    ReadRounds {
        #[command(flatten)]
        bounds: read_rounds::Bounds,
        #[arg(long)]
        weaken: Option<read_rounds::Weakening>,
    },
    /// Taking a restore point.
    Points {
        #[command(flatten)]
        bounds: points::Bounds,
        #[arg(long)]
        weaken: Option<points::Weakening>,
    },
    /// Restore points in the archive: labels, a split, a drop, and pruning.
    Archive {
        #[command(flatten)]
        bounds: archive::Bounds,
        #[arg(long)]
        weaken: Option<archive::Weakening>,
    },
    /// Transactions across shards.
    Transactions {
        #[command(flatten)]
        bounds: transactions::Bounds,
        #[arg(long)]
        weaken: Option<transactions::Weakening>,
    },
    /// A unique global index.
    GlobalIndex {
        #[command(flatten)]
        bounds: global_index::Bounds,
        #[arg(long)]
        weaken: Option<global_index::Weakening>,
    },
    /// An etcd gateway's change of replica.
    EtcdGateway {
        #[command(flatten)]
        bounds: etcd_gateway::Bounds,
        #[arg(long)]
        weaken: Option<etcd_gateway::Weakening>,
    },
    /// A ZooKeeper gateway's change of replica.
    Gateway {
        #[command(flatten)]
        bounds: gateway::Bounds,
        #[arg(long)]
        weaken: Option<gateway::Weakening>,
    },
    /// A gateway's beats, renewals and parting.
    GatewayStream {
        #[command(flatten)]
        bounds: gateway_stream::Bounds,
        #[arg(long)]
        weaken: Option<gateway_stream::Weakening>,
    },
    /// Reads at the leaseholder.
    Lease {
        #[command(flatten)]
        bounds: lease::Bounds,
        #[arg(long)]
        weaken: Option<lease::Weakening>,
    },
    /// Times to live, and a log whose time is ahead of the wall clocks.
    Lifetimes {
        #[command(flatten)]
        bounds: lifetimes::Bounds,
        #[arg(long)]
        weaken: Option<lifetimes::Weakening>,
    },
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Lives { bounds, weaken } => check(lives::Lives { bounds, weakening: weaken }),
        Command::Growth { bounds, weaken } => check(growth::Growth { bounds, weakening: weaken }),
        Command::Losses { bounds, weaken } => check(losses::Losses { bounds, weakening: weaken }),
        Command::Histories { bounds, weaken } => {
            check(histories::Histories { bounds, weakening: weaken })
        }
        Command::Points { bounds, weaken } => check(points::Points { bounds, weakening: weaken }),
        Command::Archive { bounds, weaken } => {
            check(archive::Archive { bounds, weakening: weaken })
        }
        Command::Transactions { bounds, weaken } => {
            check(transactions::Transactions { bounds, weakening: weaken })
        }
        Command::GlobalIndex { bounds, weaken } => {
            check(global_index::GlobalIndex { bounds, weakening: weaken })
        }
        Command::Log { bounds, weaken } => check(log::Log { bounds, weakening: weaken }),
        Command::EtcdGateway { bounds, weaken } => {
            check(etcd_gateway::EtcdGateway { bounds, weakening: weaken })
        }
        Command::Gateway { bounds, weaken } => {
            check(gateway::Gateway { bounds, weakening: weaken })
        }
        Command::GatewayStream { bounds, weaken } => {
            check(gateway_stream::GatewayStream { bounds, weakening: weaken })
        }
        Command::ReadRounds { bounds, weaken } => {
            check(read_rounds::ReadRounds { bounds, weakening: weaken })
        }
        Command::Lease { bounds, weaken } => check(lease::Lease { bounds, weakening: weaken }),
        Command::Lifetimes { bounds, weaken } => {
            check(lifetimes::Lifetimes { bounds, weakening: weaken })
        }
    };
    println!("{outcome}");
    if outcome.counterexample.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
