# A superseded member never heard that it was

*2027-01-08.* Seed 550000604 of `disasters`, at 151918b8. Nothing was lost.

A member was down while `recover` rebuilt the MetaStore, and was replaced. After its return it said for good that the store had no leader.

**Cause.** A reply with no answer gave it the new history as a hint, in its view. A later answer made it adopt that history, which supersedes its log.
But the view was then the same as before, so nothing woke the member's supervisor, which went on looking for a leader among its old peers.
We had guessed that it took a second recovery. One is enough.

**Mend.** Adopting a history always counts as a change of the view. `adopting_a_history_is_a_change_even_if_the_view_had_hinted_at_it` failed before.

The mend moves the seed's timing from its first recovery on, so the seed's passing showed nothing. We ran it with the mend switched on only for that node
and that history. Its trace was then the same up to the adoption, and it passed.
