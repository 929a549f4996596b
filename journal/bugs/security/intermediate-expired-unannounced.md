# No alert came before the nodes' intermediate expired

**Found by** an independent tester (a model). The cluster stopped while `stratum_certificate_expiry_seconds` said that a year was left.

The gauge had only the end of the node's own certificate. It now has the end of the longest lasting path from there, through the node's chain and `ca.pem`.
The root counts too, since Go's and OpenSSL's clients refuse an expired one.

The test is `a_certificate_ends_with_the_longest_lasting_path_above_it`.
