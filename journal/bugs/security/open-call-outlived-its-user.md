# An open etcd call kept the rights of a removed user

Found by the customer's list: `etcd_open_call_outlives_user`.

## How it showed
An administrator opened a call, was removed, and then sent the request, which set root's password.

## Cause
The token, and the right to administer, were checked when the headers came. The request may come at any later time.

## Fix
The login is checked again when the request is whole, and again after a new password's slow hash. The HTTP server checks a path's need again after the body.
Questions about users read them after the request, too.

## Cost
One look at the users for each call that has no certificate.

## Tests
The script.
