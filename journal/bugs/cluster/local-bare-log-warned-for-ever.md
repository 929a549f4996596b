# Status warned for ever of a bare log on one node

**Found by** an independent tester (a model), on e48733ea. a3b352b3 has it too.

After `log switch --only-on`, the four former servers each reported "only n4 serves this log". Status took that for a wait, so `status --check` never passed again.
We had mended the same mistake in `/healthz`. That test printed status's findings, and did not judge them.

Status now takes a bare log's problems only from its servers. `local_bare_log_fails_others_health` demands no warning.
