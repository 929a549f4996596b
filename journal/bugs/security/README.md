# Bugs: TLS and rights

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [C2: a client could use another's session](c2-session-of-another-client.md)
- [C2: a similar name could use a session from before an upgrade](c2-sessions-from-before-an-upgrade.md)
- [C3: a revoked key went on working](c3-revoked-keys-work.md)
- [C9: a revocation deleted a key beyond its sender's rights](c9-revocation-deleted-a-foreign-key.md)
- [A revocation deleted a key beyond its sender's role](revocation-beyond-a-role.md)
- [A review of users, the gateway and certificates' subjects](review-of-users.md)
- [C10: every user of the machine could read data and backups](c10-data-readable-by-all.md)
- [C10: a restored watch named deleted nodes that an ACL hid](c10-watch-named-hidden-deletions.md)
- [A restart revived a revoked key](restart-revived-keys.md)
- [Revocation lists that were made with `openssl` were ignored](lists-made-with-openssl.md)
- [A connected recursive watch named nodes that its client could not list](live-recursive-watch-named-hidden-nodes.md)
- [`access revoke` succeeded while a node kept the right](revoke-did-not-wait-for-nodes.md)
- [Commands trusted a revoked node, or could not read the list](commands-trusted-a-revoked-node.md)
- [A grant passed from a dropped instance to its namesake](grant-outlives-dropped-instance.md)
- [An open etcd call kept the rights of a removed user](open-call-outlived-its-user.md)
- [Without TLS, anyone could set root's password after `auth enable`](http-port-set-any-password.md)
- [One permission of a shared role ended every node](role-filled-memory.md)
- [The gateway judged calls by the wrong identity](gateway-missed-tokens.md)
- [A token outlived `auth disable`](token-outlived-auth-disable.md)
- [Wrong passwords kept other clients from logging in](guesser-kept-others-out.md)
- [A removed client kept its ZooKeeper session by saying hello](hello-renewed-without-login.md)
- [A node that was cut off served a removed client without limit](cut-off-node-kept-grants.md)
- [A writer of one prefix kept another's lease alive, pinned it or revoked it](lease-of-another-prefix.md)
- [Callers with no credential had a real client evicted](strangers-evicted-clients.md)
- [A lease with no owner was denied to its holder](ownerless-lease-denied-to-its-holder.md)
- [`instance drop` succeeded while a node could still serve the instance](drop-succeeded-beside-a-node-that-served.md)
- [The Python client trusted a revoked node](python-trusted-a-revoked-node.md)
- [A token's age went by one node's wall clock](tokens-by-one-wall-clock.md)
- [A client's certificate of version 1 was refused](version-1-client-refused.md)
- [A full server let a live client's session expire](full-server-expired-a-password-client.md)
- [A certificate with a negative serial number could not be revoked](negative-serial-not-revoked.md)
- [Running clients went by the files that they had started with](clients-kept-their-first-files.md)
- [A certificate of version 1 from an intermediate was refused](version-1-from-an-intermediate.md)
- [A reader learnt who holds a hidden node, and from where](reader-saw-past-acls.md)
- [A backup's reader could log in by SASL](backup-reader-logs-in-by-sasl.md)
- [A full server hung up during a login, and kazoo gave up](full-server-ended-a-login.md)
- [Any client could take over an imported session](imported-session-taken-over.md)
- [The lease that `Lock` granted had no owner](locks-lease-had-no-owner.md)
- [In doubt, tokens went by one node's wall clock](token-by-own-clock-in-doubt.md)
- [The Python and Go clients missed a revoked upper intermediate](clients-missed-a-revoked-intermediate.md)
- [The Python and Go clients kept connections past a certificate's end](clients-outlived-certificates.md)
- [A certificate of version 1 below a cross-signed intermediate was refused](cross-signed-version-1-refused.md)
- [The Go and Python clients took a client's certificate for a node's](clients-took-a-client-for-a-node.md)
- [`stratum certs` misnamed an authority whose name repeats an attribute](authority-misnamed.md)
- [No alert came before the nodes' intermediate expired](intermediate-expired-unannounced.md)
- [An expired intermediate in `ca.pem` went on vouching](expired-intermediate-in-ca-file.md)
- [Logins failed at 0.8 s of round trip](login-over-slow-links.md)
- [Gaps around the fixes of certificates, imports and missed events](gaps-in-the-fixes-of-certificates.md)
- [Two opposite commands left a late grant or password valid](opposite-commands-voided-nothing.md)
- [An expired upper intermediate vouched, and a P-521 authority could not revoke](upper-intermediate-and-p521.md)
- [The restored copy of a cluster with TLS had none](restored-copy-had-no-tls.md)
- [Three gaps in the fixes of imports and restores](gaps-in-imports-and-restores.md)
- [A drained node went on serving a client whose rights were removed](drained-node-kept-a-revoked-right.md)
- [A restart during an outage brought a revoked right back, and opened `recover` to anyone](restart-forgot-the-grants.md)
- [The audit log was neither whole nor true](audit-log-was-neither-whole-nor-true.md)
- [A client that logged in by password went around a layer's policy](login-went-around-a-layer.md)
- [The audit log said only `failed` of rights that were saved](audit-said-failed-of-saved-rights.md)
- [Peers did a revoked client's work for a drained or removed node](peers-trusted-a-node-that-was-gone.md)
