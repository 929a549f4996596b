# On a host that withholds CPU, reads were slower than 0.7.0's

## Who found it
The customer's list, from [our own runs](../../runs/floors-at-e705ede9.md#three-more-rounds). The stand-in and the first cause are the customer's too.

## How it showed
The main job's read p99 was 113 to 301 ms while the host withheld a fifth of the CPU, where 0.7.0 had 18. With each loop capped at half of a core, it was 1.5 to 1.9 times 0.7.0's.

## Cause
Loops were counted by their CPU time. One that is given half of its core never seems 80% busy, so the loops always seemed enough. One joined only after a backlog of 8 ms, and left as soon as it ran dry.

The loop also read its CPU clock under the lock that all loops share. That call makes the kernel account for the thread's slice, so it is a likely place to be preempted. We know this from how the kernel works, and did not measure it.

## Fix
A loop measures its stalls, and the node spreads its work over more loops while they are not the fault of its own run queue. The clock is read outside the lock.
[The decision](../../decisions/speed/loops-on-a-shared-host.md) has the figures, and what failed.

## Tests
`a_host_that_caps_each_thread_gets_enough_loops_to_stay_under_the_cap` and its neighbours in `loops/demand.rs`, and those of `loops/usage.rs`. They drive the rule with a fake clock.
The old rule took no stalls, so they cannot be run against it. The stand-in showed the bug on real processes.

## Cost
More threads and up to a tenth more CPU while the host withholds it. A loop that has stalled keeps one more file open.

## What is open
The sixfold gap on the real host was not reproduced, so we cannot say that it is gone.

On an idle machine, a plain build's p99 with capped loops was [0.54 of 0.7.0's](../../runs/floors-at-bdce6c25.md#tails).
