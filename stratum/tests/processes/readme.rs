//! The README's commands do what it says.

use crate::{printed, start};

#[test]
fn every_stratum_command_in_the_readme_runs() {
    let cluster = start(5, &[]);
    let commands =
        include_str!("../../../README.md").lines().filter_map(|line| line.strip_prefix("stratum "));
    let run = |command: &str| printed(&cluster, &command.split(' ').collect::<Vec<_>>());
    let output: String = commands.map(run).collect();
    for expected in ["owner=ada", "blue", "mine", "table namespace kv; tables hosts"] {
        assert!(output.contains(expected), "{expected:?} is not in:\n{output}");
    }
}
