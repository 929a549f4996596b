# `/healthz` passed before a disk had what others counted on

Found by the customer's list: `old_disk_healthy_before_flush`, `moved_bare_log_healthy_too_soon` and `local_bare_log_fails_others_health`.

## How it showed
Disks were replaced in turn, each after the last node's 200, and acknowledged entries were lost. In the third script, four sound nodes answered 503 for good.

## Cause
The check asked whether the node served, and the guarantees use it to say that a disk counts again.
- An old store played trimmed entries from its old log files, and the node dropped those records before the store had flushed.
- An emptied former server of a moving log owed nothing, though the new servers had no copy yet.
- A former server answered for the state of a log that others served.

## Fix
A replica is healthy, and drops records, only once its own store has flushed to the trim point. It flushes at once when either waits.
A former server keeps and refills its segments until most of the new servers have them, and answers only for that.
A disk that is short of room still drops its records, or a snapshot might never fit.

## Options not taken
- *An earlier first flush* only narrows the window.
- *A flush after playing trimmed entries* misses the bare log.

## Cost
A replica that is behind the trim point flushes once more. An emptied former server answers 503 until the move is safe.

## Tests
The three scripts, and [the simulations' look at the disks](../replica/paused-trimmer.md#tests).
