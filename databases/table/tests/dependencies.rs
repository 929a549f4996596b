//! The rule for every database: it knows of no log, loglet, MetaStore, cluster or RocksDB, and
//! leaves to the serving path all that lies between its socket and the log.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

/// The only crates of ours that a database may reach, besides those in its own folder. A list of
/// what is allowed also catches crates that have not been written yet.
const ALLOWED: &[&str] = &[
    "stratum-frontend",
    "stratum-import",
    "stratum-serving",
    "stratum-stack",
    "stratum-layers",
    "stratum-store",
    "stratum-net",
    "stratum-host",
    "stratum-access",
    "stratum-tls",
    "stratum-cluster-name",
    "stratum-types",
];
const FORBIDDEN_WORDS: [&str; 2] = ["rocksdb", "raft"];
/// What a database's own code would have to name, in order to do the platform's work.
const FORBIDDEN_NAMES: [(&str, &[&str]); 5] = [
    ("dials a peer", &["stratum_net", "Peers", "peers", "network", "Link", "Dial", "TcpStream"]),
    ("follows a split", &["Moved", "shard_of", "range_of", "has_child"]),
    ("reads or refreshes the map", &["Directory", "Hosts", "refresh"]),
    ("keeps a budget", &["Budget", "MemoryLimits", "FairQueue", "Semaphore", "Turns"]),
    ("finishes another node's work", &["Notes", "notes", "is_unsettled", "annotate"]),
];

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

/// Each file in `folder` that does what it should not, and what that is. Tests and their helpers
/// may do anything.
fn trespasses(folder: &Path) -> Vec<String> {
    let Ok(entries) = folder.read_dir() else {
        let text = std::fs::read_to_string(folder).unwrap();
        let lines = text.lines().map(str::trim).take_while(|line| *line != "mod tests {");
        let code =
            lines.filter(|line| !line.starts_with("//")).flat_map(|it| it.split('"').step_by(2));
        let words = code.flat_map(|it| it.split(|it: char| !it.is_alphanumeric() && it != '_'));
        let words = BTreeSet::from_iter(words);
        let found = FORBIDDEN_NAMES.iter().filter_map(|(deed, names)| {
            let name = names.iter().find(|name| words.contains(**name))?;
            Some(format!("{} {deed}: it names `{name}`", folder.display()))
        });
        return found.collect();
    };
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.file_stem().unwrap() != "testing")
        .flat_map(|it| trespasses(&it))
        .collect()
}

#[test]
fn no_database_does_the_work_of_the_serving_path() {
    for entry in repository().join("databases").read_dir().unwrap() {
        assert_eq!(trespasses(&entry.unwrap().path().join("src")), Vec::<String>::new());
    }
    let platform = trespasses(&repository().join("cluster/serving/src")).concat();
    assert!(FORBIDDEN_NAMES.iter().all(|(deed, _)| platform.contains(deed)), "the check is blind");
}
