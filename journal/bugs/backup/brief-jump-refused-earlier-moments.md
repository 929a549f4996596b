# A brief jump of the clocks had the moments before it refused

Found by an independent tester (a model), in [the notes of leads](restore-after-clocks-were-ahead.md) before their release: `brief_jump_refuses_earlier_moments`.

## How it showed
The clocks were an hour ahead between two rounds. `--at` then refused the hour before the jump.

## Cause
The note took the new lead off the last round's time, which was a true one.

## Fix
It does so only if that time is ahead of the wall clocks too.

## Test
The script.
