# Tokens fall if most survivors' clocks are behind (open)

Found by the customer's list. It is what [an earlier fix](tokens-fell-after-two-missed-recoveries.md) left.

## How it shows
Two recoveries go on without n4 and n5, whose wall clocks are a day behind. A third has only their disks, and one empty node. Its floor is below the first's.

## Cause
With no trace of the earlier floors, the floor is the median of the running nodes' clocks. Two wrong ones of five are most of three.

## Why it is open
These were reasoned about, and not built.

| option | why not |
| --- | --- |
| the latest clock | One that is ahead raises a floor that the next such recovery falls short of. |
| refuse unless all running clocks agree | It does nothing where the only survivors are wrong alike, and lets one wrong clock hold up a recovery. |
| the time in the survivors' stores | That is from before the recoveries that they missed. |

## Test
`tokens_rise_though_most_survivors_clocks_are_behind` is expected to fail.
