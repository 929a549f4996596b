# The audit log was neither whole nor true

Found by the customer's list. Each row names its test.

| what was wrong | cause | fix | test |
| --- | --- | --- | --- |
| 1,570 lines were dropped, and the log said one | The count went through the queue that was full, and a filter could drop it. | The log's thread writes it straight out, with the target `audit`. Lines that the sink refuses count too. | `audit_hides_dropped_lines` |
| Denials of leases, of logins to the namespace and of administration had no line | They asked `Permit::allows`, or the store. | They go through `check` or `note_denial`. | `audit_misses_denials` |
| A drop whose condition failed was `done` | Every `Ok` was. | `audited_if` is told the outcome, and logs `unchanged`. | `audit_says_done_for_undone` |
| An administrator appeared as an address | The login was thrown away after its check. | The request goes on with the login's permit. | `audit_omits_who_logged_in` |
| A grant could be hidden | An action was cut at 4,096 characters, and a body of over 64 KiB, even of spaces, was not logged. | Every body is logged, in `continued` lines if need be. | `audit_cuts_long_action` |
| A column's name drove an operator's terminal | `table describe` printed it as it was. | Control characters are escaped. | `describe_prints_control_characters` |

`allows` stays public, since seven callers in four crates use it to choose what to show. Its comment now says so.
