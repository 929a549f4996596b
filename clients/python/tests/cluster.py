"""The cluster that `stratum/tests/processes/python.rs` runs these tests against."""

import os

import stratum

NODES = os.environ["STRATUM_NODES"].split(",")
# Only something broken takes this long, even on a small and busy machine.
PATIENCE = 120


def connect(name: str = "root", nodes: list[str] = NODES) -> stratum.Client:
    certs = os.environ.get("STRATUM_CERTS")
    tls = stratum.Tls.in_folder(certs, name) if certs else None
    return stratum.Client(nodes, tls=tls, timeout=PATIENCE)


def order(what: str) -> None:
    """Has the Rust side do something to the cluster, and waits until it is done."""
    print(what, flush=True)
    input()
