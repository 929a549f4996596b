# The JSON gateway put several of a watch's answers in one chunk

## How it showed
OpenStack's etcd3gw heard no event, and no error. Its thread had died of "Extra data".

## Cause
It reads each HTTP chunk as one JSON value, since etcd flushes after each answer. Our gRPC replies that are ready together share a frame, and each frame became a chunk.

## Fix
Each answer of every stream is a chunk. Those that are ready together are still turned into JSON at once, and leave in one write.

## Test
`etcd_json_watch_joins_answers`, which reads the chunks themselves, and so needs no outside client.
