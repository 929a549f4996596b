# Two floods on a narrow link ended live leases

Found by an independent tester (a model): `two_floods_expire_gateways_leases`.

## How it showed
At 8 Mbit/s, one client's floods through both ports of a gateway ended other clients' renewed leases of 2 and 3 s. The streams' sockets held up to 1.3 MB.

## Cause
A stream's window aimed at one and a half times the least of its last seven round trips. Those had waited behind the other stream and the other direction, so four ends raised each other's targets.

## Fix
The target goes by the least round trip of the stream's life, and the window may fall to 32 KB, in place of 128. It falls below 128 only if it was full, since a late beat shows a pause more likely than a narrow link.

That least alone would strangle a busy stream whose route has become longer. So seven samples in a row that miss the target at the smallest window raise it to a little over their least.
It rises again only for samples of twice the target, which a few ends cannot cause each other.

We first kept the factor of one and a half. The script passed, but a model of four streams that open one after another beside a flood had round trips of a second: each took the last one's queue for its distance.
The factor is now nine eighths, which gives 0.3 to 0.4 s there, and 0.7 s with eight streams. To fill a far link with so little slack, a frame has 256 KB at most, and the window grows by half while no queue shows.

| option, reasoned | why not |
| --- | --- |
| Raise the least only while the stream is quiet | A busy stream is never quiet. |
| Drain the queue now and then, as BBR does | All four ends would have to do so at once, and every call would wait for it. |
| The kernel's least round trip | A proxy hides the distance from it. |

## Cost
On a quick link, none that shows. In three runs each, by turns, a gateway gave 1.10 to 1.22 million small reads a second before, and 1.14 to 1.19 after. With values of 500 KB it gave 392 to 471 MB/s before, and 457 to 489 after.
A busy stream whose route grows a second time, by less than 2.5 times, keeps the smallest window until the gateway next moves.

## Tests
The script, `ends_that_share_a_link_do_not_take_each_others_queues_for_distance` and `it_fills_a_link_again_whose_route_has_become_longer`.
