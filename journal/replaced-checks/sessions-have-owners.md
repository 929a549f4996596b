# Imports that now name their sessions' owners

[With TLS, an import that does not is refused.](../bugs/security/imported-session-taken-over.md)

| script | what changed | why that is as strict |
| --- | --- | --- |
| `imported_session_taken_first` | It gives the old command first. Only if that asks for owners does it name them: the intruder for all other sessions, and the owner for this one. | The same intruder comes first, and the lock must stay. The owner must now get its session, too. |
| `imported_session_taken_over` | It names the owner, and both intruders that may write. | So those two are still kept out only by the owner's having come first. The reader is kept out as before. |
