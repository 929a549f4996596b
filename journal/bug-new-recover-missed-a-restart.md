# `recover` took a damaged store for sound after its node's restart

## How it showed
In the simulator, in an attack on [the choice of a store](bug-new-recover-spread-a-damaged-store.md). The node of a damaged store was killed at random while another was slow. On one seed of twelve
that store replaced a sound one, with no caveat. On five more `recover` chose it, and then failed.

## Cause
`recover` has each store play out, and then asks which await an audit. After a start, one that has met damage awaits none until it is tried again. So if the start came between the two, it passed for sound.

## Fix
The choice is made again if the chosen node's incarnation has changed since it was told to play.

To ask each node as soon as it had played was tried first, and was not enough: `recover` may be busy with lost children for seconds before it takes the answer.

## Tests
`recover_takes_no_store_for_sound_whose_node_has_started_again` failed without the fix on each of eight seeds.
That was before `recover` asked the chosen store for a digest, which catches this scene too: the test now passes with the check taken out.
It does not ask a store that is behind the trim point, so the check stays. No test shows that case.

## Cost
No message changed. If the stores had played for over a minute before such a start, the command fails and must be repeated.

## What is left
Only read: a replica also starts over when its store's disk has failed and works again, and that need not change the incarnation.

## Attacked
Only read, by a helper who wrote none of it, and nothing more was found. The check comes before the digest is asked for, and its failure is retried for a minute.
Another ran 120 seeds of a scene that is not kept. The damaged store's node was killed three times at random during the choice, while another was paused. On 90 the log was trimmed past every store. The damage never spread.
