"""Scenarios with programs that start, resume or change lane in the middle of history, and with kills at the worst moment."""
import random
import time
from concurrent.futures import ThreadPoolExecutor

import family
from clients import Subscriber, change, deploy, look_up, spawn
from crowd import Crowd
from fleet import until
from histories import OF_A_DEPOT, OF_A_PARCEL, OPEN_ENDED
from lanes import PRIORITIES, StartingCrowd, count_changes, set_priority, shuffle_priorities, spread
from longlife import expires, havoc, members, retain
from model import HOUR
from trial import PATIENCE, STORM

STANDING = ["missing", "handled.12.3", "legs.24.any", "skipped.0.arrive", "hauled.36.any", "nested.0.any", "reached",
            "rescanned.12.any", "crowded.2.any", "missing_unless_contained"]
# None of these looks back further than a day.
BOUNDED = ["missing", "handled.12.3", "legs.12.any", "rescanned.12.any", "crowded.2.any", "lost.12.any.here",
           "routed.2.any", "sent.12.R0", "picked.0.R0", "fresh.12.any.any", "unmet.12.any", "hauled.12.any"]


def draw(r, start):
    """A program, and where it asks for a depot's own work to run."""
    era = max(0, start // (20 * HOUR) - r.randrange(2))
    over_packed = r.choice((f"carried.{era}.any", f"aboard.{era}.any", "nested.0.any", "missing_unless_contained"))
    return r.choice(((r.choice(OF_A_PARCEL), None), (r.choice(OF_A_PARCEL), None), (over_packed, None),
                     (r.choice(OF_A_DEPOT), r.choice(("shards", "shards", "depots")))))


class MidwayCrowd(Crowd):
    SIZE = 14

    def add(self, _, start, stays=0):
        program, local_work = draw(self.random, start)
        self.count += 1
        name = f"c{self.count}.{program}"
        if not deploy(self.run, name, program, start, self.random.choice(PRIORITIES), local_work)["removed"]:
            self.pool.append((Subscriber(self.run, name), stays))


def follow_all(t, prefix, wanted):
    """Deploys (program, local_work, start, priority) all at once, and returns a subscriber of each."""
    def add(number):
        program, local_work, start, priority = wanted[number]
        name = f"{prefix}{number}.{program}"
        deploy(t, name, program, start, priority, local_work)
        return name

    with ThreadPoolExecutor(8) as pool:
        return [Subscriber(t, name) for name in list(pool.map(add, range(len(wanted))))]


def local_work_stays(t):
    chosen = {name: entry["local_work"] for name, entry in t.record["programs"].items() if not entry["removed"]}
    for name, place in chosen.items():
        shown = change(t, "GET", f"/v1/programs/{name}").json.get("local_work")
        t.probe("local-work", shown == place, f"{name} began with its local work at the {place}, and now has it at the {shown}")
    t.probe("local-work", "shards" in chosen.values(), "no local work ran on the shards, so this proves nothing")


def midway(t):
    """Programs that rest on a parcel's past start in the middle of it, and change lanes, under every kind of fault."""
    t.found(3, "--proxy", "--tallies", 4, "--shards", 2, density=8)
    f = spread(t, STANDING)
    time.sleep(30)
    f.back_up(*f.nodes)
    r, start = t.random, t.clock() - 14 * HOUR
    fixed = [(p, None) for p in OF_A_PARCEL + ["nested.0.any", "carried.1.any", "aboard.2.any"]] + [(p, "shards") for p in OF_A_DEPOT]
    t.subscribers += follow_all(t, "m", [(*each, start + r.choice((-1, 0, 1)), r.choice(PRIORITIES)) for each in fixed])
    t.crash("a twin of each shard killed as programs start", sorted({shard["twins"][0] for shard in t.placement()}))
    crowd = MidwayCrowd(t)
    t.sidelines += [spawn(t, crowd.work), spawn(t, lambda: shuffle_priorities(t, crowd))]
    havoc(t, 60, (members(t), f.tallies))
    t.crash("everything killed", list(f.nodes))
    with t.quiet_catalog():
        t.crash("both twins emptied", t.placement()[0]["twins"], f.empty)
    t.finish()
    local_work_stays(t)
    count_changes(t)


class DeadlineCrowd(StartingCrowd):
    def draw(self):
        return self.random.choice(OPEN_ENDED + ["missing", "lost.12.any.any"])


def deadlines(t):
    """Each scan waits until a deadline of its own, up to 200 hours away. Later, facts are kept for less time than that."""
    t.far_dues = (12, 24, 60, 200)
    t.found(3, "--proxy", "--tallies", 4, "--shards", 2, density=8)
    f = spread(t, ["missing", *OPEN_ENDED])
    time.sleep(18)
    f.back_up(*f.nodes)
    crowd = DeadlineCrowd(t)
    t.sidelines += [spawn(t, crowd.work), spawn(t, lambda: shuffle_priorities(t, crowd))]
    with t.fault("a silent site"):
        t.scanners["d001"].hold()
        time.sleep(3)
        t.settle("own-need", "d001 is silent")
        t.scanners["d001"].held = False
    havoc(t, 30, (members(t), f.tallies))
    t.crash("everything killed", list(f.nodes))
    with t.quiet_catalog():
        t.crash("both twins emptied", t.placement()[0]["twins"], f.empty)
    time.sleep(5)
    retain(t, 50 * HOUR, None)
    expires(t, "the retention was set")
    havoc(t, 30, (members(t), f.tallies))
    t.crash("everything killed", list(f.nodes))
    t.finish()
    count_changes(t)


def ballast(t, rounds):
    """Scans of parcels that are delivered at once. They raise no alert, and make a backfill long."""
    for depot, scanner in t.scanners.items():
        scanner.hold()
        for number in range(rounds):
            scanner.post("scan", [(f"B{depot}-{number}-{i}", depot, scanner.sent + 1, "R2", "delivered", 0, "") for i in range(1000)])
        scanner.held = False


def burst(t):
    """Bursts of 48 programs. Both twins of a shard die before the backfills have ended, and in the second burst all nodes do."""
    t.found(2, "--proxy", "--tallies", 4, "--shards", 2, density=10)
    f = spread(t, STANDING)
    r = t.random
    time.sleep(8)
    ballast(t, 20)
    time.sleep(16)
    for prefix, victims, spoil in (("a", t.placement()[0]["twins"], lambda *_: None), ("b", list(f.nodes), lambda *_: f.empty("t3", "d000-a"))):
        wanted = []
        while len(wanted) < 48:
            start = r.randrange(t.clock() // (HOUR // 4)) * (HOUR // 4) + r.choice((-1, 0, 1))
            program, local_work = draw(r, start) if r.random() < 0.6 else (r.choice(family.SHAPES["lost"] + family.BY_ROUTE * 20), None)
            if not program.startswith("fresh"):  # It would answer for all of the ballast.
                wanted.append((program, local_work, start, r.choice(("normal", "normal", "normal", "background"))))
        f.network(seed=t.seed, **STORM)
        deployed, new = t.clock(), follow_all(t, prefix, wanted)
        t.subscribers += new
        until(lambda: sum(s.progress >= 0 for s in new) >= 4, PATIENCE)
        behind = sum(s.progress < deployed for s in new)
        t.probe("backfill", behind, "every backfill had ended before the kill, so this proves nothing")
        t.notes.append(f"{behind} of {len(new)} programs were behind at the kill")
        t.crash("killed during a burst's backfill", victims, lambda *_: (spoil(), f.network()), again=True)
    t.finish()
    local_work_stays(t)


def suspend(t, names):
    for name in names:
        t.may_suspend(name)
        reply = change(t, "POST", f"/v1/programs/{name}/resume?quotas=0", admin=True)
        t.probe("quotas", reply.status == 200, f"taking the quotas of {name} got {reply}")
    # A program that needs no step of the engine uses no quota, and goes on.
    stopped = lambda: [s.name for s in t.subscribers if s.name in names and not s.node and s.suspended]
    until(lambda: len(stopped()) == len(names), 4)
    return stopped()


def resumes(t):
    """Facts go after 100 hours. Programs whose first facts have gone must still resume and change lanes, from their last progress."""
    t.found(2, "--proxy", "--tallies", 4, "--shards", 2, density=12)
    retain(t, 100 * HOUR, None)
    f = spread(t, BOUNDED)
    t.subscribers += [Subscriber(t, name, node) for name in BOUNDED for node in f.tallies[::3]]
    f.back_up(*f.nodes)
    r, shown = random.Random(f"{t.seed}resumes"), lambda name: change(t, "GET", f"/v1/programs/{name}").json
    time.sleep(52)
    expires(t, "the start")
    count = 0
    for victims, spoil in ((["t0", "d000-a"], f.empty), (f.tallies, lambda *_: None), (["t1", "d001-b"], f.restore), (list(f.nodes), lambda *_: None)):
        names = r.sample(BOUNDED, len(BOUNDED))
        reached = min(s.progress for s in t.subscribers)
        stopped = suspend(t, names[:6])
        for name in names[:6]:
            reply = change(t, "POST", f"/v1/programs/{name}/resume?quotas=1", admin=True)
            t.probe("goes-on", reply.status == 200, f"resuming {name}, whose progress was {reached}, got {reply.status} {reply.body[:300]}")
        for name in names[6:]:
            set_priority(t, name, r.choice([p for p in PRIORITIES if p != t.record["programs"][name]["priority"]]))
            t.probe("goes-on", t.record["moves"][-1][3] == 200, f"{name}, whose progress was {reached}, may not change its priority")
        for name in stopped:
            program = shown(name)
            t.probe("goes-on", program.get("start") is None and 0 < program.get("resumed_from", 0) <= t.clock(),
                    f"{name} shows { {key: program.get(key) for key in ('start', 'resumed_from', 'reads_from')} }")
        count += len(stopped)
        time.sleep(r.uniform(0, 1))
        t.crash("killed while programs resume and change lanes", victims, spoil)
        time.sleep(3)
    t.probe("goes-on", count, "no program was suspended, so this proves nothing")
    t.notes.append(f"{count} programs were suspended and resumed")
    t.finish()
    count_changes(t)


def delivered(t):
    """Every process is killed as an answer arrives. It must be there again, with its evidence, before any scanner repeats a call."""
    t.found(2, "--proxy", "--tallies", 4, "--shards", 2, density=16)
    f = spread(t, STANDING + ["picked.0.R0"])
    watchers = [Subscriber(t, name, node) for name in t.standing for node in f.tallies[:2]]
    t.subscribers += watchers
    time.sleep(14)
    f.back_up(*f.nodes)
    for name, spoiled, spoil in (("missing", [], f.empty), ("picked.0.R0", ["d000-a", "d001-a"], f.empty), ("handled.12.3", ["t0"], f.empty),
                                 ("skipped.0.arrive", ["d000-b", "d001-a", "t1"], f.restore), ("legs.24.any", ["d000-a", "d001-b"], f.restore)):
        with t.fault(f"everything killed as an answer of {name} arrived; {spoil.__name__} {spoiled}"):
            watcher = next(s for s in watchers if s.name == name)
            count, end = len(watcher.rows), time.time() + PATIENCE
            while len(watcher.rows) == count and time.time() < end:
                time.sleep(0.0005)
            f.kill(*f.nodes)
            given = {program: set().union(*(s.rows for s in t.subscribers if s.name == program)) for program in t.standing}
            seals = t.seals[-12:]
            spoil(*spoiled)
            f.start(*f.tallies)
            f.start(*members(t), hidden=True)
            anew = [Subscriber(t, program, node) for program in t.standing for node in f.tallies]
            until(lambda: all(given[s.name] <= s.rows for s in anew), PATIENCE)
            for s in anew:
                t.probe("not-withdrawn", given[s.name] <= s.rows, f"{s.name} at {s.node} lacks {sorted(given[s.name] - s.rows)[:3]} after the kill")
                s.leave()
            for seal in seals:
                t.probe("evidence", until(lambda: look_up(t, t.random.choice(f.tallies), seal), 15), f"{seal} fails after the kill")
            f.down.clear()
    t.finish()
