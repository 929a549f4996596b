# What testers found in and around the fixes of format 5

Independent testers (models) read each group of fixes, and tried to break it on real processes. These finds came too late for a fix. Their causes are from reading.

| script | new with the fixes? | cause |
| --- | --- | --- |
| `fast_clocks_drag_the_time` | no | `Clock::follow_poll` counts the log's time on by at least the node's own measure, even where two sure polls show less. |
| `upgrade_in_doubt_restores_later_write` | yes | Before format 5 no entry can say that its time is in doubt, and the vote no longer guesses. We kept the fix, since the guess expired rows early. |
| `token_by_own_clock_in_doubt` | no | The tokens' clock takes only a sure reading, and without one goes by its own wall clock. |

## Leads, with no script
- In doubt a row shows the earliest end of its life, so an export and an import may shorten it.
- The poll of the time may refuse all writes above a second of round trip.
- A second `instance drop` says that there is no such instance, so it cannot confirm a first that a node missed.
