# Three gaps in the fixes of imports and restores

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An owner lost its imported session. | `--session-owner` took a decimal ID for part of a name, and passed over an ID that no session had. | It reads both notations. A malformed, lone or unknown ID stops the import. | `session_owner_is_misread` |
| Anybody could read an instance that was restored from a cluster with TLS. | Only `restore` had [the check](restored-copy-had-no-tls.md). | The node that restores an instance refuses without TLS or `--insecure`, so HTTP's callers are covered too. | `restored_instance_has_no_tls` |
| A restored user lost SASL when etcd's call set a new password. | One method told both whether a password was meant for SASL, and whether SASL could use it now. For a sealed one those differ. | They are two methods. | `sealed_user_loses_sasl_by_new_password` |
