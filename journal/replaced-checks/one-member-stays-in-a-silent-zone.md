# One member of the MetaStore stays in a silent zone

`the_meta_store_leaves_a_silent_zone_so_that_a_reboot_does_not_stop_it` failed once no zone was given a majority. It waited for *all* members to leave the dead zone.
With three zones that puts three of five in one, which is the bug of `zones_in_turn_stop_meta_store`.

Its replacement demands that the zone begins with two members, and that one of them is replaced. It then reboots a live member and demands service, as before. With two dead members that reboot would stop the store.

What the system has lost: while the zone is away, the MetaStore has four live members where it had five. So it bears one reboot then, and no longer two at once. The old test did not try two.

A second reader (a model) found that weaker, since one member is also what the old code had on its way to none. As it asked, the test now waits 30 s more, and demands two, one and two members in the three zones.
