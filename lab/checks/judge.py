"""Holds a record against the promises. It reads the record and the expected answers, and nothing else."""
import bisect
from collections import Counter, defaultdict

import timeline
from model import ALL, COLUMNS, FOREVER, RELATION, Model, clock

# These models do not list the later derivations of a row, so they cannot say that it must not come after a `start`.
FIRST_DERIVATIONS_ONLY = ("route_in_trouble", "reached", "nested", "carried", "aboard")


def acknowledged(posts):
    """The facts that the replies say are stored, with the late ones apart."""
    facts = defaultdict(set)
    for post in posts:
        if post["status"] == 200:
            late = set(post["reply"].get("late", ()))
            for line, fact in enumerate(post["facts"]):
                facts[post["stream"] + "_late" * (line in late)].add(fact)
    return facts


class Judge:
    def __init__(self, record):
        self.r, self.checked, self.broken, self.models = record, Counter(), defaultdict(list), {}
        self.acked = acknowledged(record["posts"])
        self.facts = {s: self.acked[s] for s in COLUMNS if s != "scan_late"}
        self.facts["scan_late"] = {f for a in record["audits"] if a["stream"] == "scan_late" for f in a["facts"]}
        self.closes = defaultdict(lambda: ([0], [-1]))
        for close in record["closes"]:
            for stream in close["streams"] or COLUMNS:
                times, throughs = self.closes[close["depot"], stream]
                times.append(close["sent"])
                throughs.append(max(throughs[-1], close["through"]))

    def hold(self, promise, kept, detail):
        self.checked[promise] += 1
        if not kept:
            self.broken[promise].append(detail() if callable(detail) else detail)

    def verdict(self):
        for promise, kept, detail in self.r["probes"]:
            self.hold(promise, kept, detail)
        self.replies()
        self.audits()
        for subscription in self.r["subscriptions"]:
            self.subscription(subscription)
        self.evidence()
        self.agreement()
        self.withdrawals()
        if self.r["end"]:
            timeline.versions(self)
            timeline.questions(self)
            timeline.explanations(self)
        for name, entry in self.r["programs"].items():
            if "refused" in entry:
                limit = max(self.may_expire(depot, entry["removed"]) for depot in self.r["depots"])
                self.hold("expiry", self.least_look_back(entry) <= entry["refused"] <= limit, f"{name} was refused: {entry}; the limit is {limit}")
            elif entry.get("reads_from") and self.least_look_back(entry) > -FOREVER:
                self.hold("look-back", (entry["reads_from"]["scan"] or 0) >= self.least_look_back(entry), f"{name} reads too much: {entry}")
        return self

    def least_look_back(self, entry):
        """The earliest clock that the program can have a reason to read. With `start` it is known only for the plainest shapes."""
        shape, *rest = entry["program"].split(".")
        if entry["since"] is not None:
            return entry["since"]
        if entry["start"] is None or shape not in ("missing", "lost", "detailed", "routed", "busy", "picked"):
            return -FOREVER
        return entry["start"] - int(rest[0] if rest else 24) * self.r["hour"]

    def is_beyond_the_loss(self, shape, time):
        """Whether answers of that time are so late that no fact of a site that was written off bears on them."""
        bounded = shape in ("missing", "lost", "fresh", "routed", "busy", "unmet", "sent", "worst_depot", "late_per_route")
        return bounded and time > self.r["written_off"]["last"] + 50 * self.r["hour"]

    def written_off(self, where, when, label):
        loss = self.r["written_off"]
        self.hold("write-off", loss and label == [loss["depot"]] and when > loss["sent"], f"{where} is labeled {label}")

    def agreement(self):
        """Every subscriber that was there in the end has had the same labeled answers."""
        labeled = defaultdict(set)
        for s in self.r["subscriptions"] if self.r["written_off"] and self.r["end"] else ():
            labeled[s["name"]].add(frozenset(tuple(data["row"].values()) for kind, _, data in s["events"]
                                             if kind == "answer" and "written_off" in data["seal"]))
        for name, sets in labeled.items():
            self.hold("write-off", len(sets) == 1,
                      lambda: f"only some got these labeled answers of {name}: {list(frozenset.union(*sets) - frozenset.intersection(*sets))[:3]}")

    def withdrawals(self):
        """An answer that anyone was given is in every node's stream in the end, even a sealed one from before `start`, which was not owed."""
        if not self.r["end"] or self.r["keep_answers"] or self.r["written_off"]:
            return
        rows = lambda s, before: {tuple(data["row"].values()) for kind, when, data in s["events"] if kind == "answer" and when < before}
        given = defaultdict(set)
        for s in self.r["subscriptions"]:
            given[s["name"]] |= rows(s, self.r["finishing"])
        for s in self.r["subscriptions"]:
            entry = self.r["programs"][s["name"]]
            if s.get("last") and not entry.get("stopped"):
                gone = given[s["name"]] - rows(s, FOREVER)
                self.hold("not-withdrawn", not gone, lambda: f"{s['name']} ({entry}) at {s['node']} lacks {len(gone)} that were given, such as {min(gone)}")

    def could_have_closed(self, depot, stream, when):
        times, throughs = self.closes[depot, stream]
        by_itself = when - self.r["allowance"] if self.r["wall"] else -1
        return max(throughs[bisect.bisect_right(times, when) - 1], by_itself, self.r["joined"].get(depot, -1))

    def may_expire(self, depot, when):
        """The latest clock that a fact of this depot can have had and be gone by then."""
        keep = self.r["keep_facts"]
        return min(self.could_have_closed(depot, s, when) for s in COLUMNS) - keep if keep else -FOREVER

    def may_forget(self, when):
        """The same for answers. Every program here reads scans or dispatches, so its progress is behind their closes."""
        keep = self.r["keep_answers"]
        return max(min(self.could_have_closed(d, s, when) for d in self.r["depots"])
                   for s in ("scan", "dispatch")) - keep if keep else -FOREVER

    def spell_out(self, needs):
        """{(depot, stream): through}, without the depots that joined later than that. To wait for one that was never added is to wait for all."""
        cut = {}
        for stream, through, depots in needs:
            for depot in self.r["depots"] if depots == ALL or set(depots) - {*self.r["depots"], *self.r["joined"]} else depots:
                if through > self.r["joined"].get(depot, -FOREVER):
                    cut[depot, stream] = max(through, cut.get((depot, stream), through))
        return cut

    def replies(self):
        held = set()
        for close in self.r["closes"]:
            if close["got"]:
                self.hold("replies", close["status"] == 200, lambda: f"a close got {close}")
        for p in self.r["posts"]:
            depot, stream, late = p["depot"], p["stream"], p["reply"].get("late", [])
            where = f"{depot} {stream} got {p['status']} {p['reply']} for {p['facts'][:3]}"
            if "expired_through" in p["reply"]:
                through = p["reply"]["expired_through"]
                self.hold("expiry", p["status"] == 409 and through <= self.may_expire(depot, p["got"]) and late and
                          all(clock(stream, p["facts"][line]) <= through for line in late), where)
                continue
            self.hold("replies", p["reply"].get("acked") == len(p["facts"]) if p["status"] == 200
                      else p["status"] == 409 and late and not p["keep"], where)
            closed, new = self.could_have_closed(depot, stream, p["got"]), [(stream, f) not in held for f in p["facts"]]
            due = [i for i, f in enumerate(p["facts"]) if new[i] and clock(stream, f) <= closed]
            self.hold("lateness", set(late) <= set(due) if self.r["wall"] else late == due, f"late are {due}, but {where}")
            if p["status"] == 200:
                held |= {(stream, f) for i, f in enumerate(p["facts"]) if i not in late}
                for lone, start, end in self.r["one_disk"]:
                    if lone == depot and any(new) and not late:
                        self.hold("two-disks", not start < p["sent"] < p["got"] < end, "with one disk, " + where)

    def audits(self):
        for a in self.r["audits"]:
            stream, where = a["stream"], f"{a['stream']} at {a['node']}"
            found = [f[:-1] for f in a["facts"]] if stream == "scan_late" else a["facts"]
            before = acknowledged(p for p in self.r["posts"] if p["depot"] == a["depot"] and p["got"] < a["sent"]
                                  and stream.startswith(p["stream"]))[stream]
            lost, extra = before - set(found), set(found) - self.acked[stream]
            expired = self.may_expire(a["depot"], a["got"])
            lost = {f for f in lost if clock(stream.removesuffix("_late"), f) > expired}
            self.hold("durable", not lost, lambda: f"{where} lacks {len(lost)}, such as {min(lost)}")
            self.hold("once", len(found) == len(set(found)), f"{where} holds a fact twice")
            if self.r["end"]:
                self.hold("once", not extra, lambda: f"{where} holds {len(extra)} never acknowledged, such as {min(extra)}")
        for fact in self.facts["scan_late"]:
            self.hold("lateness", fact[-1] > fact[2], f"{fact} is recorded at or before its own time")

    def model(self, name):
        entry = self.r["programs"][name]
        if "rules" in entry:
            if name not in self.models:
                self.models[name] = timeline.spliced(self, entry["rules"], self.r["tables"], entry.get("versions", ()), entry.get("start"))
            return self.models[name][0]
        first_tick = entry["since"]
        if first_tick is None:  # Ticks from before `start` may have answers too.
            first_tick = min(0, entry["start"] or 0) if not self.r["wall"] else int(self.r["began"])
            first_tick -= 0 if entry["start"] is None else 100 * self.r["hour"]
        key = entry["program"], entry["since"], first_tick
        if key not in self.models:
            self.models[key] = Model(self.facts, self.r["named"], self.r["hour"], entry["since"],
                                     self.r["horizon"], first_tick).answers(entry["program"])
        return self.models[key]

    def subscription(self, s):
        entry, model = self.r["programs"][s["name"]], self.model(s["name"])
        start = -FOREVER if entry.get("start") is None else entry["start"]
        after_start = {row: min(times) for row, ways in model.items() if (times := [t for t in map(timeline.final_at, ways) if t > start])}
        owed = self.models[s["name"]][1] if "rules" in entry else ((time, row) for row, time in after_start.items())
        due = sorted(((time, row) for time, row in owed if time > start), reverse=True)
        have, here, progress, node = set(), set(), -FOREVER, None
        gone, covered, shape = -FOREVER, -FOREVER, entry["program"].split(".")[0]
        for kind, when, data in s["events"]:
            where = f"{s['name']} ({entry['program']} since {entry['since']}, start {entry.get('start')}) at {node}, {(when - self.r['began']) / 1000:.1f} s"
            if kind == "open":
                (node, status), here, progress = data, set(), -FOREVER
                self.hold("resume", status in (200, 503, 429) or entry["removed"] and when > entry["removed"],
                          f"{where}: subscribing at {node} got {status}")
            elif kind == "progress":
                self.hold("progress", data["through"] >= progress, f"{where}: {data} after {progress}")
                covered = progress = data["through"]
                if "written_off" in data:
                    self.written_off(where, when, data["written_off"])
                while due and due[-1][0] <= progress:
                    time, row = due.pop()
                    if "written_off" in data and not self.is_beyond_the_loss(shape, time):
                        continue
                    self.hold("complete", row in have or time <= gone, f"{where}: progress {progress} came without {row}")
            elif kind == "expired":
                gone = max(gone, data["through"])
                self.hold("expiry", data["through"] <= self.may_forget(when), f"{where}: {data}; the limit is {self.may_forget(when)}")
            elif kind in ("suspended", "resumed"):
                self.hold("not-suspended", "an answer came after the progress" not in data.get("reason", ""), f"{where}: {kind} {data}")
                lost = "state is lost" in data.get("reason", "")
                excused = any(name == s["name"] and begun <= when and (kind == "resumed" or lost == bool(for_loss))
                              for name, begun, for_loss in self.r["suspensions"])
                rebuilding = (any(start <= when <= end for start, end in self.r["rebuilds"])
                              and (kind == "resumed" or "state is lost: no node has what other shards sent" in data["reason"]))
                self.hold("not-suspended", rebuilding or excused and (self.r["keep_facts"] or not lost), f"{where}: {kind} {data}")
            else:
                row = tuple(data["row"].values())
                self.hold("no-repeat", row not in here, f"{where}: {row} came twice")
                if row in have and row in model and shape == "lost":  # These have one need each.
                    self.hold("resume", model[row][0][1][0][1] > covered, f"{where}: {row} came again after progress {covered}")
                here.add(row)
                have.add(row)
                right = row in model and data["relation"] == RELATION.get(shape, shape)
                if "written_off" in data["seal"]:
                    self.written_off(f"{where}: {row}", when, data["seal"]["written_off"])
                    if not self.is_beyond_the_loss(shape, max(need["through"] for need in data["seal"]["needs"])):
                        continue
                if self.r["end"]:  # A run that was cut short does not know all of the facts.
                    self.hold("right", right, f"{where}: {row} is not in the model")
                if right and shape not in FIRST_DERIVATIONS_ONLY and self.r["end"]:
                    self.hold("start", row in after_start, f"{where}: {row} has no derivation after the start")
                if right:
                    self.answer(f"{where}: {row}", when, data, model[row], entry["since"])
        if self.r["end"] and not entry["removed"] and not entry.get("stopped") and not s.get("left"):
            lacking = [row for time, row in due if gone < time <= self.r["end"] and row not in have]
            self.hold("complete", not lacking, lambda: f"{s['name']} never got {len(lacking)}, such as {lacking[0]}")

    def answer(self, where, when, data, ways, since):
        seal, cuts = data["seal"], [self.spell_out(needs) for _, needs in ways]
        label = self.spell_out((n["stream"], n["through"], n["depots"]) for n in seal["needs"])
        closed = lambda cut: all(self.could_have_closed(*key, when) >= t or key[0] in seal.get("written_off", ()) for key, t in cut.items())
        self.hold("not-early", any(map(closed, cuts)) and closed(label), lambda: f"{where} came before {cuts[0]} was closed")
        # A need that names a depot which is not in the roster yet is a need of every depot.
        stranger = any(d != ALL and set(d) & set(self.r["joined"]) for _, needs in ways for _, _, d in needs)
        fits = label in cuts or stranger and any(all(label.get(k, -1) >= t for k, t in c.items()) for c in cuts)
        self.hold("labeled", seal.get("since") == (since or None), lambda: f"{where} has {seal}, and its program `since` {since}")
        self.hold("labeled", data["final"] is True and fits and (seal["id"] is None) == (not seal["needs"]),
                  lambda: f"{where} needs {ways[0][1]}, but has {seal}")

    def evidence(self):
        clocks = defaultdict(list)
        for stream, facts in self.facts.items():
            for fact in facts:
                clocks[fact[COLUMNS[stream].index("depot")], stream].append(clock(stream, fact))
        for times in clocks.values():
            times.sort()
        for e in self.r["evidence"]:
            where = f"{e['seal']} at {e['node']}"
            self.hold("evidence", e["status"] in (0, 200, 503) or e["status"] == 410 and
                      max(n["through"] for n in e["seal"]["needs"]) <= self.may_forget(e["got"]), f"{where} got {e['status']}")
            if e["status"] == 200:
                marks = {(m["depot"], m["stream"]): m for m in e["marks"]}
                need = self.spell_out((n["stream"], n["through"], n["depots"]) for n in e["seal"]["needs"])
                need = {key: t for key, t in need.items() if key[0] not in e["seal"].get("written_off", ())}
                self.hold("evidence", len(marks) == len(e["marks"]) and
                          all(k in marks and marks[k]["through"] >= t for k, t in need.items()), f"{where} has only {e['marks']}")
                for key, m in marks.items():
                    count = bisect.bisect_right(clocks[key], m["through"])
                    self.hold("evidence", m["count"] == count and m["through"] <= self.could_have_closed(*key, e["got"]),
                              f"{where} has {m}; the count is {count}")
