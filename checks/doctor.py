"""Shows that the judge can fail: each forgery of a real record must break the promise that it names."""
import pickle

from judge import Judge


def events(record, name="missing"):
    return next(s["events"] for s in record["subscriptions"] if s["name"] == name and s["node"])


def first(record, kind="answer"):
    return next(i for i, e in enumerate(events(record)) if e[0] == kind)


def answer(record):
    return events(record)[first(record)][2]


def marks(record):
    return next(e["marks"] for e in record["evidence"] if e["status"] == 200)


def last_audit(record):
    return next(a["facts"] for a in reversed(record["audits"]) if a["stream"] == "scan")


def late_post(record):
    return next(p for p in record["posts"] if p["status"] == 200 and p["reply"].get("late"))


FORGERIES = [
    ("durable", lambda r: last_audit(r).pop()),
    ("once", lambda r: last_audit(r).append(last_audit(r)[0])),
    ("once", lambda r: last_audit(r).append(("forged",) + last_audit(r)[0][1:])),
    ("two-disks", lambda r: r["one_disk"].append(("d000", 0, 1e18))),
    ("lateness", lambda r: late_post(r)["reply"].update(late=[])),
    ("replies", lambda r: r["posts"][0]["reply"].update(acked=-1)),
    ("right", lambda r: answer(r)["row"].update(last_seen=answer(r)["row"]["last_seen"] + 7)),
    ("complete", lambda r: events(r).pop(first(r))),
    ("no-repeat", lambda r: events(r).insert(first(r), events(r)[first(r)])),
    ("progress", lambda r: events(r).insert(first(r, "progress") + 1, ("progress", 0, {"through": -5}))),
    ("not-early", lambda r: events(r).__setitem__(first(r), ("answer", r["began"], answer(r)))),
    ("labeled", lambda r: answer(r)["seal"]["needs"][0].update(depots=["d000"])),
    ("labeled", lambda r: answer(r).update(final=False)),
    ("evidence", lambda r: marks(r)[0].update(count=marks(r)[0]["count"] + 1)),
    ("evidence", lambda r: marks(r).pop()),
    ("resume", lambda r: events(r).append(("open", 0, ("t0", 404)))),
]


def unnoticed(record):
    """The forgeries that the judge lets pass."""
    small = {**record, "subscriptions": [s for s in record["subscriptions"] if s["name"] == "missing"]}
    honest, frozen, passed = Judge(small).verdict().broken, pickle.dumps(small), []
    for promise, forge in FORGERIES:
        forged = pickle.loads(frozen)
        forge(forged)
        if len(Judge(forged).verdict().broken[promise]) <= len(honest[promise]):
            passed.append(promise)
    return passed
