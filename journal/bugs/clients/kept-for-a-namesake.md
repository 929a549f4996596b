# A look-up's page, and a transaction's session, passed for a table that was made again

**Found by** the customer's list.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One look-up gave rows of a dropped table and of its namesake. | Its page was a bare position. | From format 9 on it has a listing's stamp, of the cluster and the table. A node whose map differs refreshes it before it calls the page invalid. | `look_up_pages_into_namesake` |
| The retry of an applied transaction was told "invalid", which says that nothing changed. | Only the first part's table checked the session's age, and the digest has all tables' IDs. | Every part's table checks it, so the retry is refused as expired. | `retry_is_invalid_after_other_table_is_remade` |

The same mistake was in one more place, found by reading. A look-up gets its rows by the table's name, after it has read the entries by its ID. It now checks that the ID still stands.
