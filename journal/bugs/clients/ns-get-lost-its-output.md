# `ns get` succeeded though its output was lost

Found by the customer's list: `ns_get_to_full_disk_succeeds`, which is also the test.

Data with no final newline stayed in the buffer of standard output, whose flush at the program's end reports nothing. The command now flushes. The other
commands end their output with a newline, which flushes it. There is no cost.
