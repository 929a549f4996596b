# `backup wait` printed a moment before a shard's last writes

Found by the customer's list: `backup_wait_misses_a_shard_ahead`.

## How it showed
Most clocks of an instance had been 30 s ahead. A restore of the printed moment lacked all 100 later writes.

## Cause
The goal came from the answering node and the home shard, and the instance's entries bore later stamps.

## Fix
The goal is the highest time that any shard has shipped in a round which began after the first look. The heads at the first look would not do, since they are older than the writes.

## Cost
Up to one more `--ship-every`, and as long as one shard is ahead of another.

## Test
`backup_wait_misses_a_shard_ahead`, in `testing/defects/mended`.
