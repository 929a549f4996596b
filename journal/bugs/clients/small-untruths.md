# Five small untruths of clients and commands

The first was on the customer's list, and the others among its [leads](../../searches/leads-about-clients.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Go read the longest TTL as long past. | A cast to a signed number. | It is bounded. | `go_reads_far_expiry_as_past` |
| A change whose stream was reset could end as "nothing changed". | gRPC's libraries report ENHANCE_YOUR_CALM as RESOURCE_EXHAUSTED, as a node does an overload. | Only a status that a node has sent is a refusal. | `takes_no_reset_for_a_refusal` |
| Python's `create_index` raised `Unavailable` after it had made the index. | Its wait passed that on. | It raises `OutcomeUnknown`. | `test_an_index_that_was_made_is_not_said_to_have_changed_nothing` |
| `table watch --after ''` passed over the rows. | An empty cursor means "from now". | It is refused. | `watch_after_nothing_skips_rows` |
| With `--if-absent`, which of two lines won depended on how far apart they were. | The later won within a chunk, and the earlier across chunks. | The earlier wins. | `if_absent_takes_the_first_of_two_lines_however_far_apart_they_are` |
