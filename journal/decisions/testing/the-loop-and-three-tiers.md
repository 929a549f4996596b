# The loop, three tiers of checks, and upgrades in CI

*2027-01-09.* Code: `Makefile`, `scripts/{test,build-release,long-suite,record-log}`, `testing/defects/run`, `stratum/node/tests/replay.rs`.

## The problem
A one-line edit of the table's crate took 637 s to reach the program on one core. CI took 29 minutes on 32 cores, and tested no upgrade between
real programs: it set no `OLD`, and thirteen scripts passed as "not run".

All figures below are from 4 or 8 cores of a machine with a load average of 100 to 250, and from one run each. No whole run of CI was timed for this entry.

## The loop

| edit, by `make program` on four cores | seconds | of CPU |
| --- | --- | --- |
| a constant in the table's crate | 10 | 13 |
| a message in the stack, below ten crates | 41 | 76 |
| a line of an `async fn` in the cluster's crate, two edits | 57 and 80 | 130 and 173 |
| a merge that changes the `Database` trait, on eight cores | 340 | 1,260 |

The aim was 30 s. The last two ran beside other clusters on the same cores, but by their CPU the cluster's crate would miss it on an idle machine too.
We guess that its futures are compiled again in each crate that awaits them. Switching thin LTO off for this workspace's crates is untried.

- **Incremental builds** are only for `make program`, `make check` and `make golden`. They were in the profile at first, but then a plain `cargo build --release` gives an incremental program to whoever measures it.
- **The split of the program's crate** was not timed by itself.
- **`--test wire`** on a build of the program switches on the features of the tests' dependencies. Without it every crate is compiled twice.
- **`make check` leaves out the simulator.** Its library takes five minutes to compile after a merge, and as long again for its unit tests.

## Side by side
- **Not cargo-nextest.** It would have to be compiled, or taken from a stranger's package. And the tests of whole programs share a Python environment and Go builds, so they cannot each have a process. `scripts/test` is a hundred lines.
- **Simulations, clippy and the old release get only idle CPU**, beside the tests that read a real clock. Those tests, the audit and the scripts still take turns, since one flaky failure costs more than minutes.
- **A near miss.** The test of a large cluster sizes itself by the idle cores. Beside the simulations it would have passed with 70 nodes in place of 1,000. It runs first, and alone.
- **Scripts mostly sleep.** Every sixth of the mended ones, 43 in all, took 18 s and a third of a core each, and all passed five at a time on eight crowded cores. One for every three cores always runs, as before. Up to twice as many do while the machine is under 40% busy. A fixed higher number would have had more floods meet.

## The last release as `OLD`
A second checkout of one workspace gets the same hashes from cargo, so in a shared `target` the old and the new crates would overwrite each other.
A folder of its own would compile RocksDB again. But a wrapper of rustc changes the hashes of the workspace's crates alone, and cargo's build folder can differ
from the one for its final programs. The build then takes 22 minutes of CPU, and no dependency is compiled again.

Three faults were planted, and each failed its script:

| fault | how it showed |
| --- | --- |
| a row counts as large from another size, in format 7 too | `upgrade`: a replica must rebuild |
| the format rises with the first upgraded node | `upgrade`: the old replicas stop |
| the hold is ignored | `held_upgrade`: the first node that goes back does not serve |

## The log that must replay
It is a backup, since that has entries and whole snapshots in a form that every release reads. A digest alone would not say which row differs.
To see what it covers, each of the 33 features of formats 2 to 7 was switched off in turn. The first log caught 24, and two more recordings brought that to 28. The rest:

| feature | why the log misses it | what guards it, by reading |
| --- | --- | --- |
| `RowChecksums` | It changes the store's bytes, and no row. | `old_and_new_rows_read_the_same_after_a_restart_a_fork_and_a_snapshot` |
| `SessionsKeepDigests` | It changes how a command is wrapped. The log has such commands. | `another_write_under_a_used_id_is_refused_and_the_first_keeps_its_answer` |
| `SessionsAreBounded` | It takes 180,000 kept answers on full disks. | `answers_that_are_never_settled_do_not_use_up_the_reserve` |
| `ImportFillsLeaps` | It takes a restore before the import. | the script `import_after_restore_drops_sessions` |
| `SweepWaitsForDeletion` | A compaction never overtook the deletion, even of 40,000 keys. | the script `etcd_compaction_after_deletion_ends_prompt_watchers` |

Formats 1 to 6 have no such log, so the branches that only their entries take are checked by the golden folders and by tests of single rules. `scripts/record-log` could make one with each release's program.
