# `shard replicas` waited for ever on a confined shard

Found by reading, as a lead on the customer's list.

The command records a wish and waits for the controller, which never moves a shard that `--only-on` has confined to one node.
It now refuses, and names the switch that frees the shard. It also stops waiting if the shard is confined meanwhile.

The test is `a_confined_shard_refuses_more_replicas`.
