# Any client could take over an imported session

Found by the customer's list.

## How it showed
A client that may only read computed a session's password, resumed it, and closed it. That freed another's lock.

## Cause
ZooKeeper derives the password from the session's ID, which every `Stat` of its nodes shows. The password alone decided.

## Fix
With TLS, the first name that resumes an imported session adopts it, from format 6 on. To resume one that has nodes takes the right to write, in any format.
Anyone else is treated as if the password were wrong, and renews nothing. The frontend checks that, and the command takes effect only if the session has not moved since.

To hand the owner a new password in its welcome needs no name. But a welcome that is lost would then cost a live client its session.

## A writer that came first
A writer that came before the owner still got the session. ZooKeeper's files hold only a session's ID and timeout, and not whose it is. So two sources in which different clients own it give the same files,
and both clients send the same hello. Any rule admits both, or neither. To admit neither is to import no sessions.

A second reader (a model) could not refute that, by reading. An ACL need not name the owner. To put off a close until the import's minute is over would pass the script, but the intruder would still hold the session.
Only the operator can add what is missing. So from format 8 an import with TLS is refused until `--session-owner` names who may adopt each session, or `--expire-unowned-sessions` says that nobody may.
A session that an older importer staged can be adopted by nobody.

To import without the option, and let nobody resume, would have kept the old command running. But its user would learn of that only when every client lost its session.

A session that was resumed before format 6 is adopted at its next reconnect.

## Cost
One more barrier when an imported session reconnects. Its client must keep its name.

## Tests
`imported_session_taken_over` and `imported_session_taken_first`. [Both now name owners.](../../replaced-checks/sessions-have-owners.md)
