# A Python program could hang as it exited

The example in `docs/transactions.md` once did not end, on a busy machine. Its stack showed the last collection of garbage in gRPC's `_Rendezvous.__del__`, waiting for a lock.

The client fetched a table's routes with a gRPC future. A daemon thread completes those, under the future's lock, and Python ends daemon threads wherever they are.
Routes are now fetched by a blocking call in a thread of their own, which has no such destructor.

A program that exits just after it has begun twenty fetches hung in 26 of 300 runs before, and in none of 300 after, with eight at a time on four cores.
