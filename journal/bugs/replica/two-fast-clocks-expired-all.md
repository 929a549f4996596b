# Two fast wall clocks and two pauses deleted every row with a time to live

Found by the customer's list: `two_fast_calendars_expire_all`.

## How it showed
Two of five wall clocks were a day ahead. Two right nodes were paused for two seconds, and rows with an hour to live went at once.

## Cause
A node took the median of those who answered. Of three answers, two were wrong.

## Fix
A time counts only if a majority of all the servers shows it. [The decision](../../decisions/replica/time-by-a-majoritys-poll.md) has the cost, the model and what failed.

## Test
`two_fast_calendars_expire_all`, in `testing/defects/mended`.
