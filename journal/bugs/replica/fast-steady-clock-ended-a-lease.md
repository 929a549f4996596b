# A steady clock that ran 1.9% fast passed a lock on early

Found by the customer's list: `fast_steady_clock_ends_lease`.

## How it showed
A rival got a lock over a second before the holder's lease of 120 s could have ended.

## Cause
Leases run on the expiry leader's steady clock. The margin was 0.7 s, whatever their length.

## Fix
Each timeout gets 2% more, which is the drift that read leases assume too.

## Cost
A dead client's lease or session lasts 2% longer.

## Test
`fast_steady_clock_ends_lease`, in `testing/defects/mended`.
