# A query's bug ended nodes, or condemned sound stores

Found by an independent tester (a model). Tested by `query_that_panics_ends_nodes` and `query_of_wrong_type_condemns_stores`.

Panics were contained only in apply, so a query that divided by zero ended each node that its client tried. And a row that did not decode counted as damage, so a query of the wrong type made each replica give up its store.

The executor now contains a query's panic, and the HTTP frontend a handler's. A row that does not decode is `Fault::Undecodable`, which fails a query and is damage anywhere else.
A wrong type can also look like a newer build's row, which used to halt the replica. That too fails only the call.

Cost: if bad memory makes a row undecodable, a query no longer starts the rebuild. A write that reads the row does, or the next audit.
