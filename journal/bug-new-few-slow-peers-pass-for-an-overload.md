# A few slow peers pass for an overload (open)

## How it showed
In an attack on [D1's fix](bug-d1-collapse-after-a-cut.md), in the simulation, with 20 seeds a row. After 40 to 60 s of trouble with some of a
node's peers, another one was paused.

| trouble | longest time to notice | new peers were limited in |
| --- | --- | --- |
| three quiet peers answer after 0.25 s | 1.2 s | 14 seeds |
| three quiet peers answer after 0.45 s | 2.3 s | 20 |
| three answer after 0.9 or 2 s, or are paused again and again | 0.6 s | 0 |
| eight are paused for 2.5 s, again and again | 4.8 s | 20 |
| the same, and nothing is sent to the other one | 9.6 s | 20 |

It lasts for as long as the trouble does. No answer is wrong, since health only decides when to act.

## Cause
[The pace](../base/net/src/pace.rs) counts late peers, however many others are prompt.

## Why it is left
Asking for a share of the peers is the likely fix, and was not tried. It would also change when a real overload is recognised, which only runs on
hundreds of nodes can judge, and the machine was not free for those. The collapse that the pace prevents is the worse bug.

## Test
`three_slow_peers_among_forty_do_not_put_off_the_finding_of_a_pause` is expected to fail.
