# Rules have names, and code counts on format 7

*2027-01-10.* Code: `replica/stack/src/feature.rs`. It follows [running beside one release](running-beside-one-release.md).

## The problem
About a hundred places compared a format with a number, as in `>= Format::Fourth`. None said why. They were of two kinds, which looked alike:
branches of `apply`, which old entries need for ever, and gates that only spared a running peer with an older build.

## The options
| option | verdict |
| --- | --- |
| Keep the comparisons, with a comment at each | A rule that spans five files would have five comments, and a wrong number merges cleanly. |
| A constant for each rule, such as `const LEASE_ENDS_AT_ONCE: Format` | It names the rule, but nothing could list the rules, or switch one off to see whether a test notices. |
| **One table of features, and `txn.has(..)`** | Chosen. 32 features cover formats 2 to 7 in `apply`, and one more the salts. Switching each off in turn then showed which the replay of an old log guards: 28 of 33. |
| Bundle 97c10ed1 to convert old folders, and delete the branches | It ships a second program to save about 500 lines. |

The gates were deleted. `Format::PREVIOUS` and a node's view of the cluster's format are now at least 7, so whatever proposes or sends may count on that.

## What we guessed wrong
- **A gate did a second job.** `resume` asked each node for its build, and on the way waited for one that was still starting. With the question gone,
  `resume_waits_for_a_node_that_is_starting` failed. The MetaStore's survey now notes who is starting, and `resume` waits up to 30 s for those.
- **The answer to that question must stay.** 97c10ed1 still asks it, and would refuse `resume` beside a node that does not answer. It is in `admin/legacy.rs`.
- **Six scripts were deleted too soon.** They had been written for upgrades from earlier releases, but their scenes, two dead nodes and a wrong clock, can meet any upgrade.
  A second reader ran them from 97c10ed1, where they pass, and they came back.

## What went with the gates
Five scripts, of mixed clusters that are no longer allowed: `old_replica_cannot_drain_relay`, `retry_across_upgrade_is_refused`, `remove_leaves_user_and_says_saved`,
`import_in_upgrade` and `instances_in_upgrade`. Also the test of a role's ranges in format 2, and two scenes of `recover` beside a build from before format 3.
The test of a certificate's subject lost its upgrade, and keeps its last step. A second reader found that each had a twin, or tested only deleted code, with two gaps:
no test has `recover` refuse beside an early build, and none has an import wait for format 8 to name its sessions' owners.

## What is left
- Most old branches of `apply` are still in place, behind their features. Only those of the time layer and of backups have moved to `legacy` modules.
- `map/new_datasets.rs` and the old writers of backups still compare formats.
