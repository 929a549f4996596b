# `backup wait` retried a refused login for an hour, in silence

Found by an independent tester (a model): `backup_wait_hides_refused_login`, which is the test.

It outwaits every error, since nodes may be restarting. Once `auth enable` guarded the HTTP port, a script with no login met that. A 403 now ends the wait.
