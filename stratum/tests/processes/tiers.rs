//! The folders show the tiers, and imports point down.

use std::process::Command;

use serde_json::Value;

use crate::documents::repository;

/// Bottom up. A crate may use its own tier and those before it.
const TIERS: [&str; 9] =
    ["base", "log", "replica", "cluster", "databases", "clients", "stratum", "examples", "testing"];

fn tier(path: &Value) -> Option<usize> {
    let root = repository().canonicalize().unwrap();
    let within = std::path::Path::new(path.as_str()?).strip_prefix(root).ok()?;
    Some(TIERS.iter().position(|tier| within.starts_with(tier)).expect("a crate is in a tier"))
}

#[test]
fn no_crate_is_built_on_one_of_a_higher_tier() {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["metadata", "--offline", "--no-deps", "--format-version=1"]);
    let metadata: Value = serde_json::from_str(&crate::printed_by(cargo)).unwrap();
    for package in metadata["packages"].as_array().unwrap() {
        let own = tier(&package["manifest_path"]).unwrap();
        for used in package["dependencies"].as_array().unwrap() {
            let is_allowed = used["kind"] == "dev" || tier(&used["path"]) <= Some(own);
            assert!(is_allowed, "{} uses {}", package["name"], used["name"]);
        }
    }
}
