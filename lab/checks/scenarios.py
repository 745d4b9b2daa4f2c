"""What is done to each fleet. Every episode stays within what docs/guarantees.md says is survived."""
import time

from clients import Subscriber, now
from fleet import until
from trial import STORM


def pairs(t):
    """The disks of depots that have no spare."""
    t.found(3, "--proxy")
    t.load()
    f = t.fleet
    f.back_up("d000-a", "d001-b", "d002-a")
    for member in ("d000-a", "d001-b"):
        with t.fault(f"pause: {member}"):
            f.pause(member)
            with t.one_disk(member[:4]):
                time.sleep(3)
            f.resume(member)
    with t.fault("cut: d002-b"):
        f.network(cut=["d002-b"])
        time.sleep(0.3)
        with t.one_disk("d002"):
            time.sleep(3)
        f.network()
    for member in ("d000-a", "d001-b"):
        with t.fault(f"a disk that cannot be written: {member}"):
            f.writable(member, False)
            with t.one_disk(member[:4]):
                time.sleep(4)
            f.writable(member, True)
    t.crash("old disks", ["d000-a", "d001-b"], f.restore)
    t.crash("empty disks, killed again in recovery", ["d000-b", "d001-a"], f.empty, again=True)
    t.crash("sites killed, one disk of each emptied", f.site("d000") + f.site("d001"), lambda *_: f.empty("d000-a", "d001-b"))
    t.crash("site killed, one disk old", f.site("d002"), lambda *_: f.restore("d002-a"))
    for how, member in (("flip", "d000-a"), ("truncate", "d001-b"), ("delete", "d002-a"), ("all", "d000-b")):
        t.crash(f"site killed, {member} damaged ({how})", f.site(member[:4]), lambda *_: t.damage(how)(member))
    f.network(seed=t.seed, **STORM)
    t.crash("empty disks in a storm", ["d001-a", "d002-b"], f.empty, again=True)
    t.crash("old disks in a storm", ["d000-a", "d001-b"], f.restore)
    f.network()
    t.crash("everything killed", list(f.nodes), again=True)
    t.finish()


def twins(t):
    """Tally nodes and the catalog, with two shards."""
    t.found(3, "--proxy", "--tallies", 4, "--shards", 2)
    t.load()
    f = t.fleet
    shard = f.config["shards"][0]
    f.back_up(*f.tallies)
    with t.fault(f"pause: {shard[0]}"):
        f.pause(shard[0])
        t.goes_on("twin", "one twin is paused")
        f.resume(shard[0])
    with t.fault("both twins' disks cannot be written"):
        for can in (False, True):
            for twin in shard:
                f.writable(twin, can)
            time.sleep(0 if can else 12)
    t.crash("old disk", ["t1"], f.restore)
    t.crash("empty disk, killed again in recovery", ["t2"], f.empty, again=True)
    t.crash("damaged", ["t0"], t.damage("flip"))
    t.crash("damaged", ["t3"], t.damage("truncate"))
    with t.quiet_catalog():
        t.crash("both twins emptied", shard, f.empty)
    with t.quiet_catalog():
        t.crash("both twins old", f.config["shards"][1], f.restore)
    with t.fault("no quorum"):
        f.kill("t0", "t2")
        reply = f.ask("t1", "DELETE", "/v1/programs/absent")
        t.probe("catalog", reply.status == 503 and "retry-after" in reply.headers, f"a change with no quorum got {reply}")
        if all(set(twins) - f.down for twins in f.config["shards"]):
            t.goes_on("catalog", "the catalog has no quorum")
        f.start("t0", "t2")
    f.network(seed=t.seed, **STORM)
    t.crash("all tally nodes killed in a storm", f.tallies, again=True)
    f.network()
    with t.quiet_catalog():
        t.crash("all tally nodes emptied", f.tallies, f.empty)
    with t.quiet_catalog(), t.fault("all tally nodes emptied while a site is cut off", rebuilds=True):
        f.network(cut=["d001"])
        f.kill(*f.tallies)
        f.empty(*f.tallies)
        f.start(*f.tallies)
        time.sleep(10)
        f.network()
    t.finish()


def take_over(t, depot, role, stop, go):
    f, scanner = t.fleet, t.scanners[depot]
    member = f.roster()[depot][role]
    with t.fault(f"{stop.__name__} of the {role}, with a spare"):
        watcher = Subscriber(t, "signed", f.tallies[0])
        t.subscribers.append(watcher)
        scanner.hold()
        stop(member)
        began, scanner.held = now(), False
        first = lambda kind: next((c["got"] for c in t.record[kind] if c["depot"] == depot and c["sent"] > began and c["got"]), None)
        closed = (lambda: watcher.progress > began - t.allowance and now()) if t.wall else lambda: first("closes")
        t.probe("spare", until(lambda: first("posts") and closed(), 20), f"no spare took over from the {role} in 20 s")
        t.timed("spare-3s", ((closed() or now()) - began) / 1000, 3, f"ack and close after {stop.__name__} of the {role}")
        go(member)


def spares(t):
    """Spares, and a twin that is replaced. No proxy."""
    t.found(2, "--spares")
    t.load()
    f = t.fleet
    f.back_up(*f.site("d000"))
    t.lose_twin(f.config["shards"][0][0], f.pause, f.resume)
    t.lose_twin(f.config["shards"][0][1], f.kill, f.start)
    for role in ("owner", "replica"):
        take_over(t, "d000", role, f.kill, f.start)
        take_over(t, "d001", role, f.pause, f.resume)
    for role in ("owner", "replica"):
        t.crash(f"old disk of the {role}", [f.roster()["d000"][role]], f.restore)
        t.crash(f"empty disk of the {role}", [f.roster()["d001"][role]], f.empty, again=True)
    with t.fault("the owner and the spare paused"):
        gone = [f.roster()["d000"]["owner"], *f.roster()["d000"]["spares"]]
        f.pause(*gone)
        with t.one_disk("d000"):
            time.sleep(4)
        f.resume(*gone)
    with t.fault("the owner lost, and then the survivor"):
        site = f.roster()["d001"]
        f.kill(site["owner"])
        t.goes_on("spare", "the owner is dead")
        f.kill(site["replica"])
        f.empty(site["owner"], site["replica"])
        f.start(site["owner"], site["replica"])
    with t.fault("one twin lost for good, and then the other"):
        one, other = f.config["shards"][0]
        f.kill(one)
        t.goes_on("twin", "one twin is dead")
        time.sleep(30)
        f.kill(other)
        t.goes_on("twin-replaced", "both of the first twins are dead, 30 s apart")
        f.start(one, other)
    t.finish()


def wall(t):
    """Depots that close by the clock."""
    t.found(2, "--spares", "--proxy", "--shards", 2, wall=True, density=6, joiners=1)
    t.load()
    f = t.fleet
    reply = f.ask("d000-a", "POST", "/v1/close", {"through": int(now()) + 60_000})
    t.probe("api", reply.status == 400, f"a close in the future got {reply.status}")
    f.back_up("d000-a", "t1")
    take_over(t, "d000", "owner", f.kill, f.start)
    take_over(t, "d001", "replica", f.pause, f.resume)
    with t.fault("cut: d001"):
        f.network(cut=["d001"])
        t.waits_for("d001", "it is cut off")
        time.sleep(5)
        f.network()
    with t.fault("the owner cut off"):
        f.network(cut=[f.roster()["d000"]["owner"]])
        t.goes_on("spare", "the owner is cut off")
        f.network()
    t.crash("site killed", f.site("d001"), again=True)
    f.network(seed=t.seed, **STORM)
    t.crash("old disks in a storm", ["d000-a", "t1"], f.restore)
    f.network()
    with t.quiet_catalog():
        t.crash("all tally nodes emptied", f.tallies, f.empty)
    with t.fault("d002 joined"):
        t.join("d002")
    with t.fault("d001 left"):
        t.scanners["d001"].leave()
    t.crash("empty disk at a depot that has left", ["d001-a"], f.empty)
    t.finish()


def roster(t):
    """Depots that fall silent, join, leave, and lose every copy, with three shards."""
    t.found(3, "--proxy", "--tallies", 4, "--shards", 3, joiners=1)
    t.load()
    f = t.fleet
    time.sleep(8)
    with t.fault("a silent site, cut off"):
        t.scanners["d001"].hold()
        t.settle("own-need", "d001 is silent")
        f.network(cut=["d001"])
        time.sleep(8)
        t.settle("own-need", "d001 is silent and cut off")
        t.waits_for("d001", "it is silent")
        f.network()
        t.scanners["d001"].held = False
    with t.fault("d003 joined while t3 was cut off"):
        f.network(cut=["t3"])
        t.join("d003")
        f.network(cut=["d003"], seed=t.seed, **STORM)
        time.sleep(6)
        f.network()
    with t.fault("d000 left"):
        t.scanners["d000"].leave()
    for also in ([], f.tallies):
        with t.quiet_catalog(), t.fault(f"a site lost every copy, {len(also)} tally nodes too, and one disk was brought back", rebuilds=bool(also)):
            site = f.site("d002")
            f.kill(*site, *also)
            f.back_up("d002-b")
            f.empty(*site, *also)
            f.start(*site, *also)
            with t.one_disk("d002"):
                says = lambda: [str(f.unhealthy().get(member)) for member in site]
                t.probe("lost-site", until(lambda: any("lost" in text for text in says()), 30), f"health says {says()}")
                t.waits_for("d002", "it has lost every copy")
                stood = max([c["through"] for c in t.record["closes"] if c["depot"] == "d002"])
                time.sleep(4)
                t.probe("lost-site", all(s.progress <= stood for s in t.subscribers), "progress passed a lost site")
                f.kill("d002-b")
            f.restore("d002-b")
            f.start("d002-b")
    t.finish()


def overlap(t):
    """Random faults on top of each other, in a storm, under heavier traffic. One disk is lost in a round."""
    t.found(2, "--spares", "--proxy", "--shards", 2, density=120)
    t.load()
    f, r = t.fleet, t.random
    f.back_up(*f.nodes)
    end = time.time() + 100
    while time.time() < end:
        steps, loser = [], r.choice(list(f.nodes))
        for node in [loser] + r.choices(list(f.nodes), k=5):
            cut = r.sample([*f.nodes, "d000", "d001"], r.randrange(3))
            f.network(seed=t.seed, cut=cut, **STORM)
            how = r.choice(("empty", "restore") if not steps else ("kill", "pause"))
            steps.append(f"{how} {node} cut {cut}")
            if how == "pause":
                f.pause(node)
                time.sleep(r.uniform(0.5, 2.5))
                f.resume(node)
            else:
                f.kill(node)
                getattr(f, how)(node)
                time.sleep(r.uniform(0, 2))
                f.start(node)
        f.network()
        t.recover("; ".join(steps))
    t.finish()


def rot(t):
    """Damage to old data, which a start need not read. Then the other copy is lost, well after the first."""
    t.found(2, density=300)
    t.load()
    f = t.fleet
    time.sleep(20)
    t.density = 16
    t.crash("everything killed", list(f.nodes))
    t.crash("old data damaged", ["t0"], t.damage("cold"))
    t.crash("old data damaged", ["t2"], t.damage("cold"))
    for damaged, partner in (("d000-a", "d000-b"), ("d001-b", "d001-a")):
        t.crash("old data damaged", [damaged], t.damage("cold"))
        time.sleep(20)
        t.crash("empty disk, 20 s after its partner's damage", [partner], f.empty)
    t.finish()
