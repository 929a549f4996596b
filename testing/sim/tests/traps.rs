//! The planted bugs of `traps/` are patches, so they must keep up with the code.

use std::fs;
use std::path::Path;
use std::process::Command;

#[test]
fn every_trap_can_still_be_planted() {
    let sim = Path::new(env!("CARGO_MANIFEST_DIR"));
    let files = fs::read_dir(sim.join("traps")).unwrap().map(|file| file.unwrap().path());
    let patches: Vec<_> = files.filter(|file| file.extension() == Some("patch".as_ref())).collect();
    assert!(!patches.is_empty());
    let applies = |patch: &Path| {
        let mut git = Command::new("git");
        git.args(["apply", "--check", "--unidiff-zero"]).arg(patch).current_dir(sim.join("../.."));
        // Lines that replace none would go in by their number, whatever has moved there.
        let text = fs::read_to_string(patch).unwrap();
        let is_anchored =
            text.lines().all(|line| !(line.starts_with("@@") && line.contains(",0 +")));
        is_anchored && git.status().expect("git is installed").success()
    };
    let stale: Vec<_> = patches.iter().filter(|patch| !applies(patch)).collect();
    assert!(
        stale.is_empty(),
        "put the new lines into {stale:#?}, then run testing/sim/traps/plant on them"
    );
}
