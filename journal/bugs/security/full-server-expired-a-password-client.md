# A full server let a live client's session expire

Found by the customer's list: `full_server_expires_password_client`.

## How it showed
A client with a password and no certificate lost its node, kept trying a full server, and lost its lock.

## Cause
An earlier fix stopped hellos without a login from renewing sessions, so that a removed user keeps none. A full server offered no login.

## Fix
A full server takes such a caller through the same welcome and login as any other, renews its session, and hangs up. A removed user fails the login, and renews nothing.

## Cost
A login's work for each try. The client sees a connection that ends at once.

## Tests
`full_server_expires_password_client`.
