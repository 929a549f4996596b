# Another cluster acknowledged a client's write

**Found by** the customer's list.

## How it showed
A removed node's machine was used again for a staging cluster. A client that had been idle still had that address in its routes. It read staging's rows, and wrote there.

## Cause
No call said which cluster it was for. The one sign, a session that the cluster did not issue, was taken for a restore.

## Fix
Routes come with the cluster's ID, and every later call bears it as metadata. A node with another ID, or with none yet, refuses before it reads the call, so the client knows that nothing changed.
It is checked once for a stream, so a pipelined call pays nothing.

A restore makes a new ID at the old addresses, and clients must follow that. These rules were weighed:

| the client takes a new ID | why not |
| --- | --- |
| from any node | That is the bug. |
| from any seed | Seeds are removed and used again too. One of three would take the client along. |
| if that cluster was restored from its own | Staging is often just that. |
| **from most of its seeds, or three** | Chosen. A restore onto fewer than that needs a restart of the client, which the guide asks for anyway. |

## What is left
A client of 0.8.0 names nothing, and a node of 0.8.0 checks nothing. A client that is started with seeds of two clusters takes whichever gives it routes first.
If its seeds pass to another cluster while the old one lives, its open streams to the old one serve until its routes are fetched again.

## Tests
`clients_follow_old_route_into_other_cluster`, `clients_follow_a_restore`, and for all four clients `follows_no_route_into_another_cluster` and `follows_most_of_its_seeds_to_a_restored_cluster`.
