# A watch passed millions of deleted keys on a thread that others need

## How it showed
In a search of the new code. A writer of one prefix made and deleted 2.5 million keys, and then watched that prefix from a past revision on 40
connections. Each watch took 0.26 s of a thread, and on a node with two threads a bystander waited 2.0 s. It grows with the number of keys.

## Cause
Since [D5's fix](d5-watchers-each-read-all-history.md), a watcher that is behind first looks at its range's versions. That counted the rows that it
found, but not the tombstones between them.

## Fix
The look is a brief read, which gives up at a long run of tombstones. The watcher then reads the history. The bystander now waited 0.2 s.

It still waits for the disk. A first try gave up at cold rows too, and `etcd_resumed_watches_starve` failed.

## Tests
`a_watcher_whose_versions_are_slow_to_find_reads_the_history_instead`, seen to fail with the fix taken out. A simulated store has no tombstones, so it
shows only that the look is brief, and that no event is lost when it gives up.

## Cost
A watcher whose range has over 1,000 versions or so, or a run of some hundred deleted keys, reads every key's changes, as in e51ed8b. The limit was 7,000.

## Attacked
In the second session, and not broken. Read: a look that is stopped gives an error, and never a short list, so no event is lost. The history that is read instead
has no tombstones from the compacted revision on. Run: large deletions again and again under 90,000 watches held a bystander for 0.4 s.
A *write* [still passes them](write-passes-tombstones.md).
