# Peers over half a second away were found silent after each ping

Found by CI: `login_over_slow_links` failed once, with 3 of 16 logins and 8 of 71 writes refused. Twelve copies at once on three cores failed 9 times in 24.
The test is `a_node_whose_round_trip_grows_past_half_a_second_soon_keeps_its_calls`.

## Cause
A peer was silent after ten ticks, however far away it was. At 0.8 s of round trip each link was therefore reset and its calls abandoned, again and again.
The cluster worked only because repeated pings kept pongs coming, and because a young connection is not reset. [The first fix](../security/login-over-slow-links.md) gave logins more time, and left this.

## What was tried
| rule | calls that failed, or peers found down, in a simulated minute at 0.7 s |
| --- | --- |
| twice the second longest round trip, which fades with each pong | 90 |
| the same, fading once a second | 22 |
| **each false alarm but the first doubles the timeout; eight calm seconds halve it** | 0, in 200 seeds from 0.5 to 0.84 s |

A pong does not name its ping. After a repeated ping the next pong looks early, so measured round trips kept falling below the truth. A false alarm cannot mislead so.
With the last rule the script passed 48 times in 48, 24 of them as crowded as above.

## Cost, and what is left
After two pauses of 0.5 to 3 s in close succession, a peer's third is found after 1 s, and its fourth after 2. A leader is still found by its group's reports.
A connection must be taken within a second, so nodes with a longer round trip cannot connect anew.
