//! What the documents say of the code is true.

use std::fs;
use std::path::{Path, PathBuf};

/// The README's counts are rounded, and may be this far out before they must be brought up to date.
const DRIFT_MAX: f64 = 0.25;
const WIRE_PARTS: [&str; 4] = ["door", "protocol", "api", "main.rs"];
/// What a database would need in order to reach another replica, the log, or the store's files.
const DISTRIBUTED_WORDS: [&str; 5] =
    ["stratum_net", "stratum_log", "stratum_store", ".peers()", ".log()"];

fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(repository().join(path)).unwrap()
}

/// Rust files that are not for tests, by their paths in the repository.
fn sources(path: PathBuf) -> Vec<PathBuf> {
    let name = path.file_stem().unwrap().to_string_lossy();
    match fs::read_dir(repository().join(&path)) {
        _ if ["tests", "testing", "target", "benches"].contains(&&*name) => Vec::new(),
        Ok(entries) => entries.flat_map(|it| sources(path.join(it.unwrap().file_name()))).collect(),
        Err(_) => Vec::from_iter(path.extension().is_some_and(|it| it == "rs").then_some(path)),
    }
}

/// Of state machine, of wire protocol, and of replication or recovery. Comments, blank lines and
/// tests do not count.
fn count_lines(database: &str) -> [usize; 3] {
    let mut counts = [0; 3];
    for path in sources(database.into()) {
        let is_wire = path.iter().any(|part| WIRE_PARTS.iter().any(|wire| part == *wire));
        let text = read(path);
        let lines = text.lines().map(str::trim).take_while(|line| *line != "mod tests {");
        for line in lines.filter(|line| !line.is_empty() && !line.starts_with("//")) {
            let is_distributed = DISTRIBUTED_WORDS.iter().any(|word| line.contains(word));
            counts[if is_distributed { 2 } else { usize::from(is_wire) }] += 1;
        }
    }
    counts
}

#[test]
fn the_readmes_counts_of_lines_are_about_right() {
    let readme = read("README.md");
    for database in
        ["databases/table", "databases/namespace", "databases/kv", "examples/work-queue"]
    {
        let row = readme.lines().find(|line| line.starts_with("| [") && line.contains(database));
        let figures =
            row.unwrap().split('|').flat_map(|it| it.trim().replace(',', "").parse::<f64>());
        let (claimed, counted) = (Vec::from_iter(figures), count_lines(database));
        println!("{database} has {counted:?}");
        let is_near =
            |at: usize| (claimed[at] - counted[at] as f64).abs() <= claimed[at] * DRIFT_MAX;
        assert!((0..3).all(is_near), "the README should say {counted:?} of {database}");
    }
}

#[test]
fn the_tutorials_database_is_under_two_hundred_lines() {
    let files = sources("examples/work-queue".into()).into_iter().map(read);
    assert!(files.map(|text| text.lines().count()).sum::<usize>() < 200);
}

/// Each block of code begins with a comment that names its file.
#[test]
fn the_tutorials_quote_code_that_is_built_and_tested() {
    let squeezed = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ");
    for tutorial in ["docs/write-a-database.md", "docs/write-a-layer.md"].map(read) {
        for block in tutorial.split("```rust\n// ").skip(1) {
            let (path, code) = block.split_once("```").unwrap().0.split_once('\n').unwrap();
            assert!(
                squeezed(&read(path)).contains(&squeezed(code)),
                "{path} does not have:\n{code}"
            );
        }
        assert_eq!(tutorial.matches("```rust").count(), tutorial.matches("```rust\n// ").count());
    }
}
