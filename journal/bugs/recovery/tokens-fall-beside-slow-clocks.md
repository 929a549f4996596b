# Tokens fell if most survivors' clocks were behind

Found by the customer's list. It is what [an earlier fix](tokens-fell-after-two-missed-recoveries.md) left.

## How it showed
Two recoveries go on without n4 and n5, whose wall clocks are a day behind. A third has only their disks, and one empty node. Its floor was below the first's.

## Cause
With no trace of the earlier floors, the floor is the median of the running nodes' clocks. Two wrong ones of five are most of three.

## Fix
The command sends its own machine's time. If the nodes' median differs from that by over a minute, `recover` is refused before it changes anything, unless it has a `--floor`.
Within that minute the later of the two counts. A request over HTTP with neither is refused too.

## Options not taken

| option | why not |
| --- | --- |
| the latest clock | One that is ahead raises a floor that the next such recovery falls short of. |
| refuse unless all running clocks agree | It does nothing where the only survivors are wrong alike, and lets one wrong clock hold up a recovery. |
| the time in the survivors' stores | That is from before the recoveries that they missed. |
| the operator's clock alone | One wrong clock would then decide. |

## What is left
If the operator's clock is wrong just as the survivors' are, no right clock takes part. That is so if the command is given on one of them.

## Tests
`tokens_rise_though_most_survivors_clocks_are_behind`, [whose operator now has a clock](../../replaced-checks/recover-with-a-witness.md), and `recover_trusts_slow_clocks` on real processes.
