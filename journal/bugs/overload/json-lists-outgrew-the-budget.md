# Lists through etcd's JSON gateway outgrew a client's budget

Found by the customer's list: `one_client_outgrows_its_budget`.

## How it showed
One reader that listed 190,000 short keys from 32 connections grew a node by 336 and 655 MB, on a budget of 160.

## Cause
Each answer was decoded whole into a tree of values, with a map for each key. It was charged four times its length for that.

## Fix
A message of over 4 KB is turned into JSON field by field, and its lists item by item.

## Cost
A large answer's fields are scanned twice.

## Test
The script, which now also checks one long list against a short one.
