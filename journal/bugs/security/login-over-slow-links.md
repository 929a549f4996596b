# Logins failed at 0.8 s of round trip

Found by an independent tester (a model): `login_over_slow_links`, which is the test. It came with [another fix](token-by-own-clock-in-doubt.md), and was never released.

## Cause
A login had come to need a new poll of the time. It had one second for that, and for the poll that was under way.

## Fix
It has five, which covers two of the slowest polls. A node that is cut off takes that long to refuse a login.
