# A repeated restore kept things of its first attempt

An independent tester (a model) found both at 19faeba8.

## Replicas diverged
`two_builders_of_a_restore_diverge`. The node that built a shard hung, and the repeat took another. The first woke, and finished its own store.
Each had drawn an era at random. The checksum layer healed that, but without it the first refused every fresh cursor.

This came with the fix that let a restore outlive its builder. That recorded the token floor for all attempts, and overlooked the era.
The era now follows from that floor and from the log's first mark, which has a random salt.

## A removed user came back
`repeated_restore_revives_user`. Users were written only where there were none, so one who was removed between two attempts stayed.
Grants had the same rule, which dates from when operators could change rights during a restore. Each attempt now overwrites both, until the restore has ended.
