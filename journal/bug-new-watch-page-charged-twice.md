# An etcd watcher was evicted for ever at a revision that only just fitted

## How it showed
In an attack on [D5's fix](bug-d5-watch-stuck-at-large-revision.md), on a real process. With a budget of 16 MiB and a revision of 9 MB, `etcdctl watch` printed
nothing more, and did not end. Its connection was evicted 111 times in 20 s.

## Cause
A page stayed charged until the stream was asked for its next answer, and its frame was charged too. So a page of over half of the budget found room, and then
overflowed it. etcd's client resumes in silence, at the same revision. With the default budget that takes a client which holds much else.

## Fix
A page's charge ends when its last part is handed out.

## Test
`a_revision_that_just_fits_its_clients_budget_is_not_charged_twice`, seen to fail without the fix. On the real process, 9 and 12 MB now arrive.

## Cost
A page is in no budget while it is encoded.
