#!/usr/bin/env -S python3 -B
"""The scene of stopping_relay_drops_pipelined_answer, with clients that take a millisecond for each answer, and send more meanwhile.

The relay dropped their sockets 100 ms after its last answer. The next request then reset the connection, with answers still unread.
"""
import runpy
import time
from pathlib import Path

from lib.compat_clients import Session

read_next = Session.next


def read_slowly(session):
    time.sleep(0.001)
    return read_next(session)


Session.next = read_slowly
runpy.run_path(str(Path(__file__).with_name("stopping_relay_drops_pipelined_answer.py")))
