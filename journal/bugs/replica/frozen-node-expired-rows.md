# A row that was written through a node just after its freeze expired at once

Found by the customer's list: `frozen_node_expires_rows_early`.

## How it showed
A node was paused for 25 s with its steady clock. A row with 20 s to live was then acknowledged, and deleted.

## Cause
Its stamp was counted on from a poll before the pause.

## Fix
A command that starts a lifetime waits for a poll that began after it was made. [The decision](../../decisions/replica/time-by-a-majoritys-poll.md) has the cost, the model and what failed.

## Test
`frozen_node_expires_rows_early`, in `testing/defects/mended`.
