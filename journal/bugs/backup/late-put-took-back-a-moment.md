# A leader's own late write took back moments

Found by an independent tester (a model).

## How it showed
A PUT to S3 was sent again, and its first try landed after the cluster had stopped. The moment that `backup wait` had printed was refused, and the latest lacked confirmed rows.

## Cause
The newest copy of the map is overwritten with a later time. Only a former leader's late write was provided for.

## Fix
Such a look first leaves a note in `looks/`, whose name has the copy's number and both of its times. A shard's `heads/` works in the same way.
The copy is still overwritten, since earlier releases read no notes.

## Cost
One more PUT, LIST and DELETE in each round of the cluster.

## Test
`late_put_takes_back_moment`.
