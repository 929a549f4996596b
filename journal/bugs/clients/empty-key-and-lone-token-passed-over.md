# An empty partition key, and a token with no lock, were passed over

Found by an independent tester (a model). In both, bad input read as an option that was not given.

| what showed | cause | now | test |
| --- | --- | --- | --- |
| A watch of the partition `""` gave the whole table, by HTTP, the command and the Rust client. | gRPC's request says "the whole table" with an empty key. | It is refused, as a scan of it is. Go's field is documented as empty for the whole table, and stays so. | `empty_partition_watches_whole_table` |
| `table put --token 7` with no `--fence` wrote unfenced. | The flag shared its field with `STRATUM_FENCING_TOKEN`, which must be passed over. | The flag needs `--fence`, and the environment is read only for that. | `token_without_fence_is_ignored` |
