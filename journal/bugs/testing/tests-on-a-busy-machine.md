# Tests that failed on a busy machine

At e51ed8b, with a load average near 400, `make test` failed seven tests, and one of 10,300 new simulation seeds failed.
`chaos::power_loss` and `chaos::disk_budget` were bugs of the system (D8 and D11), and have files of their own, as have the storm of
readers and the split that passed its 5 s. These are the rest.

## `chaos::switches`: a slow log served only callers who had left
**How it showed.** On a starved etcd no write was answered for 122 s, though writes were committed.

**Cause.** A replica's queue of commands was bounded in length, and not in age. Behind a log that took a few batches a second, each command
reached the log long after its caller had given up, and the caller's retry joined the end of the same queue.

**Fix.** Once commands have been leaving more than 3 s late for 3 s running, those that have waited over 1 s are refused as overloaded.
They never reached the log, so that refusal is true. One stall, however long, still refuses nothing.

**Tests.** `a_slow_log_spends_its_time_on_commands_whose_callers_still_wait` (without the fix the wait was 23.7 s), and
`a_stall_that_outlasts_the_callers_patience_refuses_nothing`. The starved machine itself was not staged again.

**Cost.** Behind a lastingly slow log, some commands are refused that would have been applied late.

## `bench::rows_that_are_only_on_the_disk…`: `--fill` gave up at the first unknown outcome
It now sends those rows again, up to five times. `filling_sits_out_a_pause_that_is_longer_than_a_calls_deadline` failed without that.

## `bench::overload_is_shed…`: the surge spilt into the last phase
`stratum bench` counted an operation in the phase in which it *ended*. A starved client learns late that its surge has failed, and those
failures were put down to the quiet phase after it. A miss is now counted in the phase in which it came by its thread's own time, which
stands still while the thread is behind or kept from running. The test is unchanged. See `a_starved_thread_does_not_count_a_miss_in_a_later_phase`.

## `stratum-sim upkeep --seed 77000380`: the test was wrong
The seed throttles snapshots to 20 KB/s, and then asked for four rounds of them, 1 MB in all, within 55 s. The system was copying
for nearly all of that time. The limit is still 55 s. Only at that slowest rate, and only while everything but copying has taken under a
quarter of the limit, may it take up to 110 s. The seed passes on e51ed8b's system with this check.

## `kit::sharded::a_wrong_hash_in_key_is_caught`: the kit missed a flaw in nearly idle runs
This came up too. The kit caught a key without its hash only once two keys had eight writes each, which two of the test's four seeds
reach or miss by chance. The kit now also catches it when most such keys are written three times, each for one partition. The test is unchanged.

## Attacked
By a reviewer who did not write these.
- **The lane** (read). What it refuses was never ticketed, and an empty batch appends nothing. Nothing was broken.
- **The upkeep check** (run) would have let snapshots that fail and begin again use the longer limit. It now also asks that none has failed.
- **The kit's check** (read) catches all that it did, since keys that are written eight times are among those written three times.
- **The bench** (read) loses no miss: late ones are added after its threads have ended. But the first fix counted a miss in the phase
  that *sent* it, so a call that failed over 10 s after the surge no longer failed the test. With the thread's own time it does again.
  `a_miss_is_counted_in_the_phase_in_which_it_came` failed with the first fix.
- **The bench again** (read and run), by a reviewer who wrote neither fix. The test's text is that of e51ed8b, and it passes. Every wrong answer, and every
  miss of a call that was due in the last phase, fails it as before. It is *not quite* as strict for a miss of an earlier call: that is forgiven
  for as long as the thread's own time lags. In three runs at a load average of 10 to 30 the lag was 0.29 to 0.31 s, of which 0.25 s is the grace in
  which the surge is still sent, and no call missed in the last 4 s. The lag has no bound, and grows also when the client's own work keeps the thread
  behind. The two unit tests had dropped two checks of the one that they replaced (which was itself new): of a shed call, and that a miss is
  counted only once. They have both again.

## What still fails on a starved machine
The tests on real processes were run again and again at 76c6a63b, on about two cores in all, and beside compilers that kept the disk busy.
One failure was [a bug](../cluster/full-disk-not-named.md). These others were not mended, and each passed in other runs:
- **`bench::overload_is_shed…`** failed in all 8 whole runs, in which its client got about a tenth of a core. The node takes that client's surge for one burst,
  and goes on sending replies whose calls have timed out. New calls wait behind those for over 20 s. With a third of a core the client recovered 12 times of 12.
  [That has since been mended, in part](../clients/replies-that-nobody-awaited.md).
- `chaos::power_loss`, `chaos::switches` and `filling_sits_out_a_pause…` ran out of time once each, at a load average of 500, with writes to the disk taking seconds.
- The storm of seals had an append refused once, when a node heard from no majority for a second. `a_huge_batch_gets_each_reply_once…` had a write shed once.
- Two commands did not finish a TLS handshake within their second, which takes 35 ms of CPU. One was in `a_node_joins_a_cluster_with_tls…`,
  which failed one more time in 34 runs. That output was not read.
