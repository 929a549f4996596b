# A relay that woke from a pause threw clients off their new connections

Found by an independent tester (a model): `zk_woken_relay_takes_session`.

## How it showed
20 of 100 clients that had given up at a paused relay, and resumed elsewhere, were disconnected when it woke.

## Cause
A frontend drops a hello only if the client's close is there too. A relay passed the hello on first, and the close afterwards.

## Fix
If the client has closed by the time that its tunnel is ready, its hello only renews the session, as at a full relay. Four-letter words are relayed as before.

## Cost
None.

## Tests
The script.
