"""Scenarios with dozens of similar programs: sharing, retention, moves, quotas and TLS."""
import time

import family
from access import Access
from clients import Subscriber, add_program, change, now, spawn
from crowd import Crowd, move_shards, remove
from fleet import tallymark, until
from model import HOUR
from trial import PATIENCE, STORM

# Each keeps a row of its own for every dispatch, which no shared arrangement can do for it.
KEEPERS = [f"underway.0.{but}" for but in ("d000", "nowhere", "elsewhere", "home")]


def gather(t, standing=family.STANDING):
    crowd = Crowd(t)
    crowd.lead()
    t.edges, t.standing = True, ["missing", "page_once", "moved_while_held", "worst_depot", "no_deliveries", *standing]
    t.load(crowd.work)
    return t.fleet


def retain(t, facts, answers):
    reply = change(t, "PUT", "/v1/retention", {"facts_ms": facts, "answers_ms": answers}, admin=True)
    t.probe("api", reply.status == 200, f"setting the retention got {reply}")
    t.record.update(keep_facts=facts, keep_answers=answers)


def expires(t, what):
    """Facts do go, at every depot, so the faults that follow meet logs with no beginning."""
    target = t.clock() - t.record["keep_facts"]
    oldest = lambda depot: min((fact[2] for fact in t.stored(depot)), default=0)
    t.probe("expiry", until(lambda: time.sleep(1) or all(oldest(d) > target for d in t.scanners), PATIENCE),
            f"facts up to {target} are still there {PATIENCE} s after {what}")


def havoc(t, seconds, losers):
    """Rounds of overlapping faults in a storm. One disk is lost in a round, at a tally node in every other one."""
    f, r, end, rounds = t.fleet, t.random, time.time() + seconds, 0
    while time.time() < end:
        steps, rounds = [], rounds + 1
        for node in [r.choice(losers[rounds % 2]), r.choice(f.tallies), *r.choices(list(f.nodes), k=2)]:
            cut = r.sample([*losers[0], *losers[1], *t.scanners], r.randrange(3))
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


def members(t):
    return [name for name in t.fleet.nodes if name not in t.fleet.tallies]


def sharing(t):
    """Siblings that come and go while a site is silent, and under every kind of fault."""
    t.found(3, "--proxy", "--tallies", 4, "--shards", 2, density=8)
    f = gather(t)
    time.sleep(18)
    f.back_up(*f.nodes)
    with t.fault("a silent site, cut off"):
        t.scanners["d001"].hold()
        t.settle("own-need", "d001 is silent")
        f.network(cut=["d001"])
        time.sleep(8)
        t.settle("own-need", "d001 is silent and cut off")
        t.waits_for("d001", "it is silent")
        f.network()
        t.scanners["d001"].held = False
    t.crash("everything killed", list(f.nodes))
    havoc(t, 80, (members(t), f.tallies))
    with t.quiet_catalog():
        t.crash("both twins emptied", t.placement()[0]["twins"], f.empty)
    t.finish()


def retention(t):
    """Facts go after 12 hours, which is less than the programs' bounds, and answers after 60. Then disks are lost."""
    t.found(2, "--proxy", "--spares", "--shards", 2, density=12)
    retain(t, 12 * HOUR, 60 * HOUR)
    f = gather(t)
    f.back_up(*f.nodes)
    time.sleep(10)
    expires(t, "the start")
    for twin, depot, spoil in (("t1", "d000", f.empty), ("t0", "d001", f.restore), ("t2", "d000", f.empty)):
        t.crash(f"{spoil.__name__} once facts have expired", [twin], spoil, again=twin == "t1")
        owner = f.roster()[depot]["owner"]
        t.crash(f"site killed, {spoil.__name__} {owner}", f.site(depot), lambda *_: spoil(owner))
    t.crash("everything killed", list(f.nodes))
    havoc(t, 45, (members(t), f.tallies))
    expires(t, "the faults")
    t.finish()
    told = [s for s in t.subscribers if s.node and s.name in t.standing and any(e[0] == "expired" for e in s.events)]
    t.probe("expiry", told, "no answer has expired")


def moves(t):
    """Shards move all the time, to a new node too, under TLS. Facts expire and answers do not, so no gap is excused."""
    t.found(2, "--proxy", "--tls", "--shards", 2, density=12)
    retain(t, 24 * HOUR, None)
    f = gather(t)
    time.sleep(14)
    expires(t, "the start")
    with t.fault("t3 joined"):
        tallymark("add-tally", "--dir", f.dir, "t3")
        f.up()
    f.back_up(*f.nodes)
    mover = spawn(t, lambda: move_shards(t, 2))
    t.sidelines.append(mover)
    havoc(t, 80, (members(t), f.tallies))
    t.calm = True
    mover.join(PATIENCE)
    settled = lambda: not any(shard["leaving"] for shard in t.placement())
    t.probe("moves", until(settled, PATIENCE), f"a move does not end: {t.placement()}")
    t.probe("moves", any(move[3] == 202 for move in t.record["moves"]), "no move began")
    t.notes.append(f"replies to moves: {[move[3] for move in t.record['moves']]}")
    t.crash("empty disk, as soon as the moves have ended", t.placement()[0]["twins"][:1], f.empty)
    t.finish()


def outages(t):
    """Under a wall clock, with retention: outages that last longer than facts are kept, and depots that join and leave."""
    t.found(2, "--proxy", "--tallies", 4, "--shards", 2, wall=True, density=1, joiners=1)
    retain(t, 60 * t.hour, None)
    f = gather(t, family.STANDING[::2])
    f.back_up(*f.nodes)
    time.sleep(14)
    expires(t, "the start")
    one, other = t.placement()[0]["twins"]
    with t.fault(f"{one} lost until it was replaced, then {other} emptied, and {one} back with an old disk"):
        f.kill(one)
        replaced = lambda: (shard := t.placement()[0]) and one not in shard["twins"] + shard["leaving"]
        t.probe("twin-replaced", until(lambda: time.sleep(0.5) or replaced(), PATIENCE), f"{one} is not replaced: {t.placement()}")
        f.restore(one)
        f.start(one)
        t.recover(f"{one} came back")
        f.kill(other)
        f.empty(other)
        f.start(other)
    with t.fault("d001 cut off for longer than facts are kept, and meanwhile a move and an empty twin"):
        f.network(cut=["d001"])
        twins = t.placement()[1]["twins"]
        change(t, "PUT", "/v1/shards/1", {"twins": [n for n in f.tallies if n not in twins]}, admin=True)
        time.sleep(8)
        f.kill(twins[0])
        f.empty(twins[0])
        f.start(twins[0])
        time.sleep(10)
        f.network()
    with t.fault("d002 joined"):
        t.join("d002")
    with t.fault("d000 left"):
        t.scanners["d000"].leave()
    t.crash("empty disks at a depot that has left, and at the new one", ["d000-a", "d002-a"], f.empty)
    t.crash("empty disk", t.placement()[0]["twins"][:1], f.empty)
    t.finish()


def flood(t, rounds):
    """In each round, 500 new parcels at each depot, all of which `reached` must search and the KEEPERS must keep."""
    for scanner in t.scanners.values():
        scanner.hold()
    for number in range(rounds):
        for depot, scanner in t.scanners.items():
            at, parcels = scanner.sent + 1, [f"F{number}-{i}" for i in range(500)]
            scanner.post("dispatch", [(p, depot, "d001", at) for p in parcels])
            scanner.post("scan", [(p, depot, at, "R2", "delivered", 0, "") for p in parcels])
    for scanner in t.scanners.values():
        scanner.held = False


def spilled(f):
    return max(f.ask(n, "GET", "/v1/stats", admin=True).json.get("scratch_bytes", 0) for n in f.tallies)


def went_to_disk(t):
    t.probe("spill", until(lambda: time.sleep(1) or spilled(t.fleet), PATIENCE), "no state went to disk, so this proves nothing")


def backlog(t):
    """Twins come back to more input than their memory holds. The disk has room, so nothing may be suspended."""
    t.found(2, "--tallies", 2, "--memory-quota", 1, "--tally-heap", "768m")
    t.standing = ["missing", "reached", "busy.12.any", *KEEPERS]
    t.load(lambda: None)
    time.sleep(6)
    t.crash("a long backlog", t.fleet.tallies, lambda *_: flood(t, 100))
    went_to_disk(t)
    t.finish()


def spill(t):
    """So little memory that state goes to disk, and so much state that a copy takes a while, and is broken off."""
    t.found(2, "--proxy", "--memory-quota", 1, "--tally-heap", "768m", density=250)
    retain(t, 24 * HOUR, None)
    t.edges, t.standing = True, ["missing", "reached", "moved_while_held", "busy.12.any",
                                 "lost.36.any.any", "lost.36.R1.here", "lost.12.R0.any", "lost.24.R1.any", *KEEPERS]
    t.load(lambda: None)
    f = t.fleet
    flood(t, 30)
    went_to_disk(t)
    f.back_up(*f.nodes)
    expires(t, "the start")
    for new, lender in (("t0", "t1"), ("t1", "t0")):
        with t.fault(f"{new} emptied, and {lender} killed as the copy begins"):
            f.kill(new)
            f.empty(new)
            f.network(seed=t.seed, **STORM)
            f.start(new)
            time.sleep(t.random.uniform(1.5, 3))
            f.kill(lender)
            f.start(lender)
            f.network()
        time.sleep(5)
    t.crash("all tally nodes killed", f.tallies, again=True)
    t.crash("old disk", ["t0"], f.restore, again=True)
    t.notes.append(f"{spilled(t.fleet)} bytes of state on disk")
    t.finish()


def quotas(t):
    """Some siblings are suspended and resumed while the others go on. Tokens come and go. At last a shard is lost for good."""
    t.found(2, "--tls", "--work-quota", 200, density=12)
    f = gather(t)
    access = Access(t)
    access.issue()
    f.back_up(*f.nodes)
    access.revoke()
    t.may_suspend("runaway")
    add_program(t, "runaway", "runaway.0.any", 0)
    runaway = Subscriber(t, "runaway")
    time.sleep(12)
    for names, node, spoil in ((["lost.24.any.any", "paged.2.any", "trail.0.d000"], "t0", f.restore),
                               (["lost.36.any.any", "lost.24.any.any", "busy.2.any", "piled.1.any"], "t1", f.empty)):
        stopped = [s for s in t.subscribers if s.name in names]
        t.subscribers = [s for s in t.subscribers if s not in stopped]
        for name in names:
            t.may_suspend(name)
            reply = change(t, "POST", f"/v1/programs/{name}/resume?quotas=0", admin=True)
            t.probe("quotas", reply.status == 200, f"taking the quotas of {name} got {reply}")
        for s in stopped:
            t.probe("quotas", until(lambda: s.suspended, 30), f"with no quota, {s.name} is not suspended")
        stood = t.clock()
        t.crash(f"{spoil.__name__} while programs are suspended", [node, "d000-a"], spoil)
        for s in stopped:
            # A twin that has lost its disk starts the program anew. Until it has stopped it too, only its peer is listed.
            state = lambda: {k: v for k, v in change(t, "GET", f"/v1/programs/{s.name}").json.items() if k in ("suspended", "stopped_twins")}
            first = state()
            t.probe("quotas", any(first.values()) and until(lambda: "suspended" in state(), 10), f"{s.name} is no longer suspended: {first}")
            t.probe("quotas", s.progress <= stood, f"{s.name} was suspended by {stood}, and has gone on to {s.progress}")
            reply = change(t, "POST", f"/v1/programs/{s.name}/resume?quotas=1", admin=True)
            t.probe("quotas", reply.status == 200, f"resuming {s.name} got {reply}")
        t.subscribers += stopped
        t.crash("killed while programs resume", [node, "d001-a"])
        for s in stopped:
            t.probe("quotas", "suspended" not in change(t, "GET", f"/v1/programs/{s.name}").json, f"{s.name} still says suspended")
    t.probe("quotas", until(lambda: runaway.suspended, 30), "a program that counts for ever is not suspended")
    remove(t, runaway)
    access.verify()
    lose_a_shard(t)
    t.finish()


def lose_a_shard(t):
    """Both copies go after facts have expired. Programs must stop and say so, not run over the hole, and new ones must work."""
    f = t.fleet
    t.calm = True
    for thread in t.sidelines:
        thread.join(PATIENCE)
    retain(t, 12 * HOUR, None)
    expires(t, "the retention was set")
    old, t.subscribers = t.subscribers, []
    for s in old:
        t.may_suspend(s.name, lost=True)
        t.record["programs"][s.name]["stopped"] = True
    t.crash("both twins emptied after facts have expired", t.placement()[0]["twins"], f.empty)
    target = t.clock()
    for s in old:
        stops = lambda: s.suspended or s.name not in t.standing and s.progress >= target
        t.probe("quotas", until(stops, 30), f"{s.name} has lost its state and its facts, and does not say so")
    reply = change(t, "POST", "/v1/programs/missing/resume")
    t.probe("expiry", reply.status == 422, f"resuming a program whose facts have expired got {reply.status} {reply.body[:200]}")
    for program in family.STANDING[::5]:
        if not add_program(t, "anew." + program, program, t.clock() - HOUR)["removed"]:
            t.subscribers.append(Subscriber(t, "anew." + program))
    t.probe("expiry", t.subscribers, "no new program was taken")
    time.sleep(8)
    t.recover("new programs beside the lost ones")
