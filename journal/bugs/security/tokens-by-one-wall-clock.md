# A token's age went by one node's wall clock

Found by the customer's list, as a lead from reading.

## How it showed
`etcd_token_by_one_wall_clock` has one clock two days ahead, and one two days behind. The first node refused every other's tokens, and issued some that lasted three days. No other node took the second's.

## Cause
A node used its own wall clock, both to issue a token and to judge one.

## Fix
While tokens are in use, a node reads the time on which its shard's wall clocks agree every 10 s, and counts on from there by its steady clock. A node that has never had such a reading goes by its own.

## Left as it is
A renewal needs a token, unlike in etcd 3.4, since a client that has lost its right must renew nothing. An open stream outlives its token's day.

## Cost
A lock for each call with a token. One such call in 10 s waits for a round trip, or for a second on a node that is cut off.

## Tests
The script.
