"""Shows that the judge can fail: each forgery of a real record must break the promise that it names."""
import pickle

from judge import Judge
from lanes import LATE
from model import HOUR

REPLACED = "late_per_route"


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


def whole_question(record):
    return next(q for q in record["questions"] if q["start"] is None and len(q["lines"]) > 1 and "done" in q["lines"][-1])


def reason(record, verdict):
    return next(e["reply"] for e in record["explanations"] if e["reply"]["verdict"] == verdict and "unreachable" not in e["reply"])


def late_post(record):
    return next(p for p in record["posts"] if p["status"] == 200 and p["reply"].get("late"))


PLAIN = [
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


def swap_in(record, sibling):
    """What a mistake in sharing would look like: a program gets the stream of its sibling."""
    events(record, TWIN)[:] = record["siblings"][sibling]["events"]


def repeat_after_progress(record):
    events(record, TWIN).extend([("open", 1e18, ("t0", 200)), next(e for e in events(record, TWIN) if e[0] == "answer")])


def lose_state_with_every_fact_kept(record):
    record["suspensions"].append(("missing", 0, True))
    record["rebuilds"].append([0, 1e19])
    events(record).append(("suspended", 1e18, {"reason": "its state is lost: no node has a copy"}))


def lose_state_after_a_rebuild(record):
    record["rebuilds"].append([0, 1e17])
    events(record).append(("suspended", 1e18, {"reason": "its state is lost: no node has what other shards sent to one of its shards"}))


def last_gap(record):
    return next(e[2] for e in reversed(events(record)) if e[0] == "expired")


def start_earlier(record):
    """Programs that left out the answers before their `start` now owe them."""
    for entry in record["programs"].values():
        entry.update(start=None if entry["since"] is None else entry.get("start"))


def read_a_window_in_part(record):
    """An alert on a parcel that was seen again, as if the second scan had been before the look-back."""
    alerts = {tuple(e[2]["row"].values()) for e in events(record) if e[0] == "answer"}
    scan = next(f for p in record["posts"] if p["stream"] == "scan" and p["status"] == 200 and not p["reply"].get("late")
                for f in p["facts"] if f[:3] not in alerts and f[4] != "delivered")
    answer(record)["row"].update(zip(answer(record)["row"], scan[:3]))


def last_labeled(record):
    return next(e[2] for e in reversed(events(record)) if e[0] == "answer" and "written_off" in e[2]["seal"])


def withdraw(record):
    """Another subscriber was given an answer, and the node's stream does not have it in the end."""
    given = events(record).pop(first(record))
    record["subscriptions"].append({"name": "missing", "node": "t0", "left": True, "events": [(given[0], record["began"], given[2])]})


TWIN = "lost.24.any.any"
FORGERIES = {
    "delivered": [("not-withdrawn", withdraw)],
    "writeoff": [
        ("not-early", lambda r: last_labeled(r)["seal"].pop("written_off")),
        ("right", lambda r: last_labeled(r)["row"].update(parcel="forged")),
        ("write-off", lambda r: r["written_off"].update(sent=1e18)),
    ],
    "priorities": [
        ("complete", start_earlier),
        ("complete", lambda r: events(r).pop(first(r))),
        ("right", read_a_window_in_part),
        ("no-repeat", lambda r: events(r).insert(first(r), events(r)[first(r)])),
        ("labeled", lambda r: answer(r)["seal"].update(since=5)),
        ("look-back", lambda r: r["programs"][LATE]["reads_from"].update(scan=0)),
    ],
    "pairs": PLAIN,
    "sharing": [
        ("right", lambda r: swap_in(r, "lost.12.any.any")),
        ("complete", lambda r: swap_in(r, "lost.36.any.any")),
        ("complete", lambda r: swap_in(r, "lost.24.R1.any")),
        ("right", lambda r: swap_in(r, "lost.24.any.R1")),
        ("right", lambda r: swap_in(r, "lost.24.any.strict")),
        ("right", lambda r: r["programs"][TWIN].update(since=10 * HOUR)),
        ("resume", repeat_after_progress),
        ("not-suspended", lambda r: events(r).append(("suspended", 1e18, {"reason": "too much work"}))),
        ("not-suspended", lose_state_with_every_fact_kept),
        ("not-suspended", lose_state_after_a_rebuild),
        ("expiry", lambda r: events(r).insert(1, ("expired", 1e18, {"through": 5}))),
        ("evidence", lambda r: r["evidence"][0].update(status=410)),
    ],
    "versions": [
        ("version", lambda r: next(e[2] for e in events(r, REPLACED) if e[0] == "answer" and e[2]["version"] > 1).update(version=1)),
        ("right", lambda r: r["programs"][REPLACED].update(rules=[(t + HOUR, rules) for t, rules in r["programs"][REPLACED]["rules"]])),
        ("complete", lambda r: r["programs"][REPLACED].update(rules=r["programs"][REPLACED]["rules"][:1])),
        ("right", lambda r: r.update(tables={})),
        ("divided", lambda r: [v.update(divided_at={REPLACED: v["from"] + 1}) for v in r["programs"][REPLACED]["versions"] if v["divided_at"]]),
        ("version", lambda r: next(e[2] for e in events(r, REPLACED) if e[0] == "answer" and "catch_up" not in e[2]).update(catch_up=True)),
    ],
    "questions": [
        ("ask-done", lambda r: whole_question(r)["lines"].pop(0)),
        ("ask", lambda r: whole_question(r).update(through=0)),
        ("why", lambda r: reason(r, "refuted").update(verdict="derived")),
        ("why", lambda r: reason(r, "waiting").update(verdict="no candidate", facts=[])),
        ("why", lambda r: reason(r, "derived")["facts"][0].update(at=1)),
    ],
    "retention": [
        ("durable", lambda r: r.update(keep_facts=r["keep_facts"] + 24 * HOUR)),
        ("durable", lambda r: r["audits"][-1].update(stream="scan", facts=[], got=r["posts"][-1]["got"])),
        ("expiry", lambda r: last_gap(r).update(through=r["end"] - r["keep_answers"] + 1)),
        ("expiry", lambda r: r["programs"].update(forged={"program": "missing", "since": 2**60, "refused": 2**60, "removed": 1e18})),
        ("expiry", lambda r: r["posts"][0].update(status=409, reply={"late": [0], "expired_through": 2**60})),
        ("complete", lambda r: last_gap(r).update(through=0)),
    ],
}


def unnoticed(scenario, record):
    """The forgeries that the judge lets pass."""
    shown = lambda s: s["name"] in ("missing", LATE, REPLACED) or s["name"].startswith("lost.")
    kept = {s["name"]: s for s in record["subscriptions"] if shown(s) and s["node"]}
    small = {**record, "subscriptions": [s for name, s in kept.items() if name in ("missing", TWIN, LATE) or name == REPLACED and scenario == "versions"], "siblings": kept}
    honest, frozen, passed = Judge(small).verdict().broken, pickle.dumps(small), []
    for number, (promise, forge) in enumerate(FORGERIES[scenario]):
        forged = pickle.loads(frozen)
        forge(forged)
        if len(Judge(forged).verdict().broken[promise]) <= len(honest[promise]):
            passed.append((number, promise))
    return passed
