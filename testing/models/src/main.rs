//! Checks one model with the bounds given, and prints what it finds.

use std::process::ExitCode;

use clap::Parser;
use stratum_models::{check, growth, lease, log, meta_store, old_members, tokens};

/// Searches a protocol model for a run that breaks a promise.
#[derive(Parser)]
enum Command {
    /// The MetaStore's restart rule.
    MetaStore {
        #[command(flatten)]
        bounds: meta_store::Bounds,
        #[arg(long)]
        weaken: Option<meta_store::Weakening>,
    },
    /// The same, for a MetaStore that grows from one member.
    Growth {
        #[command(flatten)]
        bounds: growth::Bounds,
        #[arg(long)]
        weaken: Option<growth::Weakening>,
    },
    /// The same, for members that the store has gone on without.
    OldMembers {
        #[command(flatten)]
        bounds: old_members::Bounds,
        #[arg(long)]
        weaken: Option<old_members::Weakening>,
    },
    /// The tokens that confirm a MetaStore member's proof.
    Tokens {
        #[command(flatten)]
        bounds: tokens::Bounds,
        #[arg(long)]
        weaken: Option<tokens::Weakening>,
    },
    /// Appends, recovery and the read barrier.
    Log {
        #[command(flatten)]
        bounds: log::Bounds,
        #[arg(long)]
        weaken: Option<log::Weakening>,
    },
    /// Reads at the leaseholder.
    Lease {
        #[command(flatten)]
        bounds: lease::Bounds,
        #[arg(long)]
        weaken: Option<lease::Weakening>,
    },
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::MetaStore { bounds, weaken } => {
            check(meta_store::MetaStore { bounds, weakening: weaken })
        }
        Command::Growth { bounds, weaken } => check(growth::Growth { bounds, weakening: weaken }),
        Command::OldMembers { bounds, weaken } => {
            check(old_members::OldMembers { bounds, weakening: weaken })
        }
        Command::Tokens { bounds, weaken } => check(tokens::Tokens { bounds, weakening: weaken }),
        Command::Log { bounds, weaken } => check(log::Log { bounds, weakening: weaken }),
        Command::Lease { bounds, weaken } => check(lease::Lease { bounds, weakening: weaken }),
    };
    println!("{outcome}");
    if outcome.counterexample.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
