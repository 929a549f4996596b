# A stopping relay reset a client that was still reading

*2027-01-10.* Code: `cluster/serving/src/gateway/copying.rs`.

## How we knew
`stopping_relay_drops_pipelined_answer` failed once in CI, with 53 creates that took effect unanswered. It then passed 16 times on this build, and 16 on 97c10ed1.
With a millisecond's pause after each answer it failed three times of three on both, with 161 to 1,209 such creates. So the bug is older, and a busy machine had slowed the client.

## The cause
The relay had passed every answer on, and waited 100 ms for the client to close. A client that sends a request for each answer, and needed longer than that
to read them all, wrote to a dropped socket. That reset the connection.

## The fix
A client that has sent a request in the last 750 ms gets 750 ms to close. An idle one still gets 100 ms, so that idle connections do not slow a restart.
`stopping_relay_resets_slow_client` shows it, and failed in four of five runs on 97c10ed1. A relay with a busy client that never closes now takes about 0.85 s to stop, and not 0.26.
