Replaced in part by [one clock for expiry](one-clock-for-expiry.md). Terms, and renewals that stay out of the log, are as here.

# Liveness

## The problem
60,000 clients that ping every few seconds would be 20,000 log entries a second, so pings stay out
of the log. Then one node, the judge, decides from memory who has been silent. It can be wrong in
two ways: it expires a client that could not reach it, or a frontend tells a client that it is alive
after it was expired.

## The rules
| rule | without it |
| --- | --- |
| A judge takes a term through the log, and an expiry from another term is void. | A deposed judge's entry lands late. |
| An expiry is void for a watch that was started after the judge last looked. | It overtakes a reconnection that is in the log. |
| The judge runs a barrier every 200 ms. After a break of over 700 ms, everyone gets a full timeout. Every timeout is 700 ms longer, for the shorter breaks. | A paused judge wakes and expires all. |
| Before it expires anyone, it commits an empty entry. | Barriers pass while nothing commits, so nobody could have reconnected. |
| A renewal is confirmed only after a barrier shows the same term. | The successor has been counting since before that renewal. |
| A frontend counts a confirmation only when it has applied the judge's position. | The renewal came too late, and the frontend does not know. |
| The leader may replace a judge alone. Any other node needs a majority of claims. | One cut link unseats judge after judge, and nothing ever expires. |

We took out each of the seven in turn, and each time a test failed. For the fifth that was true
only once we had written a test for it.

Since [D4](../../bugs/replica/d4-dead-lock-never-freed.md), a break that slow commits explain is no outage, and mostly adds only its length.
Nor do stalls [keep a silent client alive for ever](../../bugs/replica/no-expiry-on-an-uneven-log.md).

## Options not taken
Reasoned, not measured.
- *Each frontend judges its own clients.* Someone must still judge those of a dead frontend.
- *The judge is whoever leads.* Leading is only a hint, and the leader's replica may be rebuilding.
- *The judge's heartbeat goes through the log.* That proves more than a barrier does, but one idle
  client would make the log grow for ever.
- *A list of the doomed, to refuse their renewals.* It is not needed: the judge answers nobody
  while an expiry is in flight, and gives up its term if it cannot learn how that ended.

## Cost
A renewal only sets a time. Watches are ordered by when to look at them next, and are moved only
when looked at, so about once a timeout. 60,000 clients that ping every three seconds took 2.7% to
3.0% of a core, with frontend and judge on one node and no sockets. A client is expired 0.7 to 0.9 s
after its timeout. That margin is all that allows for drift between clocks.

## Bugs that tests found
- **A dead client lived for ever.** A frontend that was cut off from the log could reach the judge, but
  could never count a confirmation, so it sent the same renewal again and again, and the judge
  counted each as new. A renewal now carries its age.
- **A test relied on luck.** The random test insisted that some judge saw a break, and after an
  unrelated change one seed kept the unharmed node as judge throughout. No promise was broken, in
  that seed or in 39 others. The test keeps its seeds, faults and checks, and now ends with one
  more fault, which no judge escapes.
