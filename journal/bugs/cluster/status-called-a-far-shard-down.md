# Status called a far shard down

**Found by** an independent tester (a model), on e48733ea. a3b352b3 has it too.

With 200 ms of round trip between one node and the rest, all served. But that node's status said `DOWN` and pointed to `recover`, and the others said that it did not answer.
Status gave each node 150 ms, wherever it was.

Each now also gets its recent round trip, up to 250 ms. A longer fixed wait would have made status late whenever a node had just been paused.
Beyond 400 ms a node still counts as silent, as it does for all purposes from half a second.

That is not enough. `status_calls_far_shard_down` passed three times, and then failed beside other tests, with "n6 does not answer". We have not traced that; the measured round trip fades, which may be why. It stays open.
