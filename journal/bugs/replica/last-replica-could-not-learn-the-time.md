# The last of three replicas took no write after a restart

Found by the customer's list: `last_of_three_replicas_restarts`.

## How it showed
Three of five log servers were up, and one replica. It refused writes until a repair.

## Cause
A replica that had just started needed the wall clocks of most replicas.

## Fix
It asks the log's servers, most of which are up whenever the log works. Every node already answered such a message. [The decision](../../decisions/replica/time-by-a-majoritys-poll.md) has the cost, the model and what failed.

## Test
`last_of_three_replicas_restarts`, in `testing/defects/mended`.
