# Gaps around the fixes of certificates, imports and missed events

An independent tester (a model) found these at e694e485. Each is named for its script. Only the two of imports are new since 19faeba8.

| script | cause | fix |
| --- | --- | --- |
| `connection_outlives_its_intermediate` | A connection was checked again only when its own certificate ended. | It is checked whenever one of its chain does. [The Go client had the same gap](clients-outlived-certificates.md). |
| `go_client_ignores_version_1_list` | Go's parser refuses such a list, and an open connection goes on while a file cannot be read. | The client decodes the list's few fields as ASN.1. |
| `import_keeps_forbidden_lock` | The bookmark's lock was named after a first line that was then denied. | While nothing is imported, it follows the first line. [That lost the fence](../clients/imports-fence-too-wide-or-lost.md). |
| `python_misses_revoked_upper_intermediate` | OpenSSL's chain ends at the first certificate that is in `ca.pem`. | [Fixed later](clients-missed-a-revoked-intermediate.md). |
| `python_writes_to_expired_node` | Nothing looks at a node's certificate after the handshake. | [Fixed later](clients-outlived-certificates.md). |
| `import_needs_every_shard` | A fence is raised on all of a table's shards. | [Fixed later](../clients/imports-fence-too-wide-or-lost.md). |
| `zk_overlapping_watches_hear_twice` | Each watch is set again at a moment of its own. | [Mended later.](../databases/overlapping-watches-heard-twice.md) |
