# One client shut all others out of the nodes that relay

Found by the customer's list: `relayed_clients_lose_file_ration`.

## How it showed
With the replicas short of files, not even root got through a relay.

## Cause
The port for peers closed every tunnel as soon as rationing began, before it knew whose that was.

## Fix
It passes the ration on to the frontend, which applies it to the client. It closes a tunnel only where a port for clients would have closed the connection.

## Cost
None.

## Tests
The script.
