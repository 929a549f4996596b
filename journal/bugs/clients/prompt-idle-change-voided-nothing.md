# A late try undid a call that had changed nothing, within a second of another

Found by an independent tester (a model). A try to stop a feed was held back. A later call kept the feed, and was acknowledged. The try then arrived, and stopped the feed.

## Cause
[The fix for starved changes](idle-changes-starved-a-real-one.md) let a call that changes nothing return without renewing the revision, if that was under a second old.

## Fix
Such a call waits out the rest of that second, without its turn. It then returns if any other call has renewed the revision meanwhile, and else renews it.
So renewals are as rare as before, and each acknowledgement follows one. The wall clock decides only the length of the wait.

## Cost
A call that finds its index or feed as it wants it can take a second. Several in a row, on one table, take a second each.

## Test
`late_try_undoes_prompt_no_op`.
