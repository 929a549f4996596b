# The trim point hid from a seal that a log's only disk had gone back

Found by an independent tester (a model): `old_disks_below_trim_go_on_silently`, which is its test. It now also runs `recover`, and appends.

## How it showed
[The new guard](seal-below-the-trim-point.md) refused the seal for a second. Then the log went on at its trim point, and gave acknowledged positions to other entries.

## Cause
A copy takes the trim point as committed, and what is committed as its tail.

## Fix
A local log whose disk is unproven takes no trim past what that disk has. It waits for the disk, or for `stratum recover`.

## What is left
A native log whose servers **all** go back past its trim point, while the MetaStore does not, still goes on there. Its servers must learn commits that they missed,
and do not keep apart what they held and what they heard. That was not tried.
It was [mended later](all-servers-back-past-the-trim.md).
