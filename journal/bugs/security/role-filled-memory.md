# One permission of a shared role ended every node

Found by the customer's list: `role_permission_fills_memory`.

## How it showed
A permission with a key of 380 KB, for a role of 3,000 users, took 4.5 GB of each node, and again at each start.

## Cause
Each user had its own merged copy of its roles' ranges, and a permission's key had no limit.

## Fix
Users share their roles' ranges, so a cluster that has stored such a role starts. A new permission's key may be as long as any key. A change that would fill the register is refused
while there is still room to take something away.

## Cost
A check searches each of the user's roles, and no longer one list.

## Tests
The script, and `the_users_of_a_role_share_its_keys`.
