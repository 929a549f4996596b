# A split that began during `recover` left its child down

## How it showed
In [random faults](attacking-the-meta-store.md) on real processes, while an operator kept splitting shards. `recover` failed, and said that the child did not serve. A second `recover` brought it up, with every row.

## Cause
By the logs and by reading. A split can be planned as soon as the MetaStore is rebuilt. `given_away_by` then finds a child with no store, and seals its log with a gap. But the shards to recover were listed before that child was, so nobody skips the gap.

## What is left
It is open. It was found in the round's last minutes, and no fix was tried. One is left to try: to add that child to the shards that are yet to be recovered.
[`split_during_recovery`](../testing/defects/split_during_recovery.py) shows it, and is expected to fail.
