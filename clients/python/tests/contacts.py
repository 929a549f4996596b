"""Which nodes a client turns to when calls fail. No node is called."""

import unittest
from unittest.mock import patch

from stratum._nodes import Nodes


class Contacts(unittest.TestCase):
    def test_failing_calls_reach_other_nodes_only_slowly(self) -> None:
        addresses = [f"127.0.0.1:{port}" for port in range(1, 201)]
        nodes, called = Nodes(addresses, None), set()
        self.addCleanup(nodes.close)
        for millisecond in range(1000):
            with patch("time.monotonic", return_value=millisecond / 1000):
                node = nodes.pick((), addresses[:5])
                node.avoid()
            called.add(node.address)
        self.assertIn(len(called), range(9, 12))


unittest.main()
