//! Bare logs in a backup. Such a log has no store to take snapshots of, and its entries have no times. So
//! its leader ships the entries (`shipper`), and after each round says which of them stand for the moments
//! since the last (`catalog`). A `restore` appends those at the positions that they had.

mod catalog;
mod restore;
mod shipper;

pub(super) use self::catalog::{LogCatalog, LogRecipe};
