# `stratum certs` misnamed an authority whose name repeats an attribute

**Found by** an independent tester (a model). a3b352b3 has it too.

With an authority named `DC=net, DC=example`, `certs revoke` wrote a list under another name. The Go and Python clients go by the name, and went on trusting the revoked node. Certificates were misnamed too.

rcgen keeps a name as a map by attribute type. What it makes now gets the authority's own bytes as its issuer, and is signed again.
To refuse such an authority would have been shorter, but its lists did work at the nodes, which go by the key. An older list is mended by the next `certs revoke`.

OpenSSL still passed over the list, which named its signer by a hash of our own choice. It now has the key ID from the authority's certificate.

The test is `an_authority_whose_name_repeats_an_attribute_issues_and_revokes_under_that_name`.
