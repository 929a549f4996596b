# An idle watch's cursor was two seconds old when it was sent

Found by an independent tester (a model). Tested by `fresh_cursor_ends_before_retention`.

A watch read its stretch, waited up to 2 s for a change, and then sent the stretch from before the wait. So the cursor ended that much before the retention.
It now reads the replica's latest view after the wait.

Cost: one more brief read for each idle watch in each wait, with no round trip.
