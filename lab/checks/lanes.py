"""Scenarios with programs in all three lanes, which start at different times, share arrangements and change priority."""
import random
import time

import family
from clients import Subscriber, change, deploy, now, spawn
from crowd import Crowd
from fleet import until
from judge import acknowledged
from longlife import expires, havoc, members, retain
from model import HOUR, PROGRAMS, Model
from trial import STORM

PRIORITIES = ("critical", "normal", "background")
LATE = "late.missing"
# In each lane several of these search scans by parcel, and none of them reads `due`.
STANDING = ["missing", "lost.24.any.any", "lost.12.any.any", "lost.12.any.here", "lost.36.any.any", "lost.24.any.strict",
            "fresh.12.any.any", "lost.24.any.here", "fresh.12.any.around", "routed.2.any", "routed.12.north", "routed.1.any",
            "missing_unless_contained", "worst_depot", "late_per_route", "page_once", "reached", "moved_while_held",
            "busy.2.any", "unmet.12.any", "sent.12.R0"]


class StartingCrowd(Crowd):
    """Its programs go to any lane, with the default start or with one in the past or the future."""
    SIZE = 12

    def draw(self):
        r = self.random
        return r.choice((family.draw(r), family.draw(r), r.choice(family.WIDER), r.choice(family.BY_ROUTE), r.choice(STANDING),
                         r.choice([p for p in PROGRAMS if p != "stragglers"])))

    def add(self, program, since, stays=0):
        self.count += 1
        name, start = f"c{self.count}.{program}", None if self.random.random() < 0.3 else since
        if not deploy(self.run, name, program, start, self.random.choice(PRIORITIES))["removed"]:
            self.pool.append((Subscriber(self.run, name), stays))


def set_priority(t, name, priority):
    entry = t.record["programs"][name]
    reply = change(t, "PUT", f"/v1/programs/{name}/priority", {"priority": priority}, admin=True)
    t.probe("priority", reply.status == 200 or reply.status == 422 and t.record["keep_facts"],
            f"moving {name} to {priority} got {reply.status} {reply.body[:300]}")
    t.record["moves"].append((now(), name, priority, reply.status))
    if reply.status == 200:
        entry["priority"] = priority


def shuffle_priorities(t, crowd):
    """Some changes are given time to end, and others are overtaken by the next, or by the program's removal."""
    r, name = random.Random(f"{t.seed}priorities"), "missing"
    while not t.calm:
        with t.churning:
            if t.record["programs"][name]["removed"] or r.random() < 0.7:
                name = r.choice(r.choice((t.standing, [s.name for s, _ in crowd.pool] or t.standing)))
            set_priority(t, name, r.choice([p for p in PRIORITIES if p != t.record["programs"][name]["priority"]]))
        time.sleep(r.choice((0.1, 1, 2, 4)))


def spread(t, standing=STANDING):
    """Deploys the standing programs over the three lanes, with the default start."""
    t.edges, t.standing = True, standing
    t.load(lambda: None, lambda program: deploy(t, program, program, priority=PRIORITIES[standing.index(program) % 3]))
    return t.fleet


def stir(t):
    crowd = StartingCrowd(t)
    t.sidelines += [spawn(t, crowd.work), spawn(t, lambda: shuffle_priorities(t, crowd))]


def follow(t, name, program, start, priority):
    if not deploy(t, name, program, start, priority)["removed"]:
        t.subscribers.append(Subscriber(t, name))


def widen(t, program, start, twin, spoil=lambda name: None):
    """Each lane's arrangement needs more columns or older rows, and a twin and a depot's member die while it gets them."""
    t.fleet.network(seed=t.seed, **STORM)
    for priority in PRIORITIES:
        follow(t, f"{priority}.{program}", program, start, priority)
    t.crash(f"{program} widens the arrangements", [twin, "d000-a"], lambda *_: (spoil(twin), t.fleet.network()))


def held_rows(t, silent):
    """`held` must list just the alerts that wait for the silent depot alone."""
    for scanner in t.scanners.values():
        scanner.hold()
    through = max(scanner.sent for scanner in t.scanners.values()) + 1
    stands = t.scanners[silent].sent
    for depot, scanner in t.scanners.items():
        scanner.close(stands if depot == silent else through)
        scanner.sent = scanner.closed
    alerts = Model(acknowledged(t.record["posts"]) | {"scan_late": ()}, t.named, t.hour, 0, through).lost()
    expected = {(row, False, silent) for row in alerts if stands < row[2] + 24 * t.hour <= through}
    listed = lambda: {(tuple(h["row"].values()), h["final"], *h["awaits"])
                      for h in change(t, "GET", "/v1/programs/missing/held").json["held"]}
    agrees = until(lambda: time.sleep(0.5) or listed() == expected, 15)
    t.probe("held", expected and agrees, f"of {len(expected)} rows that wait for {silent}, `held` differs in {sorted(listed() ^ expected)[:3]}")
    for depot, scanner in t.scanners.items():
        scanner.held = depot == silent


def count_changes(t):
    replies = [move[3] for move in t.record["moves"]]
    t.probe("priority", 200 in replies, "no change of priority was taken, so this proves nothing")
    t.notes.append(f"{replies.count(200)} changes of priority, and {replies.count(422)} refused since facts had expired")


def priorities(t):
    """Every fact is kept, so any start and any change of priority must be taken."""
    t.found(3, "--proxy", "--tallies", 4, "--shards", 2, density=8)
    f = spread(t)
    time.sleep(18)
    f.back_up(*f.nodes)
    follow(t, LATE, "missing", t.clock(), "normal")
    widen(t, "detailed.24.any", t.clock() - 2 * HOUR, t.placement()[0]["twins"][0])
    widen(t, "detailed.48.north", 30 * HOUR, t.placement()[1]["twins"][1], f.empty)
    stir(t)
    with t.fault("a silent site, cut off"):
        t.scanners["d001"].hold()
        time.sleep(3)
        held_rows(t, "d001")
        f.network(cut=["d001"])
        time.sleep(4)
        t.settle("own-need", "d001 is silent and cut off")
        t.waits_for("d001", "it is silent")
        f.network()
        t.scanners["d001"].held = False
    t.crash("everything killed", list(f.nodes))
    havoc(t, 60, (members(t), f.tallies))
    with t.quiet_catalog():
        t.crash("both twins emptied", t.placement()[0]["twins"], f.empty)
    t.finish()
    count_changes(t)


def lookback(t):
    """Facts go after 30 hours, so some look-backs still fit and others must be refused. Three shards."""
    t.found(2, "--proxy", "--spares", "--tallies", 4, "--shards", 3, density=12)
    retain(t, 30 * HOUR, None)
    f = spread(t)
    f.back_up(*f.nodes)
    stir(t)
    time.sleep(18)
    expires(t, "the start")
    widen(t, "detailed.12.any", t.clock(), "t1", f.empty)
    widen(t, "detailed.24.any", t.clock(), "t2", f.restore)
    t.crash("everything killed", list(f.nodes))
    havoc(t, 60, (members(t), f.tallies))
    t.finish()
    count_changes(t)


def stop_the_clock(t, depot):
    """A depot that is set to `manual` must not close by itself, whichever of its disks is lost."""
    f = t.fleet

    def set_clock(setting):
        taken = lambda: f.ask(t.random.choice(f.site(depot)), "PUT", "/v1/clock", setting, admin=True).status == 200
        t.probe("clock", until(taken, 20), f"{depot} does not take {setting}")

    with t.fault(f"{depot} under a manual clock, with a disk emptied"):
        set_clock({"mode": "manual"})
        stopped = now()
        f.kill(*f.site(depot))
        f.empty(f"{depot}-a")
        f.start(*f.site(depot))
        for member in f.site(depot):
            t.probe("clock", until(lambda: f.ask(member, "GET", "/v1/clock").json.get("mode") == "manual", 60), f"{member} forgot the setting")
        time.sleep(4)
        progress = next(s.progress for s in t.subscribers if s.name == "missing")
        t.probe("clock", progress <= stopped - t.allowance, f"progress is {progress}, and the clock stopped at {stopped}")
        set_clock({"mode": "wall", "allowance_ms": t.allowance})


def starts(t):
    """Under a wall clock, where the default start is now, with retention."""
    t.found(2, "--proxy", "--tallies", 4, "--shards", 2, wall=True, density=2)
    f = spread(t)
    retain(t, 150 * t.hour, None)  # From now on a program that reads everything is refused.
    f.back_up(*f.nodes)
    stir(t)
    time.sleep(10)
    widen(t, "detailed.48.any", None, "t0", f.restore)
    stop_the_clock(t, "d001")
    havoc(t, 60, (members(t), f.tallies))
    expires(t, "the faults")
    t.finish()
    count_changes(t)
