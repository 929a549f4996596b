# A paused recovery made the map forget the era of a later one

Found by the random disasters: seed 310001295 at 19faeba8.

## How it showed
After a second disaster, `recover` refused every shard with "nothing shows which store is right", though all stores were alike. Nothing was lost, and `--from` would have ended it.

## Cause
In the first disaster an attempt was paused with its stores chosen. Another recorded an era, and a store began it. The first then woke, and wrote an era from its old plan
over that one, just before it noticed that it was superseded. So the map and the stores had eras that knew nothing of each other. Only the next recovery compares them.

## Fix
An era is recorded only if it knows the one that the record has at that moment. Otherwise the attempt fails.

## Cost
One more read of the MetaStore for each shard that is recovered.

## Test
`a_paused_recovery_does_not_make_the_map_forget_a_later_ones_era`.
