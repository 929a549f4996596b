# A check required a second odd `:authority` to stay

`only_the_first_authority_changes_however_the_bytes_are_cut` held the node to [a bug](../bugs/databases/odd-authority-refused.md).
`each_odd_authority_changes_if_the_first_does_however_the_bytes_are_cut` compares every byte at every cut, as it did. It also has a connection of which nothing may change.
Since [all headers of such a connection are rewritten](../bugs/databases/empty-authority-refused.md) it expects other bytes. The old inputs are still cut everywhere, and one new long one at some places.
