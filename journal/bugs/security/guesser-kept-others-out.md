# Wrong passwords kept other clients from logging in

Found by the customer's list: `etcd_guesser_locks_others_out`.

## How it showed
One stranger kept 1,000 guesses open, and some clients with the right password had no token after 20 s.

## Cause
Clients were hashed into 32 queues, and even a remembered password waited in its queue for a thread.

## Fix
Each client has its own queue, and only the first of each waits for a thread. A remembered password needs no thread. It still waits behind its own client's guesses, which would otherwise be quick.

## Cost
Callers without a certificate who share an address are one client, and so still share a queue.

## Tests
The script.
