"""The checks of machines, sites, callers and connectors, and those of a run with a write-off. They too read only the record."""
from collections import Counter, defaultdict
from math import inf

import model
from history import UNKNOWN, History, time_or
from judge import Judge, Verdict, need_of
from judge_conditions import ConditionJudge
from judge_files_and_stops import FileAndStopJudge
from judge_late_facts import LateFactJudge
from judge_manifests import ManifestJudge
from judge_modules import ModuleJudge
from judge_races import RaceJudge
from judge_references import ReferenceJudge
from judge_replies import ReplyJudge
from judge_resharding import ReshardingJudge
from judge_room import RoomJudge
from judge_teams import TeamJudge

# For each mistake: the status that refuses it, the line that the refusal names, and the promises.
MISTAKES = {
    "a wrong type": (400, 1, "F15"),
    "a time with no offset": (400, 1, "F15"),
    "a clock beyond 2^53": (400, 1, "F15"),
    "a symbol of over 64 KiB": (400, 1, "F15"),
    "another depot's fact": (403, 1, "F15"),
    "an unknown parameter": (400, None, "F15"),
    "a close in the future": (400, None, "F7"),
    "a scanner's close far ahead": (400, None, "S5 S8"),
    "a seal that no node made": (404, None, "A8"),
    "a cursor that no node made": (400, None, "A3"),
    "a negation with no end": (422, None, "L2"),
    "a private output": (422, None, "L2 S1"),
    "65 guesses": (422, None, "L2 S1"),
    "a schema that loses a stream": (422, None, "G1"),
}
# What each fault must not hold up.
ACKS_DURING = {"lost member": "F9", "cut-off site": "F10", "no quorum": "F10 P5", "change of spares": "G4", "refilled member": "H1", "wrong key": "S2",
               "planned stop": "F9 H8"}
PROGRESS_DURING = {"lost twin": "B7 H4", "holiday": "F13", "wrong clock": "F12", "no quorum": "P5", "heavy programs": "B9 P10",
                   "new tally node": "G4", "depot that left": "G3", "damaged files": "H4 H5", "planned stop": "H4 H8", "silent office": "B7 E2"}
# For each call that repeats another or follows a removal: its status, and the promises.
REPEATED = {"the same program": (200, "P4"), "another program": (409, "P4"), "a removed program's seal": (410, "A8 P4"),
            "a removed program's rows": (404, "P2 P4"), "another program's cursor": (410, "P3")}
SINKS = {"webhook": "C2", "postgres": "C3", "tail": "C4", "python": "C4", "source": "C1", "kafka-sink": "C2", "refused-webhook": "C6"}
AT_LEAST_ONCE = ("webhook", "kafka-sink", "refused-webhook")


def judge(entries):
    verdict = Verdict()
    harness = [entry["trace"] for entry in entries if entry["kind"] == "harness failed"]
    ended = any(entry["kind"] == "ended" for entry in entries)
    verdict.expect(ended and not harness, "harness", "the check itself failed, or did not reach its end", *harness[:1])
    if ended:
        history = History(entries)
        (WriteOffJudge if history.of["write-off"] else WholeJudge)(history, verdict).run()
        if not history.of["write-off"]:
            ReplyJudge(history, verdict).run()
        FileAndStopJudge(history, verdict).run()
        if history.of["race"]:
            RaceJudge(history, verdict).run()
        if history.of["manifests"]:
            ManifestJudge(history, verdict).run()
        if history.of["weighed"]:
            LateFactJudge(history, verdict).run()
        for kind, entry in ((ReferenceJudge, "snapshot"), (ReshardingJudge, "resharded"), (RoomJudge, "room's question")):
            if history.of[entry]:
                kind(history, verdict).run()
        for kind in (ModuleJudge, ConditionJudge, TeamJudge):
            kind(history, verdict).run()
    return verdict


class WholeJudge(Judge):
    def run(self):
        super().run()
        for check in (self.going_on, self.deadlines, self.sites, self.tokens, self.mistakes, self.trials, self.held, self.origins, self.connectors,
                      self.expiry, self.moves, self.limits, self.roster, self.repeats, self.caps):
            check()

    def is_troubled(self, node, begun, ended):
        """Whether the node was down or paused in that time, or may still have been starting."""
        return any(node in fault["targets"] and fault["what"] not in ("cut", "hung", "full", "failed sync", "wrong clock")
                   for fault in self.faults_between(begun - 10000, ended))

    def acknowledged(self, depot, begun, ended):
        return any(call["depot"] == depot and call["status"] == 200 and call["purpose"] == "new" and begun < call["sent"] and call["t"] <= ended
                   for call in self.of["facts"])

    def going_on(self):
        for demand in self.of["acks demanded"]:
            for depot in demand["depots"]:
                self.expect(self.acknowledged(depot, demand["begun"], demand["t"]), ACKS_DURING[demand["during"]],
                            f"a depot took no facts for 30 s of a fault: {demand['during']}", self.at(demand), depot)
        for demand in self.of["progress demanded"]:
            for program in demand["programs"]:
                came = any(event["kind"] == "progress" and event["through"] >= demand["through"] and event["t"] <= demand["t"]
                           for connection in self.connections[program] for event in connection["events"])
                self.expect(came, PROGRESS_DURING[demand["during"]], f"progress stood still for 30 s of a fault: {demand['during']}", self.at(demand), program)
        for call in self.of["change without quorum"]:
            self.expect(call["status"] in UNKNOWN, "P1 P5", "a change was answered without a quorum", self.at(call), call["status"])
        for health in self.of["health for ingest"]:
            if self.acknowledged(health["silent"], health["t"] - 2000, health["t"]):
                self.expect(200 in health["statuses"], "W5", "a site that is cut off takes facts, and no node's health for ingest says so", self.at(health), health)
        for hung in self.of["hung"]:
            self.expect(self.acknowledged(hung["depot"], hung["begun"], hung["t"]) or 503 in hung["health"].values(), "H9",
                        "a depot with a hung disk takes no facts, and its health does not say so", self.at(hung), hung["health"])
        for fault in self.of["fault"]:
            if promises := {"full": "H7", "power cut": "F1", "damage": "F1 H5"}.get(fault["what"]):
                self.also(promises)

    def deadlines(self):
        for call in self.of["facts"]:
            if not self.is_troubled(call["node"], call["sent"], call["t"]):
                self.expect("timed out" not in call["reply"].get("text", ""), "F8", "a running depot node did not answer within 8 s", self.at(call), call["node"])
        for listened in self.of["listened"]:
            if not self.is_troubled(listened["node"], listened["begun"], listened["t"]):
                self.expect(listened["longest"] < 15000, "A12", "a stream was silent for 15 s", self.at(listened), listened["node"])

    def sites(self):
        for offer in self.of["late offer"]:
            self.expect(offer["status"] in (409, *UNKNOWN), "B4 F4 F11", f"a site took a fact below its close, on {offer['state']}", self.at(offer), offer["node"], offer["status"])
        for call in self.of["empty site's health"]:
            self.expect(call["status"] != 200, "F11 H9", "a site with two empty disks says that it serves", self.at(call), call["node"])
        for seen in self.of["troubles"]:
            reported = any((trouble["depot"], trouble["cause"]) == (seen["depot"], seen.get("cause", "old_copy")) for trouble in seen["troubles"])
            self.expect(reported, "H9 S2" if seen.get("cause") == "wrong_key" else "F11", "a site in trouble is not reported", self.at(seen), seen["depot"], seen["troubles"])
            self.expect(seen["status_exit"] == 1, "C5 H9", "status does not exit with 1 while a site is in trouble", self.at(seen), seen["status_exit"])
        for command in self.of["command"]:
            self.expect(command["exit"] == 0, {"backup": "F16", "restore": "F14", "certify": "S7", "up": "H8", "move-node": "G4 G6"}.get(command["words"][0], "G4"),
                        "a command of the runbook failed", self.at(command), command["words"][:2], command["output"])
        for attempt in self.of["restore over a store"]:
            self.expect(attempt["exit"] != 0, "F14", "restore replaced a store", self.at(attempt))
        for call in self.of["upgraded"]:
            self.expect(call["status"] == 200, "H8", "a node that was upgraded does not serve", self.at(call), call["node"], call["reply"])
        for store in self.of["damaged store"]:
            if store["found"]:
                self.expect(any(store["kept"]), "H10", "a store that was found damaged was not kept", self.at(store), store["node"])
        for listing in self.of["data directory"]:
            self.expect(listing["mode"] & 0o077 == 0, "S11", "others can read a data directory", listing["node"], oct(listing["mode"]))

    def expiry(self):
        calls = [call for call in self.of["retention"] if call["status"] == 200]
        for call in calls:
            through = time_or(call["reply"].get("expired_through"), -inf)
            told = max((time_or(earlier["reply"].get("expired_through"), -inf) for earlier in calls if earlier["t"] < call["sent"]), default=-inf)
            self.expect(through >= told, "P2 R4", "expired_through fell", self.at(call), call["node"], through, "<", told)
            # The wrong close is no `close` of the record.
            self.expect(through <= self.history.furthest_close(call["t"]) - self.history.setting["retain"], "R4",
                        "expired_through is beyond the true closes less the retention", self.at(call), call["node"], through)
        for call in self.of["facts"]:
            if call["purpose"] == "repeat" and call["status"] not in UNKNOWN and self.history.setting["retain"]:
                audits = [audit for audit in self.of["audit"] if (audit["depot"], audit["stream"]) == (call["depot"], "scan")]
                acked, fact = self.history.stored["scan"][model.FACT["scan"](*call["facts"][0])], call["facts"][0]
                if any(acked < audit["sent"] and audit["t"] <= call["sent"] and fact not in audit["facts"] for audit in audits[-2:]):
                    self.expect(call["status"] == 409 and fact not in audits[-1]["facts"], "R4", "the retry of an expired fact was not refused, or was stored", self.at(call), call["status"], fact)

    def moves(self):
        for attempt in self.of["early move"]:
            self.expect(attempt["exit"] != 0, "G6", "a node was moved while it answered", self.at(attempt), attempt["node"])
        for old in self.of["old machine"]:
            self.expect(200 not in old["statuses"], "G6 S7", "the old machine of a moved node serves", self.at(old), old["node"], old["statuses"])
        for call in self.of["known to the backup"]:
            self.expect(call["status"] == 200, "F16 P1", "a restore of the catalog lost a program that only the backup had", self.at(call), call["status"])

    def roster(self):
        for removed in self.of["removed"]:
            self.expect(removed["has_ended"] and not removed["runs_a_shard"], "G4", "a tally node that was removed goes on", self.at(removed), removed)
        for twin in self.of["dead twin"]:
            self.expect(twin["is_replaced"], "H4", "no free node took the place of a dead twin", self.at(twin), twin["node"])

    def repeats(self):
        for call in self.of["repeated"]:
            status, promises = REPEATED[call["what"]]
            # A node that is cut off goes on serving what it has (P5), and cannot know of the removal.
            is_unaware = "removed" in call["what"] and self.faults_between(call["sent"] - 5000, call["t"])
            if call["status"] not in UNKNOWN and not is_unaware:
                self.expect(call["status"] == status, promises, f"the wrong reply to {call['what']}", self.at(call), call["node"], call["status"], call["reply"].get("detail"))
        for twice in self.of["replaced twice"]:
            self.expect(twice["again"] == 200 and len(set(twice["versions"])) == 1, "V4", "the same replacement again was not taken for the same", self.at(twice), twice)
            self.expect(twice["kept"][0] == twice["kept"][1], "V3", "a replacement changed the author, the priority or since", self.at(twice), twice["kept"])

    def caps(self):
        for cap in self.of["cap ends"]:
            shown = {event["row"]["parcel"] for connection in self.connections[cap["program"]] for event in connection["events"]
                     if event["kind"] == "answer" and event["t"] <= cap["t"]}
            self.expect(len(shown) <= cap["values"], "S3", "more values were disclosed than the cap allows", self.at(cap), len(shown))

    def limits(self):
        for past in self.of["past the limits"]:
            self.expect(past["suspended"] and not past["rows"] and time_or(past["through"], -inf) < past["first_fact"], "L3",
                        f"a program was not suspended at {past['what']} past the limits", self.at(past), past["suspended"], past["rows"], past["through"])
        if "shares" in self.history.programs:
            self.also("L3")
        for call in self.of["offsite deploy"]:
            refused = call["status"] == 422 and any(found["code"] == "offsite-limit" for found in call["reply"].get("diagnostics", ()))
            self.expect(call["status"] in (200, 201) if call["fits"] else refused, "S4", "the offsite limit was misjudged", self.at(call), call["program"], call["status"], call["reply"].get("detail"))
        for rows in self.of["rows off site"]:
            if rows["while_needed"]:  # otherwise the search proves nothing
                self.expect(not rows["afterwards"], "S4", "rows for single facts outlast their window at a tally node", self.at(rows), rows["afterwards"])

    def tokens(self):
        def has_expired(call):
            return call["t"] >= time_or(call["expires"], inf)

        for call in self.of["own token"]:
            self.expect(call["status"] in (200, *UNKNOWN) or has_expired(call), "P2 S6", "a good token was refused", self.at(call), call["node"], call["status"])
        for call in self.of["forbidden"]:
            refusal = (401,) if call["role"] == "nobody" else (401, 403) if has_expired(call) else (403,)
            self.expect(call["status"] in refusal + UNKNOWN, "S5", "a call was not refused to a role that may not make it", self.at(call), call["role"], call["call"], call["status"])
        for call in self.of["dead token's change"]:
            self.expect(call["status"] in (401, 403, *UNKNOWN), "S6", "a dead token changed the catalog", self.at(call), call["node"], call["status"])
        for call in self.of["dead token"]:
            self.expect(call["status"] == 401, "P1 S6", "a dead token works in the end", call["node"], call["status"])
        for stream in self.of["revoked stream"]:
            if not self.is_troubled(stream["node"], stream["revoked"], stream["t"]):
                self.expect(stream["ended"], "S6", "the stream of a revoked token stayed open", self.at(stream), stream["node"])
        for call in self.of["sign-in"]:
            self.expect(call["status"] in ((401, 403) if call["flaw"] else (200,)) + UNKNOWN, "S9", "an OIDC token was judged wrongly", self.at(call), call["flaw"], call["status"])
        logs = {log["node"]: set(log["calls"]) for log in self.of["audit log"]}
        for call in self.of["revoke"] + self.of["forbidden"]:
            is_audited = call["call"].startswith(("DELETE", "GET /v1/facts", "PUT /v1/retention", "POST /v1/tokens"))
            if is_audited and call["status"] in (204, 403) and not self.is_troubled(call["node"], call["t"] + 10000, call["t"] + 1000):
                self.expect(call["call"] in logs[call["node"]], "S10", "the audit log lacks a call", self.at(call), call["node"], call["call"], call["status"])

    def mistakes(self):
        for call in self.of["mistake"]:
            status, line, promises = MISTAKES[call["mistake"]]
            if call["status"] not in UNKNOWN:
                self.expect(call["status"] == status and line in (None, call["reply"].get("line")), promises,
                            f"a mistake was not refused as documented: {call['mistake']}", self.at(call), call["node"], call["status"], call["reply"])
        if self.of["attack"]:
            self.expect(not self.of["died"], "S8", "a node ended in a run with attacks", [died["node"] for died in self.of["died"]])

    def trials(self):
        for call in self.of["trial"]:
            if call["status"] not in UNKNOWN:
                facts = {stream: [model.FACT[stream](*(row.get(column, model.DEFAULT_WEIGHT) for column in model.COLUMNS[stream])) for row in rows]
                         for stream, rows in call["facts"].items()}
                true = {found.row for found in model.SHAPES[call["shape"]].model(model.Input(facts, 0, self.history.span), call["k"])}
                given = {tuple(answer["row"][column] for column in model.column_names(call["shape"])) for answer in call["reply"].get("answers", ())}
                self.expect(call["status"] == 200 and (given <= true if "stopped" in call["reply"] else given == true), "L1 Q4",
                            "a trial's answers are not the model's", self.at(call), call["shape"], call["status"], call["reply"].get("detail"), sorted(given ^ true)[:3])

    def held(self):
        candidates = {fact[:3] for fact in self.history.stored["scan"] if fact.status != "delivered"}
        for call in self.of["held"]:
            for held in call["reply"].get("held", ()):
                self.expect(held["final"] is False and held["awaits"] and self.history.programs["alert"].row(held["row"]) in candidates, "A10",
                            "held lists a row as final, or one that no fact gives", self.at(call), held)

    def origins(self):
        holders = {}
        for call in self.of["origin"]:
            if call["status"] == 200:
                holder = holders.setdefault((call["holder"].split("#")[0], call["reply"]["origin"]), call["holder"])
                self.expect(holder == call["holder"], "A15", "two programs of one name have the same origin", self.at(call), holder, call["holder"])
        for stream in self.of["stream's origin"]:
            holder = holders.setdefault((stream["holder"].split("#")[0], stream["origin"]), stream["holder"])
            self.expect(holder == stream["holder"], "P2 P3", "a node served the answers of another program of that name", self.at(stream), stream["node"], holder, "for", stream["holder"])

    def connectors(self):
        for sunk in self.of["sunk"]:
            program, promises, where = self.history.programs[sunk["program"]], SINKS[sunk["sink"]], (self.at(sunk), sunk["sink"])
            rows = Counter(map(program.row, sunk["rows"]))
            false = [row for row in rows if not program.timeline.derivations(row)]
            lacking = [row for stamp, row in program.timeline.owed if stamp <= time_or(sunk["through"], -inf) and row not in rows]
            self.expect(not false, promises, "a client or sink has a false answer", *where, false[:3])
            self.expect(not lacking, promises, "a client or sink lacks an answer", *where, len(lacking), lacking[:3])
            if sunk["sink"] not in AT_LEAST_ONCE:
                self.expect(max(rows.values(), default=1) == 1, promises, "a client or sink has an answer twice", *where, rows.most_common(1))
        for ended in self.of["client ended"]:
            if ended["name"] in SINKS:
                self.expect(ended["by_itself"] is None, SINKS[ended["name"]], "a client or connector stopped by itself", self.at(ended), ended["name"], ended["log"])
        for stopped in self.of["sink stopped"]:
            self.expect(stopped["exit"] == 1, "C6", f"a sink did not stop with 1: {stopped['cause']}", self.at(stopped), stopped["exit"], stopped["log"])
        for table in self.of["table of another program"]:
            self.expect(table["before"] == table["after"], "C6", "a sink changed a table that holds another program's answers", table["before"], table["after"])
        for verified in self.of["verified"]:
            self.expect(verified["exit"] == (1 if verified["miscount"] else 0), "A14 C5", "verify judged a seal wrongly", verified["miscount"], "exit", verified["exit"])
        for stopped in self.of["history stopped"]:
            self.expect(stopped["exit"] in (0, 3, -9), "C5", "a load of history could not be run again", self.at(stopped), stopped["exit"])
        for again in self.of["history again"]:  # the audits and the marks show whether it stored anything twice
            self.expect(again["exit"] == 0, "C5", "a finished load of history could not be run again", self.at(again), again["exit"])
        for ingested in self.of["ingested"]:
            self.expect(ingested["exit"] == 0, "C5", "ingest failed on a good file", self.at(ingested), ingested["exit"])


class WriteOffJudge(WholeJudge):
    """An answer with the label may be untrue of the facts that were lost, and a `progress` with it does not cover what followed from them."""

    def run(self):
        self.lost, self.asked = self.of["write-off"][0]["depot"], self.of["write-off"][0]["sent"]
        survivors = {stream: [fact for fact in facts if fact.depot != self.lost] for stream, facts in self.history.stored.items()}
        self.without_the_site = model.Input(survivors, 0, self.history.span)
        self.surviving_rows = {}
        for call in self.of["early write-off"]:
            self.expect(call["status"] in (409, *UNKNOWN), "G5", "a site that serves was written off", call["status"])
        self.expect(self.of["write-off"][-1]["status"] == 200, "G5", "a lost site could not be written off", self.of["write-off"][-1]["reply"])
        last_words = {call["node"]: call["status"] for call in self.of["written-off site"]}
        self.expect(set(last_words.values()) == {410}, "G6", "a site that was written off does not answer 410", last_words)
        for check in (self.replies_to_scanners, self.audits, self.counts, self.refusals, self.final_catalog, self.healing):
            check()
        for program in self.history.programs.values():
            for check in (self.answers, self.subscribers, self.suspensions, self.same_everywhere, self.nothing_below_progress):
                check(program)
        self.evidence()

    def answer(self, program, answer, where):
        if not answer["seal"].get("written_off"):
            return super().answer(program, answer, where)
        needs = self.closes_in(need_of(answer["seal"]))
        self.expect(answer["seal"]["written_off"] == [self.lost] and answer["t"] > self.asked and any(depot == self.lost for depot, _ in needs), "G5",
                    "an answer is labeled as written off, and should not be", *where, answer["seal"])
        early = [depot for (depot, stream), through in needs.items() if depot != self.lost and self.history.heard(depot, stream, through) > answer["t"]]
        self.expect(not early, "B4 A6 G5", "an answer came before a close of a site that survived", *where, early)

    def is_owed(self, program, row, progress):
        """Under the label, a row is owed if it follows both from all facts and from the other sites' alone. A maximum may lie between those."""
        if not progress.get("written_off"):
            return True
        if program.name not in self.surviving_rows:
            piece = program.timeline.pieces[0]
            found = () if piece.shape == "worst_depot" else model.SHAPES[piece.shape].model(self.without_the_site, piece.k)
            self.surviving_rows[program.name] = {derivation.row for derivation in found}
        return row in self.surviving_rows[program.name]

    def pages(self, program, pages):
        """A page does not say whether its `through` has the label."""
        super().pages(program, {**pages, "written_off": [self.lost]})

    def answers_of(self, program, connection):
        return {program.row(event["row"]) for event in connection["events"] if event["kind"] == "answer"}

    def same_everywhere(self, program):
        delivered, in_the_end = set(), defaultdict(set)
        for connection in self.connections[program.name]:
            delivered |= self.answers_of(program, connection)
            if connection["role"] == "last":
                in_the_end[connection["node"]] |= self.answers_of(program, connection)
        for node, rows in in_the_end.items():
            self.expect(delivered <= rows, "A5 B3 B4 G5", "after a write-off, a node lacks an answer that was delivered", program.name, node, sorted(delivered - rows)[:3])

    def nothing_below_progress(self, program):
        have, furthest = defaultdict(set), defaultdict(lambda: -inf)
        for connection in self.connections[program.name]:
            subscriber = connection["subscriber"]
            for event in connection["events"]:
                if event["kind"] == "progress":
                    furthest[subscriber] = max(furthest[subscriber], event["through"])
                elif event["kind"] == "answer" and (row := program.row(event["row"])) not in have[subscriber]:
                    have[subscriber].add(row)
                    stamp = max([need["through"] for need in event["seal"]["needs"]] + [event["row"].get("at", -inf)])
                    if not event["seal"]["needs"]:  # a seal leaves out a depot that has not joined, and the time through which it was awaited
                        stamp = min((time_or(found.stamp, stamp) for found in program.timeline.derivations(row)), default=stamp)
                    self.expect(stamp > furthest[subscriber], "A1 G5", "after a write-off, a new answer came below an earlier progress", self.at(event), program.name, row)
