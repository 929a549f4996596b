# The Python client's tunnel failed where gRPC had connected

Found by an independent tester (a model): `python_tunnel_stuck_on_dead_address` and `python_tunnel_dies_with_main_thread`.

## How it showed
Once `ca.crl` listed anything, a client could not connect if its host name's first address was silent, or if the main thread had ended. Writes from `atexit` handlers failed.

## Cause
The tunnel came with the fix for revoked nodes. asyncio tries addresses one after another, and resolves names in a thread pool that Python shuts down with the main thread. `weakref.finalize` closed the tunnel at exit, before earlier handlers ran.

## Fix
The tunnel resolves names on its own thread, begins another address every 250 ms, and takes the first at which a trusted node ends the handshake. asyncio's `happy_eyeballs_delay` would not do: it needs the pool, and a paused node wins its race, since the kernel still accepts. Nothing closes a tunnel at exit.

## Cost
Python 3.12 starts no thread for an exit handler, so calls from there use the nodes that the client has already.

## Tests
The two scripts, on Linux with Python 3.11. The paths for 3.12 and for other systems were not run.
