# Checks that expected a damaged store to pass for an empty one

A store that will not open now stays in its place, and every read of it fails. Three checks relied on the old behaviour.

| check | it required | it now requires |
| --- | --- | --- |
| `a_rocks_store_that_cannot_be_opened_is_set_aside` | an empty store, and the files in `s1.damaged` | as `a_rocks_store_that_cannot_be_opened_stays_until_it_is_replaced`: every use fails, and the files stay until a whole replacement is installed |
| `nothing_that_was_set_aside_is_ever_deleted` | the rows are in the folder that was set aside, after a bad or missing `current` | as `a_store_that_cannot_be_opened_is_whole_once_the_cause_has_passed`: the rows are in the store itself, after both faults |
| the simulations' `NoFalseAlarm` | no replica calls its store damaged, even if a fault flipped a bit in its file | at most one such alarm for each opening of a file with a flipped bit |

The simulated disk says which files have a flipped bit, so the store's own verdict excuses nothing. A run in which no such file is opened still allows no alarm.
