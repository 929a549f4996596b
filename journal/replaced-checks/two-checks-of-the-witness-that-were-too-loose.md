# Two checks of the witness were relaxed too far

Commit 27503da0 relaxed two checks [after false alarms](../runs/overlapping-faults-at-06c95cc3.md#what-the-merge-changed-in-the-checks).
A second reader, an independent tester (a model), found both weaker than before. These are the edits that it asked for. It has not read them.

## Restores
A transaction that was under way at a restore point ends after the restore, so its rows get new versions, and its TTLs begin anew.
To allow that, the check let any row have a new version and any later end of its TTL, even in a table's restore.

Now a row must have its old end and, in a cluster's restore, its old version. There are two exceptions.

- A row of a transaction that may have been under way at the point may have a new version. If that transaction gave it a TTL, this may count from as late as 1.1 s after the read.
  A point's instant is known only to 2 s, and a change's time to 1.1 s, so transactions of about the last 3 s count as under way.
- A table's restore sends what each row has left, so an end may be later by the load's own delay. The check allows 10 s.

`restored_rows_test.go` has seven forged rows, and three that are right.
The recorder's TTLs are under 2 s, so in a real run a restored row with one has mostly gone before it is read.

## Retries
Of a write that goes to two nodes at once, a quota may refuse the twin that comes first. The recorder dropped every twin that a quota had refused, even one that was sent after the answer.

Now it records them all, with the time at which each was sent. The checker passes over one only if that precedes the end of the answered call.
A forgery has a twin that is refused later, and another test has one that is refused in time.
