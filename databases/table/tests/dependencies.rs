//! The rule for every database: it knows of no log, loglet, MetaStore, cluster or RocksDB.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

/// The only crates of ours that a database may reach, besides those in its own folder. A list of
/// what is allowed also catches crates that have not been written yet.
const ALLOWED: &[&str] = &[
    "stratum-frontend",
    "stratum-serving",
    "stratum-stack",
    "stratum-layers",
    "stratum-store",
    "stratum-net",
    "stratum-host",
    "stratum-access",
    "stratum-tls",
    "stratum-types",
];
const FORBIDDEN_WORDS: [&str; 2] = ["rocksdb", "raft"];

/// What the crate in `folder` builds on, directly or not, and should not.
fn forbidden_dependencies(folder: &Path) -> BTreeSet<String> {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--all-features", "--edges=normal,build", "--prefix=none"])
        .current_dir(folder)
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let own_folder = folder.canonicalize().unwrap().display().to_string();
    let is_own =
        |line: &str| [")", "/"].iter().any(|end| line.contains(&format!("({own_folder}{end}")));
    let is_forbidden = |name: &&str| match name.starts_with("stratum") {
        true => !ALLOWED.contains(name),
        false => FORBIDDEN_WORDS.iter().any(|word| name.contains(word)),
    };
    let lines = String::from_utf8(tree.stdout).unwrap();
    let names =
        lines.lines().filter(|line| !is_own(line)).filter_map(|line| line.split(' ').next());
    names.filter(is_forbidden).map(String::from).collect()
}

fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

#[test]
fn no_database_depends_on_what_is_under_the_stack() {
    let entries = repository().join("databases").read_dir().unwrap();
    for folder in entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_dir()) {
        assert_eq!(forbidden_dependencies(&folder), BTreeSet::new(), "in {}", folder.display());
    }
}

#[test]
fn the_check_notices_crates_that_do() {
    assert!(forbidden_dependencies(&repository().join("log/loglets")).contains("stratum-log"));
    assert!(forbidden_dependencies(&repository().join("replica/store")).contains("librocksdb-sys"));
}
