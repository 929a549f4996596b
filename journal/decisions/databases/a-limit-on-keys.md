# A limit on keys

## The problem
[Ranges among keys of 32 KB](../../bugs/databases/ranges-among-long-keys.md) stopped a shard for seconds. The guess was that any lower limit, well above real keys, would end that.
Kubernetes' keys stay under a kilobyte, and a table's two keys together have 4 KiB at most.

## A limit alone did not end it
`many_txns_among_long_keys` was run with the same 0.2 GB in shorter keys, on two cores of a busy machine, with the store of a3b352b3. Each figure is one run.

| keys | the bystander's longest wait |
| --- | --- |
| 32 KB of zeros, which are stored at twice their length | 2.7 s |
| 4 KiB of zeros | 2.4 s |
| 2 KiB of zeros | 1.7, 1.4 s |
| 1 KiB of zeros | 1.3 s |
| 2 KiB of letters, or of zeros that differ early | 0.2 s, 0.2 s |

The wait hardly followed the length. Once a store's index had keys of over 1 KiB, it was written in parts of 1 MiB, and each range that missed the cache read one.
So at these lengths the remedy was the cause.

## The decision
- **A put's key may have 4 KiB**, at the etcd port and in an import. Ranges, comparisons, watches and deletions still take 32 KiB, so stored keys stay within reach. Apply checks no length, so old logs replay as they did.
- **Parts of 1 MiB are only for indexes whose keys have over 9 KiB**, which is more than any new key takes.
- **An etcd transaction no longer reads its rows ahead.** That changed no answer and no metered work. Two of its three tests went with it, and the third still compares replicas after random transactions.

The two scripts now write 0.2 GB of the longest keys that are taken, and are checks of the promises. On the same two cores:

| the bystander's longest wait, of 2 s allowed | many small transactions | one of 7,800 ranges |
| --- | --- | --- |
| 4 KiB of zeros, with the limit alone | 2.4 s | 0.7 s |
| **with all three changes** (5b36ce4e) | 1.7 s | 1.5 s |
| the same, with 2 KiB | 0.8 s | 1.0 s |

So the margin is thin at the worst keys and a cache of 64 MiB, and the one large transaction got slower. 4 KiB was kept, since 2 would refuse more programs.

## What is left
**Paths may still have 32 KiB.** Registries put whole URLs in names, and a check of the promises makes paths of 30,000 bytes. So a multi still reads ahead, and `deletions_among_long_paths` stays open.
It can pass on a large idle machine. It is now kept to two cores, where it waited 4.0 s, and 4.6 on three.
A limit of 0.6 s was tried instead, but its control, with paths that differ early, waited 1.5 s.

A store with gigabytes of longer etcd keys from an earlier release has lost its reading ahead. One transaction of 7,800 ranges took 14 to 28 s there before that was built, and should again.

## Reading ahead is back
A [review](../../searches/restores-removal-and-quotas.md) put it back, with its tests, since an upgrade would otherwise bring that stall back.
