# Checks that changed with time by a majority's poll

| check | change | why |
| --- | --- | --- |
| `a_sequencer_that_wakes_during_a_recovery_acknowledges_no_lost_write` | The sequencer reads the time just before it is frozen. The assertions and seeds are the same. | The scene needs an append in the 20 ms before the network heals. A quiet node now asks for the time first. So it appended nothing then, and the kill that follows its write fell in the middle of `recover`, which failed and said why. |
| `an_epoch_that_was_begun_by_clocks_that_were_ahead_has_the_moments_after_their_correction` | It is no longer expected to fail. | It is mended. |
