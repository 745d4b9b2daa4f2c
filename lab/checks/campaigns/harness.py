"""What the campaigns share: a fleet on loopback, seen from outside. Only processes of this fleet are ever signalled, by id."""

import atexit, http.client, json, os, shutil, signal, ssl, subprocess, sys, tempfile, threading, time
from pathlib import Path
from urllib.parse import urlsplit

PRODUCT = Path(sys.argv[1] if len(sys.argv) > 1 else ".").resolve()
T0 = time.time()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def now():
    return int(time.time() * 1000)


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


def until(cond, seconds, step=0.2):
    end = time.time() + seconds
    while not cond():
        if time.time() > end:
            return False
        time.sleep(step)
    return True


def tallymark(*args, check=True):
    d = subprocess.run(
        [str(PRODUCT / "bin/tallymark"), *map(str, args)],
        capture_output=True,
        text=True,
        env={**os.environ, "TALLYMARK_NO_BUILD": "1", "TALLYMARK_TIME_UNIT": "ms"},
        stdin=subprocess.DEVNULL,
    )
    if d.returncode and check:
        raise RuntimeError(f"tallymark {args[0]}: {d.returncode} {d.stdout}{d.stderr}")
    return d


class Reply:
    def __init__(s, status, body):
        s.status, s.body = status, body

    @property
    def json(s):
        try:
            return json.loads(s.body)
        except ValueError:
            return {}

    def __repr__(s):
        return f"{s.status} {s.body[:330].decode(errors='replace').strip()}"


def scan(p, d, at, status="arrive", route="R0", due=0, signer=""):
    return dict(parcel=p, depot=d, at=at, route=route, status=status, due=due, signer=signer)


def lines(rows):
    return "".join(json.dumps(r) + "\n" for r in rows)


MISSING = """.decl missing(parcel: symbol, depot: symbol, last_seen: time)
.output missing
missing(p, d, t) :- scan{parcel: p, depot: d, at: t, status: s}, s != "delivered", !{ scan{parcel: p, at: u}, t < u, u <= t + %s }.
"""


class Fleet:
    def __init__(s, name, *options, regions=("d000", "d001")):
        s.root = Path(tempfile.mkdtemp(prefix=name + "-"))
        s.dir = s.root / "fleet"
        s.children, s.tls = [], None
        (s.root / "static").mkdir()
        (s.root / "static/region.facts").write_text("".join(f"{d}\t{('north', 'south')[i % 2]}\n" for i, d in enumerate(regions)))
        (s.root / "static/route_stop.facts").write_text("R0\td000\n")
        atexit.register(s.down)
        s.up(
            "--schema",
            PRODUCT / "examples/northgate/schema.dl",
            "--static",
            s.root / "static",
            *options,
            *(() if "--tally-heap" in options else ("--tally-heap", "1g")),
        )
        say("fleet", s.dir)

    def up(s, *o):
        tallymark("up", "--dir", s.dir, *o)
        s.reload()

    def reload(s):
        s.c = json.loads((s.dir / "cluster.json").read_text())
        if s.c.get("authority") and not s.tls:
            s.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            s.tls.load_verify_locations(cadata=s.c["authority"])
        s.nodes = {n["name"]: n for n in s.c["nodes"]}
        s.tallies = [k for k, n in s.nodes.items() if n["role"] == "tally"]
        s.admin, s.analyst = s.c["token"], s.c["analyst_token"]

    def down(s):
        for _, c in s.children:
            if c.poll() is None:
                c.kill()
                c.wait()
        tallymark("down", "--dir", s.dir, check=False)
        # KEEP leaves the nodes' data for a look afterwards. It is off to free the disk. Set it to
        # study a failure. The gain was not measured, and no journal entry covers this switch.
        for junk in ("runtime",) + (() if os.environ.get("KEEP") else ("data",)):
            shutil.rmtree(s.dir / junk, ignore_errors=True)

    def site(s, d):
        return [k for k, n in s.nodes.items() if n.get("depot") == d]

    def link(s, node, timeout=8):
        u = urlsplit(s.nodes[node]["url"])
        return (
            http.client.HTTPSConnection(u.netloc, timeout=timeout, context=s.tls)
            if u.scheme == "https"
            else http.client.HTTPConnection(u.netloc, timeout=timeout)
        )

    def token(s, node):
        return s.nodes[node].get("token") or s.analyst

    def ask(s, node, method, path, body=None, token=None, timeout=8, headers={}):
        l = s.link(node, timeout)
        body = json.dumps(body) if isinstance(body, dict) else body
        token = s.token(node) if token is None else token
        try:
            l.request(
                method, path, body.encode() if isinstance(body, str) else body, {**({"Authorization": "Bearer " + token} if token else {}), **headers}
            )
            r = l.getresponse()
            return Reply(r.status, r.read())
        except (OSError, http.client.HTTPException) as e:
            return Reply(0, repr(e).encode())
        finally:
            l.close()

    def insist(s, nodes, *a, seconds=60, **k):
        nodes = [nodes] if isinstance(nodes, str) else nodes
        end = time.time() + seconds
        i = 0
        while True:
            r = s.ask(nodes[i % len(nodes)], *a, **k)
            i += 1
            r.tries = i
            if r.status not in (0, 429, 503) or time.time() > end:
                return r
            time.sleep(0.3)

    def events(s, node, program, seconds, cursor=None, token=None, stop=lambda: False, quiet=None):
        """Yields (event, id, data)."""
        l = s.link(node, quiet or seconds)
        end = time.time() + seconds
        try:
            l.request(
                "GET",
                f"/v1/programs/{program}/answers",
                None,
                {"Authorization": "Bearer " + (token or s.analyst), **({"Last-Event-ID": cursor} if cursor else {})},
            )
            r = l.getresponse()
            if r.status != 200:
                yield ("status", None, r.status)
                return
            e = {}
            while time.time() < end and not stop():
                x = r.readline().decode()
                if not x.endswith("\n"):
                    return
                x = x.rstrip("\n")
                if x == "":
                    if "event" in e:
                        yield (e["event"], e.get("id"), json.loads(e.get("data", "null")))
                    e = {}
                elif x[0] != ":":
                    k, _, v = x.partition(": ")
                    e[k] = v
        except (OSError, http.client.HTTPException, ValueError):
            return
        finally:
            l.close()

    def pid(s, name):
        try:
            p = int(Path(s.nodes[name]["pid_file"]).read_text())
            return p if str(s.dir).encode() in Path(f"/proc/{p}/cmdline").read_bytes() else None
        except (OSError, ValueError):
            return None

    def signal(s, names, sig):
        ps = [p for p in map(s.pid, names) if p]
        for p in ps:
            try:
                os.kill(p, sig)
            except ProcessLookupError:
                pass
        return ps

    def kill(s, *names):
        ps = s.signal(names, signal.SIGKILL)
        for n, c in s.children:
            if n in names and c.poll() is None:
                c.kill()
                c.wait()

        def gone(p):
            try:
                return len(os.listdir(f"/proc/{p}/task")) == 1 and Path(f"/proc/{p}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
            except OSError:
                return True

        until(lambda: all(map(gone, ps)), 20, 0.05)

    def start(s, *names):
        for n in names:
            out = open(s.root / f"{n}.out", "ab")
            s.children.append((n, subprocess.Popen(s.nodes[n]["start"], stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)))

    def wipe(s, name):
        for x in Path(s.nodes[name]["data"]).iterdir():
            shutil.rmtree(x) if x.is_dir() else x.unlink()

    def health(s, n):
        return s.ask(n, "GET", "/v1/health", token="", timeout=3)

    def sick(s, whole=False):
        hs = {n: s.health(n) for n in s.nodes}
        return {n: h.json.get("detail", repr(h)) for n, h in hs.items() if h.status != 200 or (whole and not h.json.get("whole"))}

    def dead(s):
        return [n for n in s.nodes if not s.pid(n)]

    def exits(s):
        return [(n, c.poll()) for n, c in s.children if c.poll() not in (None, -9)]

    def grep(s, n, *words, last=2, width=420):
        t = ""
        for f in (Path(s.nodes[n]["log"]), s.root / f"{n}.out"):
            if f.exists():
                t += f.read_text(errors="replace")
        return [l[:width] for l in t.splitlines() if any(w in l for w in words)][-last:]


def verdict(broken, what):
    say(("BROKEN: " if broken else "held: ") + what)
    sys.exit(1 if broken else 0)


def setup(ok, what):
    """Exits with 2, which says that nothing was shown."""
    if not ok:
        say("could not set the scenario up:", what)
        sys.exit(2)
