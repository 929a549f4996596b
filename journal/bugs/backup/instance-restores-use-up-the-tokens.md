# Restores of instances made the whole backup unrestorable

Found by the customer's list: `instance_restores_use_up_the_tokens`.

## How it showed
After the equal of about 7,200 restores of instances, `stratum restore` refused every moment, since tokens would pass 2^53.

## Cause
Each raises the cluster's token floor by 10^12, and nothing was kept back.

## Fix
The restore of an instance is refused once the floor is five steps past the highest `--floor`. More than a thousand steps are then left for recoveries and whole restores.

## Options not taken
- *No step for a copy under another name.* Clients may move to the copy, so its tokens must pass its source's, and a later recovery's must pass the copy's.
  With the copy's floor unrecorded, only the clocks would ensure that.
- *A floor for each name.* A nightly test uses one name, and still takes a step each time.

## Cost
A cluster has about 6,000 such restores in its life.

## Tests
The script.
