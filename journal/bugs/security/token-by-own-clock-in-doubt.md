# In doubt, tokens went by one node's wall clock

Found by an independent tester (a model): `token_by_own_clock_in_doubt`, which is the test.

## How it showed
One of three nodes was down, and one a year ahead. That one refused the other's tokens, and issued ones of 366 days.

## Cause
The tokens' clock took only a reading that was sure, and without one went by its own wall clock.

## Fix
It takes the earliest that the time can be, also in doubt. Each login takes a new poll, and fails without one, so no clock of the issuer can lengthen a token.

## Cost
A round trip for each login. Beside a slow clock a token is honoured for as much longer as the shard's time is behind. To go by the latest would let one fast clock end all tokens.
A node that is cut off still checks tokens by its own clocks, for its serializable reads.
