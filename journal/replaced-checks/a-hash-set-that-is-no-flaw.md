# A stored `HashSet` is no longer a flaw

`flawed::a_row_in_the_order_of_a_hash_table` shows that the test kit catches a database whose row follows a hash table's order. It stored a `HashSet`, which the encoding now sorts, so there was nothing to catch.
It now stores that set's items as a list, in the set's order. It demands the same verdict in as many seeds. A second reader (a model) found it as strict.
