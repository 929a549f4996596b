# `ns lock` let a logout end a job that ran under `nohup`

Found by the customer's list: `ns_lock_defeats_nohup`, which is also the test.

The command caught SIGHUP to pass it on. A caught signal has its default action again after `exec`, so the job lost the ignoring, and was then sent the signal.

**Fix.** A signal that was ignored at the start is left alone. That goes for SIGINT in a script's background job too, and for `ns elect`. The mask comes from
`/proc/self/status`, since asking `sigaction` takes unsafe code. There is no cost.
