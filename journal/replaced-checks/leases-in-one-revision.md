# Two checks expected a lease's end to take several revisions, and one administered without a password

From format 4 [a lease's end is one revision](../bugs/databases/half-ended-lease.md).

- `a_lease_of_very_many_keys_ends_at_once_and_loses_them_in_steps` required at least four. It still does in format 3, and now also runs in format 4, where it requires exactly one.
- `a_revocation_whose_last_step_has_been_compacted_away_names_no_other_revision` needs a last step with a revision of its own. It runs unchanged in format 3. In later formats the same scene must be answered with exactly the revision of the lease's end.

`a_restore_that_has_ended_is_not_given_again_and_revives_no_rights` gave commands after `auth enable`, [which now take a password](../bugs/security/http-port-set-any-password.md).
It gives root's, and asserts what it did.
