"""Five nodes on this machine."""

import json
import os
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path
from urllib.request import urlopen

STRATUM = os.environ.get("STRATUM", Path(__file__).resolve().parents[2] / "target/release/stratum")
BASE_PORT = 18500


def settle():
    """Keeps the last run's dirty pages and deletions out of the next one's syncs."""
    os.sync()
    time.sleep(1)


class Cluster:
    def __init__(self, file):
        self.file = file
        self.nodes = json.loads(file.read_text())["nodes"]

    def command(self, *arguments):
        return [STRATUM, *map(str, arguments), "--cluster", self.file]

    def counter(self, name):
        """A metric's sum over all nodes."""
        lines = (line for node in self.nodes for line in get(node, "/metrics").splitlines())
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    def cpu_seconds(self):
        stats = (Path(f"/proc/{node['pid']}/stat").read_text().split() for node in self.nodes)
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def follower(self):
        shard = json.loads(get(self.nodes[0], "/v1/status"))["shards"][0]
        leaders = [shard["sequencer"], *shard["leaseholders"]]
        return [node for node in self.nodes if node["id"] not in leaders][-1]


def get(node, path):
    return urlopen(f"http://{node['http']}{path}").read().decode()


@contextmanager
def cluster():
    with tempfile.TemporaryDirectory() as folder:
        command = [STRATUM, "up", "--dir", folder, "--own-addresses", f"--base-port={BASE_PORT}"]
        nodes = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            file = Path(folder, "cluster.json")
            while not file.exists() and nodes.poll() is None:
                time.sleep(0.1)
            yield Cluster(file)
        finally:
            nodes.terminate()
            nodes.wait()
