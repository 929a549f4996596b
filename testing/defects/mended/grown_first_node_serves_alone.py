#!/usr/bin/env -S python3 -B
"""A cluster grows from one node to five. In an outage its first node's WHOLE machine goes back to when it was alone: the data folder,
and the members file too. It reboots, and starts before any other node.

Its config and all its disks are then those of a sound cluster of one, and nobody calls on it. It must serve no old row, and acknowledge
no write that is gone once the others return. With CONTROL=1 the others run on meanwhile.
"""
from lib.first_node import judge_first_node_put_back

judge_first_node_put_back(reboots=True)
