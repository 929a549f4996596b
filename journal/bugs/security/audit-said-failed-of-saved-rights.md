# The audit log said only `failed` of rights that were saved

Found by an independent tester (a model).

## How it showed
With one node down, a call that made a client an administrator was logged as `failed`, with "503 Service Unavailable". The client was an administrator.

## Cause
That answer means "saved, but not confirmed by every node". The log took the status, and dropped the words.

## Fix
A failed change of rights is logged with the words that its caller got. Other calls still have only their status, since a failure's words may repeat a backup's URL.

## Test
`audit_says_failed_for_saved_rights`.
