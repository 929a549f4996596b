# A token outlived `auth disable`

Found by the customer's list: `etcd_token_outlives_auth_disable`.

## How it showed
After `auth disable` and `auth enable`, an earlier token still wrote. In etcd it is invalid.

## Cause
A token is not stored. It was signed only with the secret and the password.

## Fix
The users' register counts each `auth disable`, and the count is signed too. A count of zero signs as before, so tokens outlive the upgrade.

## Cost
Earlier builds refuse the field, so the count begins with format 4.

## Tests
The script.
