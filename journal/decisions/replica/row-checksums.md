# A checksum that stays with each row

## The problem
A compaction checks a row as it reads it, and hashes it anew as it writes it. [A bit that flipped in between](../../bugs/replica/flipped-bit-in-a-flush.md#what-is-left)
got a good checksum, and that replica served the wrong row until the next comparison of the replicas, up to 12 hours later. A test that flips the bit from a
compaction filter showed it.

## Options
| option | outcome |
| --- | --- |
| One of RocksDB's own options | None ties a compaction's input to its output. |
| Rewrite every store, so that all rows have a checksum | An upgrade would need twice the disk, and hours. Not built. |
| A trailer with a fixed magic number | A client could end an old row with it. That row would then be cut short, or read as damage on every replica. Not built. |
| A trailer with a random tag for each store | Built. The tag also seeds the checksum: an unseeded one could be forged, and "only one half matches" means damage. |

Where to keep the tag:

| place | outcome |
| --- | --- |
| A file beside RocksDB's | Checkpoints, forks and transfers would each have to carry it. |
| The name of a column family | The previous release would take the store for damaged, and set it aside. |
| A row beyond the end of all keys | Built. It travels with the files, and has a trailer of its own. It is ingested as a file by itself, before any row bears it. |

The checksum is not computed a second time on the apply thread. A drain makes the trailer, the file is read back, each trailer is checked against its row, and
the rows' sum is compared with the one that they got on entering the buffer. So the trailer describes the row that was written, and the buffer's layout is unchanged.

## What went wrong
The first build passed the test of old and new rows side by side while writing no trailer at all: `RocksStore` had been left with the trait's empty
`enable_row_checksums`. The three tests that flip bits failed, which also showed that they need the trailer. A test on a real node now looks for the tag.

## Cost
16 bytes a row on the disk, two more hashes of each row in a drain, and one in each read from RocksDB. `paranoid_file_checks` stays on, since it stops a bad
compaction before the good files are gone, and old rows and deletions have nothing else.

## What is left
A flipped bit in a key, a deletion, an index or a filter can hide a row from a `get`, or bring an older one back. A range over a spoilt key does fail.

## A second attempt at what is left
| where the bit flips | outcome |
| --- | --- |
| In a filter that is being built | **Mended.** A flipped hash made a `get` pass over the new file and return the older row, for good, and no audit could see it, since ranges use no filter. RocksDB's `detect_filter_construct_corruption` fails the file. Its documents put the cost at 30% of building the filter. |
| In a key or its kind, between a compaction's two checks | Open, with an expected failure. RocksDB 11.8's `verify_output_flags` also hashes only what reaches the builder. A compaction filter could check each trailer, but runs within the same gap, cannot fail the compaction, and never sees deletions. |
| In a filter that is cached | Open, and the longest exposed. `block_protection_bytes_per_key` covers rows and indexes only, and the C interface takes no filter of our own. Without filters each `get` would read a block of every unmerged file, of which there are up to 24. Not measured. |

A last check can be moved, but something always follows it. So only ECC memory, or reading each row from two replicas, ends the kind.
The first test of the filter passed on the old code: it flipped a hash's low bit, which only chooses among cache lines, and so small a filter has one.
