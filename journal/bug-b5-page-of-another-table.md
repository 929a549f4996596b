# B5: a page went on in another table

## How it showed
`export_across_drop`: a table was dropped and made again during an export, which ended with 0 and a tenth of the rows.

## Cause
A page's cursor was only a key. It named no table and no cluster.

## Fix
`read_all` ends each cursor with a stamp of the cluster, the dataset's ID and the listing, and refuses another's. So it holds for
scans, for index queries, for every database, and across a restore.

A node of e51ed8b takes a whole cursor for a key. So the stamp is put just after the page's last key, where such a node goes on with the
same rows. That is not possible after a page with no rows, or if the next key is the last one and a zero byte: then an old node, if it
is the one asked during an upgrade, passes over one row. A cursor with no stamp is an old node's, and is trusted.

A scan of one partition goes on from a sort key, by its contract, and is unchanged.

## Tests
`json::a_page_is_not_taken_by_another_cluster_or_by_a_later_table_of_its_name`, which failed with the old program.

## Cost
A cursor is 17 bytes longer.
