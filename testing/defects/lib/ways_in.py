"""One caller for each protocol. It opens what can be kept open, and lists in `tries` what it can then do with that, or anew.

Each try is made once, after `key` has been given the value NEWS and its lock has been released. It says whether it was served.
Whatever a try writes has "late" in its name. `renew` does all that it can to keep the caller's lease or session."""
import contextlib
import http.client
import itertools
import json

from . import wire
from .script import need
from .security_logins import GET_DATA, PING, Etcd, Session, b64, tls_of
from .wire import field, fields, framed, string

NEWS, LIFE_SECONDS = "the news", 10
KEEP_ALIVE, GRANT = (f"/etcdserverpb.Lease/Lease{call}" for call in ("KeepAlive", "Grant"))
LOCK, OBSERVE = "/v3lockpb.Lock/Lock", "/v3electionpb.Election/Observe"
TABLES = "/stratum.table.v1.TableStore/"
# Callers without a certificate may have only so many connections from one address.
SOURCES = itertools.cycle([f"127.9.9.{k}" for k in range(1, 200)])


def is_served(step):
    """A caller that is left waiting was not refused either, so a timeout is raised."""
    try:
        return bool(step())
    except TimeoutError:
        raise
    except (OSError, http.client.HTTPException):
        return False


def call_with_body_held_back(connection, path, message):
    stream = connection.open(path)
    connection.flush()
    return lambda: connection.write(stream, framed(message), end=True) or connection.read(stream) is not None


def stream_of_news(connection, path, message, end=True):
    stream = connection.open(path)
    connection.write(stream, framed(message), end=end)
    need(connection.read(stream) is not None, f"{path} was refused")
    return lambda: any(NEWS.encode() in it for it in iter(lambda: connection.read(stream), None))


class EtcdGrpc:
    def __init__(self, cluster, address, who, token, key):
        self.cluster, self.address, self.who, self.token = cluster, address, who, token
        connect, calls, self.renewing = self.connect, self.connect(), self.connect()
        lease = fields(calls.call(GRANT, field(1, LIFE_SECONDS)))[2][0]
        need(calls.call(wire.PUT, field(1, f"{key}-held") + field(3, lease)), "a put was refused")
        self.lease, self.renewals = field(1, lease), self.renewing.open(KEEP_ALIVE)
        waiter, put = connect(), field(1, f"{key}-late")
        waiting = waiter.send(LOCK, field(1, f"{key}-lock"))
        waiter.flush()
        self.tries = {
            "a read": lambda: calls.call(wire.RANGE, field(1, key)),
            "a serializable read": lambda: calls.call(wire.RANGE, field(1, key) + field(7, 1)),
            "a write": lambda: calls.call(wire.PUT, put),
            "a write on a new connection": lambda: connect().call(wire.PUT, put),
            "a write whose headers had come": call_with_body_held_back(connect(), wire.PUT, put),
            "a renewal on an open stream": call_with_body_held_back(connect(), KEEP_ALIVE, self.lease),
            "a watch": stream_of_news(connect(), wire.WATCH, field(1, field(1, key)), end=False),
            "an observer": stream_of_news(connect(), OBSERVE, field(1, key)),
            "a wait for a lock": lambda: waiter.read(waiting),
        }

    def connect(self):
        etcd = Etcd(self.cluster, self.who, self.address, next(SOURCES))
        etcd.token = self.token
        return etcd

    def renew(self):
        is_served(lambda: self.renewing.write(self.renewals, framed(self.lease)) or self.renewing.flush())
        is_served(lambda: self.connect().call(KEEP_ALIVE, self.lease))


class Json:
    def __init__(self, cluster, address, who, token):
        self.address, self.tls = address, tls_of(cluster, who, "http/1.1")
        self.headers = {"content-type": "application/json", **({"authorization": token} if token else {})}

    def connect(self):
        connection = http.client.HTTPSConnection(*self.address, timeout=20, context=self.tls, source_address=(next(SOURCES), 0))
        connection.connect()
        return connection

    def begin(self, method, path, body=None, connection=None):
        """Sends the headers. What it returns sends the body, and returns the connection."""
        connection, body = connection or self.connect(), b"" if body is None else json.dumps(body).encode()
        connection.request(method, path, headers={**self.headers, "content-length": len(body)})
        return lambda: connection.send(body) or connection

    @staticmethod
    def answer(connection):
        response = connection.getresponse()
        text = response.read()
        return response.status == 200 and b'"error"' not in text and text

    def call(self, *request):
        return self.answer(self.begin(*request)())

    def calls(self, read, write):
        reader, writer, finish = self.connect(), self.connect(), self.begin(*write)
        return {
            "a read": lambda: self.call(*read, reader),
            "a write": lambda: self.call(*write, writer),
            "a write on a new connection": lambda: self.call(*write),
            "a write whose headers had come": lambda: self.answer(finish()),
        }

    def stream_of(self, news, *request):
        response = self.begin(*request)().getresponse()
        need(response.status == 200 and response.readline(), f"{request} was refused")
        return lambda: any(news.encode() in line for line in response)


class EtcdGateway(Json):
    def __init__(self, cluster, address, who, token, key):
        super().__init__(cluster, address, who, token)
        lease = json.loads(self.call("POST", "/v3/lease/grant", {"TTL": LIFE_SECONDS}))["ID"]
        need(self.call("POST", "/v3/kv/put", {"key": b64(f"{key}-held"), "lease": lease}), "a put was refused")
        self.renewal = "POST", "/v3/lease/keepalive", {"ID": lease}
        renew, waiter = self.begin(*self.renewal), self.begin("POST", "/v3/lock/lock", {"name": b64(f"{key}-lock")})()
        self.tries = {
            **self.calls(("POST", "/v3/kv/range", {"key": b64(key), "serializable": True}),
                         ("POST", "/v3/kv/put", {"key": b64(f"{key}-late")})),
            "a renewal whose headers had come": lambda: self.answer(renew()),
            "a watch": self.stream_of(b64(NEWS), "POST", "/v3/watch", {"create_request": {"key": b64(key)}}),
            "an observer": self.stream_of(b64(NEWS), "POST", "/v3/election/observe", {"name": b64(key)}),
            "a wait for a lock": lambda: self.answer(waiter),
        }

    def renew(self):
        is_served(lambda: self.call(*self.renewal))


class ZooKeeper:
    def __init__(self, cluster, address, who, login, key):
        self.cluster, self.address, self.who, self.login = cluster, address, who, login
        self.holder, reader, writer, watcher, pinger, absent = (self.connect(it) for it in [LIFE_SECONDS] + [40] * 5)
        need(self.holder.call(wire.CREATE, wire.create(f"/{key}-held", flags=wire.EPHEMERAL))[0] == 0, "a create was refused")
        need(watcher.call(GET_DATA, string(f"/{key}") + b"\1")[0] == 0, "a watch was refused")
        absent.hang_up()
        self.tries = {
            "a read": lambda: reader.exists(f"/{key}"),
            "a write": lambda: writer.call(wire.CREATE, wire.create(f"/{key}-late"))[0] == 0,
            "a write in a new session": lambda: self.connect().call(wire.CREATE, wire.create(f"/{key}-later"))[0] == 0,
            "a read in a resumed session": lambda: self.resume(absent).exists(f"/{key}"),
            "a ping": lambda: pinger.call(PING),
            "a watch": watcher.frame,
        }

    def connect(self, seconds=LIFE_SECONDS, **options):
        session = Session(self.cluster, self.who, self.address, seconds, source=next(SOURCES), **options)
        if self.login and not session.log_in(*self.login):
            raise ConnectionError("the login was refused")
        return session

    def resume(self, session):
        return self.connect(resume=(session.id, session.password))

    def renew(self):
        if not is_served(lambda: self.holder.call(PING)):
            with contextlib.suppress(OSError):
                self.holder = self.resume(self.holder)


class TableGrpc:
    renew = None

    def __init__(self, cluster, address, who, _, key):
        calls, held, pipeline, watch = (Etcd(cluster, who, address) for _ in range(4))
        write = wire.write("t", [field(1, field(1, key) + field(2, "late")) + field(3, b"")])
        stream = pipeline.open(wire.PIPELINE)
        pipeline.flush()

        def write_in_pipeline():
            pipeline.write(stream, framed(field(1, field(1, 1) + field(4, write))))
            return any(4 in fields(reply) for reply in fields(pipeline.read(stream) or b"").get(1, []))

        self.tries = {
            "a read": lambda: calls.call(wire.GET, field(1, "t") + field(2, field(1, key) + field(2, "s"))),
            "a write": lambda: calls.call(TABLES + "Write", write),
            "a write on a new connection": lambda: Etcd(cluster, who, address).call(TABLES + "Write", write),
            "a write whose headers had come": call_with_body_held_back(held, TABLES + "Write", write),
            "a write in an open pipeline": write_in_pipeline,
            "a watch": stream_of_news(watch, TABLES + "Watch", field(1, "t") + field(2, key)),
        }


class TableJson(Json):
    renew = None

    def __init__(self, cluster, address, who, _, key):
        super().__init__(cluster, address, who, None)
        self.tries = {
            **self.calls(("GET", f"/v1/tables/t/rows/{key}/s", None), ("PUT", f"/v1/tables/t/rows/{key}/late", {})),
            "a watch": self.stream_of(NEWS, "GET", f"/v1/tables/t/watch?partition={key}"),
        }
