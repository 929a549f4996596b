# A client that only watched never learnt of other nodes

Found by the customer's list: `watcher_never_finds_other_nodes`.

## How it showed
The two nodes that it was given died, and its watch failed though three others served. So it was in Rust, Go and Python.

## Cause
A client learns of nodes from a table's routes, and only calls for one partition fetched those.

## Fix
Every read of a table keeps its routes fresh: also watches, whole scans, queries and descriptions.

## Cost
One small call every 10 s for each table that is only watched, or every 3 s in Python. A client that only lists, creates and drops tables still knows only the nodes that it was given.

## Tests
The script, which now has the Go client too.
