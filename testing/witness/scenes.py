"""What each run of the witness does to its cluster."""
from dataclasses import dataclass, field

CHANGES = ("seal", "index", "split", "split")


@dataclass(frozen=True)
class Scene:
    faults: tuple[str, ...]  # Methods of `Faults`. Each comes in its turn, at least once, until the time is up.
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
    tune: dict[str, object] = field(default_factory=dict)


BEYOND_MEMORY = {"rows": 200_000, "row_bytes": 600, "zipf": 0.7}
SCENES = {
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
