"""Starts one machine's servers."""

import json
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..machine import get
from .layout import HTTP, PEER, Machine, Server

META_MEMBERS = 5
HEALTH_POLL_SECONDS = 0.25
HEALTH_SECONDS_MAX = 600


def allow_all_open_files() -> None:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def serve(machine: Machine, data: Path) -> None:
    if not machine.servers:
        return
    allow_all_open_files()
    machine.start("echo-server", "stratum-lab", "echo-server", f"{machine.layout.bind or machine.host}:{machine.layout.echo_port}")
    with ThreadPoolExecutor(len(machine.servers)) as threads:
        list(threads.map(lambda server: start(machine, server, data), machine.servers))


def start(machine: Machine, server: Server, data: Path) -> None:
    file, began = machine.out / f"{server.name}.toml", time.time()
    file.write_text(config(machine, server, data))
    machine.start(server.name, "stratum", "node", "--config", file, "--insecure")
    obstacle = ""
    while time.time() < began + HEALTH_SECONDS_MAX:
        try:
            get({"http": server.address(HTTP)}, "/healthz")
            return machine.note("starts", {"name": server.name, "began": began, "ended": time.time(), "why": obstacle})
        except OSError as error:
            obstacle = error.read().decode() if hasattr(error, "read") else str(error)
            time.sleep(HEALTH_POLL_SECONDS)


def config(machine: Machine, server: Server, data: Path) -> str:
    seeds = "\n".join(f'{it.name} = "{it.address(PEER)}"' for it in machine.layout.servers[:META_MEMBERS])
    tuning = "\n".join(f"{name} = {json.dumps(value)}" for name, value in machine.layout.tuning.items())
    return f"""cluster = "kestrel"
secret = "only for a benchmark"
node = "{server.name}"
host = "{server.host}"
bind = "{machine.layout.bind or server.host}"
port = {server.port}
data = {json.dumps(str(data / server.name))}
zone = "{server.zone}"
rack = "{server.host}"
[seeds]
{seeds}
[tuning]
{tuning}
"""
