#!/usr/bin/env -S python3 -B
"""A cluster grows from one node to five. In an outage, the volume with its first node's data folder and members file goes back to when
that node was alone. Its machine runs on. It starts before any other node, and must neither serve old rows nor lose writes.

With CONTROL=1 the others run on meanwhile.
"""
from lib.first_node import judge_first_node_put_back

judge_first_node_put_back(reboots=False)
