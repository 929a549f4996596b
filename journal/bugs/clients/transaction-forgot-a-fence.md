# A transaction forgot the fence of a row that it had read before

Found by an independent tester (a model).

## How it showed
A function got a row through the plain table, and then through the fenced one. Its writes took effect under a stale token.

## Cause
A draft remembers rows by their table's name and key. The check that it adds for a row is what bears the fence, and it added one only for the first get. All four clients did so.

## Fix
The fence is part of what a read is remembered by. So such a row is read twice, and has two checks.

## Test
`transaction_forgets_fence_of_row_read_before`, in Python. The other three clients have the same change, and no test of it yet.
