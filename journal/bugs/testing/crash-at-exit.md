# The store's tests passed, and then crashed as they exited

*2027-01-10.* Code: `scripts/test`.

## How we knew
CI had begun to run each test in a process of its own. Two of the store's then failed after printing `ok`, one with `pthread lock: Invalid argument`.
Alone on a busy machine, they ended by SIGSEGV or SIGABRT in 16 of 120 runs.

## The cause
By reading: a store's own threads may hold the last handle on RocksDB, and close it while the exiting process runs the C++ destructors of RocksDB's globals.
A node leaves by `_exit`, and is not affected.

## What was done
The store's test programs again run as one process each, as they did at 97c10ed1. No test was changed. Nine of them then passed six times each.
The race stays possible once for each program, after its slowest test. To end it, the last handle's owner would have to join those threads.
