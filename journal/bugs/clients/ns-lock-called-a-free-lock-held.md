# `ns lock --wait 0` called a free lock held

Found by the customer's list: `ns_lock_wait_zero_says_held`, which is also the test.

The timeout stood round the calls that join the queue too, and any timeout was called "held by another". A failover would have given the same false words.

**Fix.** The command gives up only when the time is over and a listing has just shown another node ahead. With no cluster it ends as the other commands do, when its
session does. So it may take longer than `--wait` to fail.
