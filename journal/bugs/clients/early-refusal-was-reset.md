# curl lost a refusal that came before its request had ended

Found by running `http2_caller_is_always_told_200` on crowded cores: it failed 23 times in 40, with no status in place of 403.

## Cause
A request is refused by its head, before its body is read. If the body's last frame had not come by the end of the answer, `h2` reset the stream with NO_ERROR.
RFC 9113 allows that, and says that a client must keep the answer. curl 7.88 does not.

## Fix
A refused request's body is read and dropped first, if its stated length is at most 64 KiB and it does not wait for leave to send it. The script then passed 40 times in 40.
Larger bodies are still refused unread, since a stranger must not make a node take them.
