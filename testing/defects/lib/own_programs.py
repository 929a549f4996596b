"""Clusters of a program that extends Stratum, and the HTTP frontend of its database."""
import http.client
import json
import os

from . import cluster as clusters
from .script import need, wait_for

FRONTEND_PORT = 9


def use_program(name):
    """Clusters and commands run this program of the workspace from now on. PROGRAMS names its folder."""
    clusters.STRATUM = os.path.abspath(f"{os.environ.get('PROGRAMS', 'target/release')}/{name}")
    need(os.path.exists(clusters.STRATUM), f"run `cargo build --release --workspace --bin {name}`")


def frontend_of(node):
    host, port = node.entry["http"].rsplit(":", 1)
    return host, int(port) + FRONTEND_PORT


def call(node, method, path, body=None, timeout=8):
    """(status, JSON or text). The status is 0 if no answer came."""
    connection = http.client.HTTPConnection(*frontend_of(node), timeout=timeout)
    try:
        connection.request(method, path, None if body is None else json.dumps(body), {"content-type": "application/json"})
        response = connection.getresponse()
        text = response.read().decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, text


def must_call(node, method, path, body=None, seconds=30):
    """For a read, or a write in a session."""
    answer = wait_for(lambda: (it := call(node, method, path, body))[0] == 200 and it, seconds)
    return need(answer, f"{method} {path} is refused")[1]
