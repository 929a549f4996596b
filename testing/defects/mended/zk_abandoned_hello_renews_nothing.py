#!/usr/bin/env -S python3 -B
"""A client keeps trying to resume its session of 4 s, and has given up each time before the node reads its hello, as in a storm.

docs/namespace.md: each hello "renews its session as soon as it is read". So after 10 s of that the session must be alive.
"""
import socket
import time

from lib import Cluster, verdict
from lib.compat_clients import Session
from lib.wire import i32, i64, string

cluster = Cluster(nodes=1)
address = cluster._address(None, "zookeeper")
session = Session(address, seconds=4)
session.hang_up()
for _ in range(40):
    with socket.create_connection(address) as connection:
        time.sleep(0.25)
        # The flag holds it back, so that it arrives together with the close.
        connection.send(string(i32(0) + i64(0) + i32(4000) + i64(session.id) + string(session.password)), socket.MSG_MORE)
verdict([Session(address, resume=session).is_expired and "the session expired"], "the session is alive")
