"""Scenarios in which an operator restores a site, switches one off, or writes one off."""
import time

from clients import change, now
from fleet import tallymark, until
from lanes import spread, stir
from longlife import havoc, members
from trial import STORM


def restore_from_backup(t, depot):
    """The backup has all that the tally nodes have seen, so the site must serve again with every fact."""
    f, site = t.fleet, t.fleet.site(depot)
    with t.fault(f"{depot} lost both disks, and was restored from a backup"):
        t.scanners[depot].hold()
        tallymark("backup", "--dir", f.dir, site[1], "--to", t.root / "backup")
        f.kill(*site)
        f.empty(*site)
        tallymark("restore", "--dir", f.dir, site[0], "--from", t.root / "backup")
        f.start(*site)
        t.probe("backup", until(lambda: not f.unhealthy(), 60), f"after a restore: {f.unhealthy()}")
        t.scanners[depot].held = False


def write_off(t, depot):
    """The site burns with facts that never left it, and a twin dies while it is being written off."""
    f, path, reason = t.fleet, f"/v1/depots/{depot}/write-off", {"reason": "a fire"}
    reply = change(t, "POST", path, reason, admin=True)
    t.probe("write-off", reply.status == 409, f"writing off a site that serves got {reply.status}")
    twin, scanner = t.placement()[0]["twins"][0], t.scanners[depot]
    with t.fault(f"{depot} written off"):
        f.network(cut=[twin], seed=t.seed, **STORM)  # So the twins hold different parts of its log.
        time.sleep(1.5)
        f.network(cut=[depot])
        time.sleep(1)
        scanner.hold()
        scanner.left = True
        f.kill(*f.site(depot))
        for member in f.site(depot):
            del f.nodes[member]
        del t.scanners[depot]
        f.network()
        t.waits_for(depot, "it is destroyed")
        t.record["written_off"] = {"depot": depot, "sent": now(), "last": scanner.sent + 1}
        f.ask("t1", "POST", path, reason, timeout=0.3, admin=True)
        f.kill(twin)
        f.start(twin)
        taken = lambda: time.sleep(0.3) or f.ask(t.random.choice(f.tallies), "POST", path, reason, admin=True).status == 200
        t.probe("write-off", until(taken, 60), "a destroyed site cannot be written off")
    whole = lambda: all(f.ask(name, "GET", "/v1/health").json.get("whole") for name in f.tallies)
    t.probe("write-off", until(whole, 60), "some tally node is not whole after the write-off")


def writeoff(t):
    """Three lanes and two shards. The programs stay as they are, since later ones are promised less."""
    t.found(3, "--proxy", "--tallies", 4, "--shards", 2, density=8)
    f = spread(t)
    time.sleep(8)
    restore_from_backup(t, "d001")
    time.sleep(8)
    write_off(t, "d002")
    f.back_up(*f.nodes)
    t.crash("everything killed", list(f.nodes))
    havoc(t, 35, (members(t), f.tallies))
    t.finish()


def holiday(t):
    """A site closes ahead and is switched off, while programs come and go and tally nodes fail."""
    t.found(2, "--proxy", "--tallies", 4, "--shards", 2, wall=True, density=2)
    f = spread(t)
    stir(t)
    time.sleep(8)
    scanner, site = t.scanners["d001"], f.site("d001")
    with t.fault("d001 closed ahead and switched off"):
        scanner.hold()
        through = int(now()) + 45_000
        t.record["closes"].append({"depot": "d001", "through": through, "streams": None, "sent": now(), "got": None})
        body = {"through": through, "ahead": True}
        saved = lambda: f.ask(site[0], "POST", "/v1/close", body, admin=True).json.get("may_switch_off")
        t.probe("closed-ahead", until(saved, 20), "the site is never told that it may be switched off")
        f.kill(*site)
        t.goes_on("closed-ahead", "d001 is switched off")
        for names in (f.tallies[:1], f.tallies):
            f.kill(*names)
            f.start(*names)
            t.goes_on("closed-ahead", f"d001 is switched off, after a restart of {names}")
        t.probe("closed-ahead", now() < through, "the holiday ended too soon to prove anything")
        f.start(*site)
        scanner.sent, scanner.held = through, False
    until(lambda: now() > through + 8000, 60)
    t.recover("the holiday")
    t.finish()
