# The witness took a habit of etcd's client for a repeated event

At 9a19a819 the scene `gateways` failed once. A watch "from now" was created at revision 8259, heard nothing while a gateway was cut off, and 3 s later got the event of 8259 itself.

etcd's Go client does that. It resumes such a watch at the revision of its creation, and not after it (`nextRev = wr.Header.Revision` in `client/v3/watch.go`, 3.7.5). The server then owes that event.
All later events came once and in order.

The checker now allows just that first event, for watches of that client. So that a server which sent it unasked is still caught, other watchers now use one plain stream each,
never resume, and get no such allowance. The failed record was judged again, and not recorded again: every promise held.
