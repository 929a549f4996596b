Replaced by [one life for each voter](../../decisions/log/a-voter-is-one-life.md). What is called open below was so at the time: [the known issues](../../../docs/known-issues.md) have what is open today.

# A reboot waited for a new member whose disk had gone back

## How it showed
`stratum-sim upkeep --seed 94000837`, the one failure in 2,000 new seeds at be66d66. Two of the MetaStore's members were out, and the controller replaced one with a spare.
Nine seconds later that spare and another member lost power together, and the spare came back on a disk from before it was a member. The MetaStore then had no leader, though four of its
five nodes were up. No answer was wrong.

## Cause
This is from the seed's log. To the MetaStore the spare has an empty disk, and is no witness. So two of five are gone, one at the very moment that a third reboots, and that one
awaits a fourth, as [the guarantees](../../../docs/guarantees.md#5-without-a-majority-writes-are-refused-and-nothing-acknowledged-is-lost) allow. The simulation expects no wait, since the two that it took out had been gone
for long. It does not reckon with the replacement.

## What was tried
No fix. One would change whom a restarted member may believe, which is a change of protocol, and the seed came up too near the release for one. The simulation was not changed either.

## Test
`a_reboot_does_not_wait_for_a_new_member_whose_disk_went_back` is expected to fail. It first ran that seed, which any change of timing could have taken elsewhere.
It now scripts the same faults on a MetaStore alone, and must fail on each of ten seeds: after 55 s the rebooted member still awaits the dead one and the spare, by name.
Once the dead one is back, all go on and nothing is lost. `a_reboot_does_not_wait_for_a_new_member_that_reboots_too` is the same scene with the spare's disk left alone, and passes.

## Attacked
Another reviewer ran the seed on 0554a2cf, and compared. Both fail with the spare not admitted, and the rebooted member awaiting it and the dead one. The scene allowed 60 s where the seed had 55, and now allows 55.
It is then as strict, and also checks what is awaited, and the value. It has no shards and no controller, so a mend must be tried on the whole stack too.
