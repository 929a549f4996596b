"""Which machine does what. Each machine of servers is a rack, and servers are numbered as cards are dealt,
one to each machine in turn. The MetaStore begins on the first five, and the namespace on the next five that suit it.

{
  "programs": "target/release",          the folder with stratum, stratum-lab and referee
  "port": 7000, "bind": "0.0.0.0",       without `bind`, servers listen at their host
  "rows": 100000000, "shards": 78, "table_threads": 2,
  "scale": 400,                          how many of Kestrel's servers the load is for
  "servers": [{"host": "a1", "zone": "a", "count": 3}, ...],
  "table_clients": ["c1", ...], "session_clients": ["s1", ...],
  "tuning": {"threads": 2}               optional: settings in place of the defaults
}
"""

import json
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, Self

from ..machine import Json

HTTP, TABLE, ZOOKEEPER, PEER = 0, 1, 2, 4
PORTS_A_SERVER = 10


class Phase(NamedTuple):
    name: str
    times: float
    seconds: int

    @classmethod
    def parse(cls, text: str) -> Self:
        name, times, seconds = text.split(":")
        return cls(name, float(times), int(seconds))


@dataclass
class Server:
    name: str
    host: str
    zone: str
    port: int

    def address(self, offset: int) -> str:
        return f"{self.host}:{self.port + offset}"


@dataclass
class Layout:
    programs: str
    port: int
    rows: int
    shards: int
    table_threads: int
    scale: float
    servers: list[Server]
    table_clients: list[str]
    session_clients: list[str]
    bind: str = ""
    tuning: Json = field(default_factory=dict)

    @classmethod
    def read(cls, file: Path) -> Self:
        given = json.loads(file.read_text())
        places = [(it["host"], it["zone"], given["port"] + n * PORTS_A_SERVER) for it in given["servers"] for n in range(it["count"])]
        places.sort(key=lambda place: place[2])
        return cls(**given | {"servers": [Server(f"n{number}", *place) for number, place in enumerate(places, 1)]})

    @property
    def echo_port(self) -> int:
        return self.port - 1


@dataclass
class Machine:
    layout: Layout
    host: str
    out: Path

    @property
    def servers(self) -> list[Server]:
        return [it for it in self.layout.servers if it.host == self.host]

    def start(self, name: str, program: str, *words: object) -> subprocess.Popen[bytes]:
        with open(self.out / f"{name}.out", "a") as output, open(self.out / f"{name}.log", "a") as log:
            return subprocess.Popen([Path(self.layout.programs, program).absolute(), *map(str, words)], stdout=output, stderr=log)

    def note(self, name: str, record: Json) -> None:
        with open(self.out / f"{name}.jsonl", "a") as file:
            file.write(json.dumps({"host": self.host} | record, separators=(",", ":")) + "\n")
