# Before format 5, a lease's end in doubt was restored too early

Found by an independent tester (a model): `upgrade_in_doubt_restores_later_lease_end`.

## How it showed
In an upgrade, with two of five nodes down and one slow clock, a lease ended. A restore lacked its key at a moment when it was there.

## Cause
Before format 5 an entry cannot tell of a doubt. Commands were refused for that reason, but the layers' own entries went on.

## Fix
Those that change a database's rows wait too: the ends of leases and sessions, the steps of jobs, and splits. The expiry leader's claims and probes go on, so renewals do.

## Cost
In that state a dead client's lease stays until the clocks agree, or a node returns. No upgraded node takes a write meanwhile anyway. An expiry leader of the old release does as it did.

## The first fix stopped expiry
An independent tester (a model) found that a clock 0.8 s wrong kept a dead lease for good: `small_doubt_in_upgrade_stops_expiry`. The expiry leader waited the doubt out inside its loop.
That pause passed for a stall of the log, which puts every deadline off. It now waits in the probe that comes before each run of expiries, beside the loop.
A doubt that begins within one unbroken run of expiries is not noticed.
