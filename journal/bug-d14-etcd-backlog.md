# D14: a log on etcd never read its backlog

## How it showed
`etcd_log_backlog_never_read`. After 20 MB of large writes, on a link of 50 Mbit/s, no replica ever played another entry.

## Cause
A call to etcd was given up after 5 s, even while its answer was arriving, and was then made again. A read also asked for sixteen batches,
however large, and threw away all that its caller had not asked for.

## Fix
- A call gets another 5 s whenever its connection has carried 128 KiB in the last five, up to five minutes. Polls alone carry far less, so they
  keep no call waiting.
- A read asks for as many batches as its caller wants, going by the largest of the last read.

## Tests
`a_batch_that_takes_longer_to_arrive_than_a_call_may_be_silent_is_read`, seen to fail with the time fixed again. The number of batches has no
test of its own. The script passes, with 240 MB sent.

## Cost
A member that falls silent on a busy link is given up after up to 10 s, and not 5. The first read after small batches can still
bring sixteen large ones.
