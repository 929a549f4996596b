# A session's ID is one byte longer

`sessions_are_bound_also_while_a_node_has_joined_and_not_yet_started` knows a bound session by its length. A session of format 9 [has one more byte](../bugs/clients/retry-in-another-order-across-the-upgrade.md),
so the test now expects 53 bytes, and not 52. One that is not bound has 37, and still fails it.
