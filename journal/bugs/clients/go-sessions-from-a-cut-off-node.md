# A Go client opened every session at a node that was cut off

Found by the customer's list: `go_client_opens_sessions_at_cut_off_node`.

## How it showed
With two of five nodes cut off, 7 of 20 clients could not write to a table that had been made again meanwhile.

## Cause
A node that has not heard of a table opens sessions that are too old for it. The client opened each next one at the first node of its list, which did answer. Rust and Python choose at random, and so get past it. (That was [wrong](sessions-from-a-cut-off-seed.md).)

## Fix
The client first asks the node that refused the last session, since that one knows the table.

## Cost
None.

## Tests
The script.
