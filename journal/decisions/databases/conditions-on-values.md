# Conditions on values

## The problem
A write could depend only on a row's version. So a quota was a read and a write that raced, and a new user's contended
quota took 60 debits a second. Only one of all who had read a version could win, once in a commit.

## An older node must not drop a condition
Protobuf skips a field that it does not know. A node of 97c10ed1 would apply "add -1 if `left` is at least 1" as "add -1".
A client cannot know which build answers, and the cluster's format does not help: a node that counts as lost still has its port.

| option | why not |
| --- | --- |
| a field of `Mutation`, sent once `DescribeTable` says that all nodes know it | Hand-written clients forget to ask, and find out only in an upgrade. |
| a new member of the `change` oneof | The old node takes it for a bare check, and answers "applied". |
| moving the key into the new field, so that the old node finds none | It is safe, but every client needs two shapes of mutation. |
| **a call of its own, `ConditionalWrite`, with the same message** | Chosen. An old node refuses a call that it does not know. |

A new node refuses conditions in a plain `Write`, so a client that works at all is safe. Over HTTP, unknown fields and options were refused already.

## What a comparison means
Every comparison fails if the column is missing or of another kind, `!=` too. We first had `!=` as the negation of `=`. But the
command line must guess whether `12345` is text, and then a wrong guess made `zip != 12345` hold. Now every wrong guess fails, and shows the row.

Over HTTP the conditions are a list of lists. In an object, a column that is named twice, or a test whose value is `null`, would have vanished.

## The stored command
`Command::WriteIf` is a new variant. A field in `Mutation` would have made every plain put 24 bytes larger in memory.
A failed `if_version` in a plain write still keeps no row in its session, so existing programs use no more room there.

## Figures
Five nodes and the Go client together on three cores of a busy machine, with the data in memory. All callers debit one row until it is empty.
In each run exactly the quota was granted.

| callers | debits a second | p99 |
| --- | --- | --- |
| 32 | 8,800 | 8.6 ms |
| 512 | 35,200, 32,400 and 37,900 | 28 to 31 ms |
