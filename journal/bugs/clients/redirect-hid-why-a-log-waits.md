# A redirect hid why a bare log waits

Found by CI. `all_servers_go_back_before_trimmed_seal` failed now and then, and in five of six runs of e864ecb3 on a busy machine. The append was rightly refused, but said only that the log was not open on the node asked.

## Cause
The client tries nodes in turn, and reported what the last one said. One in six of those only names the log's hosts.

## Fix
If the last answer is such a redirect, the error also has the last reason that another node gave.

## Test
`all_servers_go_back_before_trimmed_seal`, unchanged.
