# The witness replaces two recorders of transactions, and `restore_points` gets disks of its own

## `serializable.py`, `indexed_history.py` and their checker `serial_order.py`
They were last in 3c680dcc. [The witness](../../testing/witness/README.md)'s accounts do their work in each of its scenes.

| they checked | the witness |
| --- | --- |
| Strict serializability of transfers, plain adds and gets, as a graph with no cycle | the same graph (`transactions`). It also has writes that were given up, which they could not judge |
| Each write takes effect once, and each balance follows from the last | `at-most-once`, `writes`, from the tables' feeds |
| A refused condition did not hold, and an applied one did | `conditions`, with all eight tests, where they had three |
| Sums in read-only transactions | `transactions`, and in restores too |
| A retry gets the same answer, also a duplicate or a failed condition | `retries`. It compares the outcome, and the rows' columns and versions |
| One holder for each unique value; look-ups that find a row, or none; false duplicates; steady rows once in a paged look-up; the index at the end | `global-indexes`, `duplicates`, with times that the graph has narrowed |
| Every call is answered in the end, and with an expected status | `service`: two writes in five are retried for up to four minutes. After the faults, ten more calls of each kind must be answered |
| Three planted faults are caught | the forgeries: a stale read, a torn read, a doubled write, and more |
| HTTP | HTTP, gRPC and the Go client |
| An upgrade beneath the clients, then 9 kills, pauses and cuts of leaders, 2 splits and 3 moves | the scene `upgrade`. Three victims in four are leaders, and up to two fail at once |
| 12 such faults, quotas of space and rate, 3 splits, 2 moves, and a global index that is dropped and built | the scene `gateways`, which has 9 faults or more. The index comes and goes in every scene |

The second reader, who did not write the witness, accepted this once it also compared versions in a retry, and wanted reads answered. It now does both.

One path is lost: their tables had no feed. `transactions.py` and `global_indexes.py` still run without one.

These stay, since the witness is not as strict in all that they check: `transactions.py` and `global_indexes.py` (`recover`), `table_wide_fence.py` (a real lock, and many more
changes of holder), `restore_points.py` (wrong clocks), `judged_load.py` (other scripts' load), and the audit.

## `restore_points.py` froze the whole machine's disk
It called `fsfreeze` on a node's data folder, but its nodes had no file systems of their own. So it froze the one that held the temporary folder, for 2 s,
about twice a run. CI runs it beside other scripts, and that may be behind some failures that were never traced. It showed when the temporary folder was a tmpfs, which cannot be frozen.

Each node now has an ext4 of its own, and `Cluster.freeze` refuses a node that has none. The workload, the limits and the checks are unchanged.
One node's disk now hangs, as its text says, where all five did.
