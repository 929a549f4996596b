//! Models of the protocol rules that are our own reasoning, checked state by state.
//!
//! Each model has `Bounds`, which keep it finite, and a list of `Weakening`s, one for each rule.
//! The tests show that no promise breaks as designed, and that one breaks under each weakening.
//! To print a counterexample, or to search wider than the tests do:
//!
//! ```text
//! cargo run --release -p stratum-models -- lives --writes 1 --weaken keeps-id
//! cargo run --release -p stratum-models -- log --entries 2 --recoverers 2
//! ```
//!
//! Only [`read_rounds`] has a network. Elsewhere a request may be handled at any time after it could
//! have been sent, or never. A reply is credited to its receiver at once, and the receiver may act on
//! it however late, which is the same as the reply being in flight for that long.

pub mod archive;
mod check;
pub mod etcd_gateway;
pub mod gateway;
pub mod gateway_stream;
pub mod global_index;
pub mod growth;
pub mod histories;
pub mod lease;
pub mod lifetimes;
pub mod lives;
pub mod log;
pub mod losses;
pub mod points;
mod quorum;
pub mod read_rounds;
mod set;
pub mod transactions;

pub use check::{Counterexample, Outcome, check, check_for};

/// Guards a step: `require(condition)?` means that the step cannot be taken otherwise.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Guards a step that may be taken only so many times in a run.
fn spend(budget: &mut u8) -> Option<()> {
    *budget = budget.checked_sub(1)?;
    Some(())
}
