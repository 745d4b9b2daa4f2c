"""A real fleet, seen from outside: `bin/tallymark`, cluster.json, signals, disks and HTTP."""
import http.client
import json
import os
import resource
import shutil
import signal
import ssl
import subprocess
import time
from collections import namedtuple
from pathlib import Path
from urllib.parse import urlsplit

from model import HOME, NORTHGATE, statics

NO_REPLY = (OSError, http.client.HTTPException)
TRUST = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # Checks names, and knows no authority but the fleet's.


class Reply(namedtuple("Reply", "status headers body")):
    @property
    def json(self):
        try:
            return json.loads(self.body)
        except ValueError:
            return {}

    @property
    def unknown(self):
        return self.status in (0, 429, 503)


def connect(url, timeout):
    if url.startswith("https:"):
        return http.client.HTTPSConnection(urlsplit(url).netloc, timeout=timeout, context=TRUST)
    return http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout)


def call(url, method, path, token=None, body=None, timeout=8, headers=()):
    """Status 0 stands for no reply."""
    link = connect(url, timeout)
    body = json.dumps(body) if isinstance(body, dict) else body
    try:
        link.request(method, path, body.encode() if isinstance(body, str) else body,
                     {**({"Authorization": f"Bearer {token}"} if token else {}), **dict(headers)})
        reply = link.getresponse()
        return Reply(reply.status, {k.lower(): v for k, v in reply.getheaders()}, reply.read())
    except NO_REPLY as failure:
        return Reply(0, {}, repr(failure).encode())
    finally:
        link.close()


def until(condition, seconds):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            return False
        time.sleep(0.05)
    return True


def tallymark(*arguments):
    done = subprocess.run([HOME / "bin" / "tallymark", *map(str, arguments)], capture_output=True, text=True,
                          env={**os.environ, "TALLYMARK_NO_BUILD": "1", "TALLYMARK_TIME_UNIT": "ms"})
    if done.returncode:
        raise RuntimeError(f"tallymark {arguments[0]} exited with {done.returncode}: {done.stdout}{done.stderr}")


class Fleet:
    def __init__(self, root, named, options):
        self.root, self.dir, self.down, self.children = root, root / "fleet", set(), []
        (root / "static").mkdir()
        for relation, rows in statics(named).items():
            (root / "static" / f"{relation}.facts").write_text("".join("\t".join(r) + "\n" for r in rows))
        self.up("--schema", NORTHGATE / "schema.dl", "--static", root / "static", *options,
                *(() if "--tally-heap" in options else ("--tally-heap", "2g")))
        self.tap = root / "tap"
        self.network()

    def up(self, *options):
        tallymark("up", "--dir", self.dir, *options)
        self.config = json.loads((self.dir / "cluster.json").read_text())
        if self.config.get("authority"):
            TRUST.load_verify_locations(cadata=self.config["authority"])
        self.nodes = {n["name"]: n for n in self.config["nodes"]}
        self.known = dict(self.nodes)  # With those that a scenario destroys.
        self.tallies = [name for name, n in self.nodes.items() if n["role"] == "tally"]

    def site(self, depot):
        return [name for name, n in self.nodes.items() if n.get("depot") == depot]

    def ask(self, name, method, path, body=None, timeout=8, admin=False, condition=None):
        """A 428 puts its tag into `condition`, which a caller keeps for all repeats of one call."""
        condition = {} if condition is None else condition
        node = self.known[name]
        token = self.config["token"] if admin else node.get("token") or self.config["analyst_token"]
        reply = call(node["url"], method, path, token, body, timeout, condition)
        if reply.status == 428 and not condition:
            condition["If-Match"] = reply.headers["etag"]
            return call(node["url"], method, path, token, body, timeout, condition)
        return reply

    def network(self, **faults):
        if self.config.get("proxy"):
            reply = call(self.config["proxy"], "PUT", "/faults", body={"tap": str(self.tap), **faults})
            assert 200 <= reply.status < 300, reply

    def pid(self, name):
        """The node's process, if it runs and is this fleet's."""
        try:
            pid = int(Path(self.nodes[name]["pid_file"]).read_text())
            return pid if str(self.dir).encode() in Path(f"/proc/{pid}/cmdline").read_bytes() else None
        except (OSError, ValueError):
            return None

    def signal(self, names, number):
        pids = [pid for pid in map(self.pid, names) if pid]
        for pid in pids:
            os.kill(pid, number)
        return pids

    @staticmethod
    def threads(pid):
        try:
            return [(t / "stat").read_text().rsplit(")", 1)[1].split()[0] for t in Path(f"/proc/{pid}/task").iterdir()]
        except OSError:
            return ["?"] if Path(f"/proc/{pid}").exists() else []

    def kill(self, *names):
        self.down |= set(names)
        pids = self.signal(names, signal.SIGKILL)
        for name, child in self.children:  # One that has only just started has written no pid file yet.
            if name in names:
                child.kill()
                child.wait()
        until(lambda: all(self.threads(pid) in ([], ["Z"]) for pid in pids), 20)

    def start(self, *names, hidden=False):
        """Clients do not call a `hidden` node until it is taken out of `down`."""
        voters = self.tallies[:3]
        starting = [name for name in names if name in voters]
        if starting and not any(Path(self.known[name]["data"], "store").exists() for name in voters):
            tallymark("accept-loss", "--dir", self.dir, starting[0])
        for name in names:
            self.children.append((name, subprocess.Popen(
                self.nodes[name]["start"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)))
        if not hidden:
            self.down -= set(names)

    def pause(self, *names):
        self.down |= set(names)
        pids = self.signal(names, signal.SIGSTOP)
        until(lambda: all(set(self.threads(pid)) <= {"T"} for pid in pids), 10)

    def resume(self, *names):
        self.signal(names, signal.SIGCONT)
        self.down -= set(names)

    def empty(self, *names):
        for name in names:
            shutil.rmtree(self.nodes[name]["data"])
            os.mkdir(self.nodes[name]["data"])

    def back_up(self, *names):
        for name in names:
            running = name not in self.down
            if running:
                self.pause(name)
            shutil.rmtree(self.root / f"old-{name}", ignore_errors=True)
            shutil.copytree(self.nodes[name]["data"], self.root / f"old-{name}")
            if running:
                self.resume(name)

    def restore(self, *names):
        for name in names:
            shutil.rmtree(self.nodes[name]["data"])
            shutil.copytree(self.root / f"old-{name}", self.nodes[name]["data"])

    def damage(self, name, how, random):
        """Spoils the biggest file that holds data; with "all", every file; with "cold", each that is no longer written."""
        files = [f for f in Path(self.nodes[name]["data"]).rglob("*") if f.is_file() and f.stat().st_size
                 and "damaged" not in str(f) and not f.name.startswith(("LOG", "OPTIONS"))]
        chosen = {"all": files, "cold": [f for f in files if f.suffix == ".sst" and f.stat().st_size > 20_000]}
        chosen = chosen.get(how, [max(files, key=lambda f: f.stat().st_size)])
        assert chosen, f"{name} has no file to damage"
        for file in chosen:
            data = bytearray(file.read_bytes())
            if how == "delete":
                file.unlink()
            elif how == "truncate":
                file.write_bytes(data[:len(data) // 2])
            else:
                data[random.randrange(len(data) // 4, len(data) * 3 // 4 + 1)] ^= 0x10
                for eighth in (1, 3, 5) if how == "cold" else ():
                    data[len(data) * eighth // 8] ^= 0x10
                file.write_bytes(data)

    def writable(self, name, can):
        """Stands in for a full disk: no file of the process can grow."""
        resource.prlimit(self.pid(name), resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY if can else 0, resource.RLIM_INFINITY))

    def exits(self):
        """The nodes that were restarted here and ended by themselves."""
        return [(name, child.poll()) for name, child in self.children if child.poll() not in (None, -signal.SIGKILL)]

    def unhealthy(self):
        replies = {name: call(n["url"], "GET", "/v1/health", timeout=3) for name, n in self.nodes.items()}
        return {name: r.json.get("detail", r.body) for name, r in replies.items() if r.status != 200}

    def roster(self):
        for name in self.tallies * 5:
            if name not in self.down and (reply := self.ask(name, "GET", "/v1/depots")).status == 200:
                return {d["depot"]: d for d in reply.json["depots"]}
        raise RuntimeError("no tally node lists the depots")
