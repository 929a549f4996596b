# Tests from before persistent watches were recorded

[Such a watch now goes through the log.](../bugs/databases/watch-told-of-a-deletion-that-never-was.md)

| test | what changed | why that is as strict |
| --- | --- | --- |
| `a_frontend_remembers_only_so_many_deletions`, and `a_deletion_is_told_of_though_a_node_that_the_client_may_not_read_has_taken_its_place` | The client sets its persistent watch before it leaves. It only claimed one when it came back, which no library does. | They demand the same events past the horizon. |
| `a_read_behind_a_write_sees_no_half_of_a_session_that_came_and_went_meanwhile` | It sets its watch just before it has all writes refused, and not just after. | The write, the read and the verdict are the same. |

The first two's old scene cannot be kept beside `a_watch_past_the_horizon_hears_of_no_deletion_that_never_was`. All three claimed an unknown watch on an absent node, and that one demands the opposite answer.

`past_the_horizon_a_watch_from_before_format_8_hears_of_each_deletion_that_it_may_have_missed` demanded the guess "deleted" in format 8. Its scene and verdict stay for format 7, as
`until_format_8_a_watch_past_the_horizon_hears_of_each_deletion_that_it_may_have_missed`. In format 8, `past_the_horizon_a_watch_from_before_format_8_is_told_no_guess_and_ends_its_session`
demands that the client is told of its expiry instead, so the deletion still does not go by in silence.

## An independent reader's verdict on the last paragraph

The reader is a model that wrote none of this, and only read the tests. **They are as strict, but for one case.** The test of format 7 has the old paths and the old verdict.
That of format 8 forbids the guess, and demands the hang-up, the expiry, and a lock that outlasts them and then goes.

The old test also demanded, in format 8, that a watch with no record on `/quiet/never` is told nothing, and stays connected, since its parent lost no child.
This file of tests now demands that only in format 7. Add that path to a test of format 8, which must keep its session.
