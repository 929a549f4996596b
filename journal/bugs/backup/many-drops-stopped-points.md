# Many drops at once kept restore points from being taken

An independent tester (a model) saw "the map keeps changing" under 600 drops by 60 clients. It repeats if the clients call all nodes, and did not when they called one.

## Cause
A point needs the map as of one instant. The taker read its own copy until that was the same twice in a row, and gave up after five reads.

## Fix
If one read changes anything, it lists the map's registers, which the MetaStore gives as of one instant. They are decoded after writes have been let go.

## Cost
Writes wait for that one listing, which grows with the number of tables. It is made only if the map changes within a round trip.

## Test
`many_drops_stop_restore_points`.
