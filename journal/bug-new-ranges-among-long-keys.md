# Ranges among long keys halt the home shard (open)

## How it showed
By reading [the fix of C11](bug-c11-long-keys.md), and then on real processes. One client wrote etcd keys of 32 KB, in threes that differ only in their last byte, and wrote each twice.
Then it sent one Txn of a put and 7,800 ranges at a past revision, with short keys. The replicas stopped, and said that the command hangs. They went on by themselves once it was done, and agreed.
Nothing was lost, but the client can send it again. Each row is one run, on four cores of a busy machine, with the data in memory.

| build | nodes | `store_memory_mib` | keys written | the shard took no write for |
| --- | --- | --- | --- | --- |
| this | 1 | 2048, the default | 2.5 GB | 28 s |
| this | 3 | 64 | 0.2 GB | 27 s |
| this | 1 | 64 | 0.3 GB | 8 s |
| this, with index parts of 1 MiB | 1 | 64 | 0.3 GB | 11 s |
| e51ed8b | 1 | 64 | 0.3 GB | 0.5 s |

## Cause
This is by reading, and was not profiled. e51ed8b kept each file's index in memory. Now it is in the cache, in parts of 128 KiB, with a list that has a key for each part. Such keys cannot be shortened there, and
their zeros take twice the room in a past version's key. So the list is up to a third of its file. Once the lists do not fit in the cache, each range reads one anew.
The meter cannot count that, since every replica must stop a command at the same place, whatever its cache holds.

ZooKeeper's paths may be as long, and were not tried. A table's keys are far shorter.

## What was tried
Parts of 1 MiB make the list shorter, and each part dearer to read. That did not help, and would slow every cold read, so it is not in the code.

These were only thought through:
- To pin the lists would take memory in step with the keys again. That is C11, which ended the nodes and kept them down, and so was worse.
- To allow fewer ranges in a Txn that writes, or shorter keys, would refuse requests that etcd takes and that work today.
- To keep a long key under its start and a hash would remove the cause. That is a new format of the store, and changes the order of a range.

## Test
`ranges_among_long_keys` is expected to fail: its bystander waited 8 s, and over 10 s. It passes on e51ed8b, and with keys that differ early.
