# Two opposite commands left a late grant or password valid

Found by an independent tester (a model), with a proxy that held a request back.

| what showed | cause | test |
| --- | --- | --- |
| `access grant` got no answer. `access revoke` said that the right was never given. The grant then arrived, and made an administrator. | `revoke` looked first, and sent nothing if the right was not there: just when there is something to void. | `revoke_does_not_void_late_grant` |
| A late `access password` brought back a user that `etcdctl user delete` had deleted, or undid `etcdctl user passwd`. | Tickets were voided by a layer of the HTTP port. etcd's port changes users too. | `late_password_revives_deleted_user` |

## Fix
`revoke` always sends its change, and complains afterwards. A change at etcd's port voids the tickets and rewrites the users first,
so that it stops a late command even if it is itself rejected, as the deletion of a user that is not there yet is.

At first every change did so. Another tester showed that 15 changes of roles a second then kept `access password` out, since its hashing takes 150 ms: `etcd_role_calls_starve_access`.
Now only the changes that an operator's command could undo void tickets.

## Cost
Two more writes of the MetaStore when etcd's port adds or deletes a user, or changes a password. By reading, an administrator who deletes many users a second there still delays `access password`.
