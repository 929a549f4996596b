"""What each run of the witness does to its cluster."""
import itertools
from dataclasses import dataclass, field

CHANGES = ("seal", "index", "split", "split")


@dataclass(frozen=True)
class Scene:
    faults: tuple[str, ...] = ()  # Methods of `Faults`. Each comes in its turn, at least once, until the time is up.
    lanes: tuple[tuple[str, ...], ...] = ()  # Or else each of these draws from its faults, while the others do too.
    orders: tuple[str, ...] = CHANGES  # Methods of `Operator`, who gives them in turn beside the faults, each at least once.
    last_faults: tuple[str, ...] = ()  # These come once the operator has stopped.
    seconds: int = 60
    nodes: int = 5
    gateways: int = 0  # So many of the nodes have no replica of the instances, and take all of their clients.
    rate: int = 0  # Calls a second beside the recorded ones.
    rows: int = 100_000
    row_bytes: int = 150
    zipf: float = 0.99
    disk_mb: int = 0  # Each node gets an ext4 of its own, so that it can lose power.
    restores: int = 2
    tls: bool = False
    bulk: bool = False
    upgrade: bool = False  # It begins on the last release.
    uneven_syncs: bool = False
    named_instances: bool = False  # ZooKeeper's and etcd's clients call those.
    known_issues: bool = False  # It sends the requests behind them.
    pace: float = 1  # It multiplies the recorded clients' pauses.
    tune: dict[str, object] = field(default_factory=dict)

    def has(self, *names):
        """Whether any of these faults or orders may come."""
        return not {*self.faults, *self.orders, *itertools.chain(*self.lanes)}.isdisjoint(names)


BEYOND_MEMORY = {"rows": 200_000, "row_bytes": 600, "zipf": 0.7}
PROCESSES = ("kill", "pause", "term", "stutter", "kill_while_starting", "kill_most")
LINKS = ("cut", "cut", "cut_half", "cut_any_links", "cut_again_and_again", "cut_clients", "cut_connections")
DISKS = ("power_cut", "blackout", "empty_disk", "old_disk", "hung_disk")
STORM = {"seconds": 100, "nodes": 6, "orders": ("seal", "split", "move"), "restores": 0, "tune": {"flush_every": "1s", "replace_after": "1h"}}
SCENES = {
    "storm": Scene(lanes=((*PROCESSES, "kill_gateway", "slow_replica"), LINKS, DISKS), gateways=2, rate=100_000, disk_mb=900,
                   **STORM | {"nodes": 7, "orders": ("seal", "split", "move", "lease", "layer")}),
    "storm-clients": Scene(lanes=(PROCESSES, ("kill_gateway", "pause_gateway", "kill_replica", "slow_replica"), LINKS), gateways=3, pace=0.3, tls=True,
                           **STORM | {"nodes": 8, "restores": 2}),
    "storm-disks": Scene(lanes=(PROCESSES, (*DISKS, "full_disk", "failed_sync")), disk_mb=900, uneven_syncs=True, bulk=True, **STORM),
    "storm-clocks": Scene(lanes=(PROCESSES, LINKS, ("wrong_clock", "wrong_clock", "frozen_clocks")), named_instances=True, **STORM),
    "storm-damage": Scene(lanes=(("kill", "pause", "kill_while_starting"), LINKS, ("damage",)), **STORM | {"nodes": 5, "orders": ("seal", "split")}),
    "storm-ambush": Scene(lanes=(("ambush",),), disk_mb=900, **STORM | {"orders": ("seal", "replicas")}),
    "storm-next-disk": Scene(lanes=(("next_disk",),) * 2, disk_mb=900, **STORM),
    "known-issues": Scene(lanes=(PROCESSES, ("full_disk", "power_cut")), disk_mb=900, known_issues=True, **STORM | {"seconds": 50}),
    "heavy": Scene(("pause", "power_cut", "cut", "empty_disk", "kill", "old_disk", "term"), rate=250_000, disk_mb=1500, tune={"store_memory_mib": 128, "threads": 3}),
    "outages": Scene(("blackout", "kill_most", "pause_most", "resume", "cut"), orders=("lease", "split", "restore_tables", "seal", "index"), rate=50_000, disk_mb=900, tls=True, **BEYOND_MEMORY),
    "gateways": Scene(("kill_gateway", "slow_replica", "kill", "pause_gateway", "pause", "kill_replica", "cut_gateway", "cut", "slow_replica", "term_gateway", "term",
                       "empty_disk"),
                      orders=("rate_quota", "split", "move", "space_quota", "split", "move", "split"), nodes=8, gateways=3, bulk=True, seconds=90),
    "upgrade": Scene(("kill", "pause", "cut") * 3, orders=("split", "move", "restore_tables", "move", "split", "drain", "move"), last_faults=("remove",), nodes=7, upgrade=True, seconds=0),
    "disks": Scene(("kill_donor", "full_disk", "damage_donor", "hung_disk", "kill_auditors", "failed_sync"), orders=("seal", "switch", "switch"), rate=10_000, disk_mb=900,
                   uneven_syncs=True, tune={"snapshot_mib_per_second": 40, "replace_after": "1h"}, restores=1, **BEYOND_MEMORY | {"rows": 100_000}),
    "everything": Scene(("kill_gateway", "power_cut", "slow_replica", "pause_gateway", "kill_replica", "cut", "power_cut"), nodes=8, gateways=3, rate=230_000,
                        rows=400_000, row_bytes=300, disk_mb=1500, tls=True, tune={"threads": 3}),
    "short": Scene(("kill", "pause", "kill_gateway"), orders=(), nodes=6, gateways=1, seconds=0, restores=0),
    "sample": Scene(("term",) * 4, orders=(), seconds=0, restores=1),
}
