# `log switch --only-on` was sometimes refused just after the log was made

Found by its author, in one run of five of `old_disks_below_trim_go_on_silently` on busy cores. No test forces it.

## How it showed
The command failed with "n3 is checking its copies".

## Cause
It asked once whether the node to keep had the whole log. A server needs a sync after each new segment before it says so.

## Fix
It asks for up to three seconds. A refusal comes that much later.
