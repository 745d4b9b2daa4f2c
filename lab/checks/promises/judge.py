"""Holds a history against the promises, by their ids in PROMISES.md. It reads only the record."""
import bisect
import functools
import operator
import re
from collections import Counter, defaultdict
from math import inf, lcm

import model
from history import LEAVES_A_NODE_WORKING, LONGEST_WAIT_MS, Change, Timeline, time_or

FACTS_ARE_GONE = "for facts that are gone"  # how a table words the reason of a suspended reader that can no longer be resumed
COMPARISONS = {"=": operator.eq, "!=": operator.ne, "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}


class Verdict:
    def __init__(self):
        self.exercised, self.findings = Counter(), defaultdict(list)

    def expect(self, holds, promises, otherwise, *details):
        """`otherwise` names the kind of finding. The details are printed only if there is one."""
        self.exercised[promises] += 1
        if not holds:
            self.findings[promises, otherwise].append(" ".join(map(str, details)))
        return holds

    def also(self, promises):
        """Notes that the checks of answers went through a situation of which these promises speak."""
        self.exercised[promises] += 1


def need_of(label):
    return tuple((need["stream"], need["through"], need["depots"] if need["depots"] == model.ALL else frozenset(need["depots"]))
                 for need in label["needs"])


class Judge:
    def __init__(self, history, verdict):
        self.history, self.of, self.expect, self.also = history, history.of, verdict.expect, verdict.also
        self.end, self.labels = self.of["ending"][0]["through"], {}
        # Many answers share their needs, and each need may name a hundred depots.
        self.closes_in, self.last_heard = functools.lru_cache(20000)(self.closes_in), functools.lru_cache(None)(self.last_heard)
        self.overrun = set()  # programs with a version that was served beyond its end, which explains other findings
        self.connections = defaultdict(list)
        for connection in history.connections.values():
            self.connections[connection["program"]].append(connection)

    def run(self):
        for check in (self.replies_to_scanners, self.audits, self.counts, self.starts, self.replacements, self.lists_of_versions, self.tables, self.lists_of_tables, self.refusals, self.final_catalog,
                      self.questions, self.explanations, self.silences, self.healing, self.privacy):
            check()
        for program in self.history.programs.values():
            if program.timeline:
                self.stops(program)
                self.answers(program)
                self.subscribers(program)
                self.suspensions(program)
        self.evidence()
        self.situations()

    def at(self, entry):
        return f"[{(entry['t'] - self.history.setting['t']) / 1000:.1f} s]"

    def faults_between(self, begun, ended):
        return [fault for fault in self.of["fault"] if fault["begun"] <= ended and begun <= fault["t"]]

    # Facts

    def replies_to_scanners(self):
        history, first_sent = self.history, {}
        for call in self.of["facts"]:
            sent = first_sent.setdefault((call["stream"], tuple(call["facts"][0])), call["sent"])
            status, late, where = call["status"], call["reply"].get("late", []), (self.at(call), call["node"], call["status"], call["reply"])
            if status in (0, 429, 503):
                continue
            if call["purpose"] == "late":
                self.expect(status == 409 and late == [1], "F4", "a late fact was not refused as such", *where)
            elif call["purpose"] == "repeat":
                expired = status == 409 and call["facts"][0][2] <= call["reply"].get("expired_through", -inf)
                self.expect(status == 200 and not late or expired, "F3", "the retry of a stored fact was not acknowledged", *where)
                if expired:
                    self.expect(self.may_expire(call["depot"], call["facts"][0][2], call["t"]), "R1 R4", "a fact expired too soon", *where)
            elif call["purpose"] == "misdated":
                is_far_ahead = history.wall and call["facts"][0][2] > sent + 24 * 3_600_000
                self.expect(status == 200 or status == 400 and is_far_ahead and call["reply"].get("far_ahead") == [0], "F3 F5",
                            "a fact that is dated ahead was refused, though not as the interface says", *where)
                self.expect(status != 200 or not is_far_ahead, "F15", "a fact that is over a day ahead of a wall clock was taken", *where)
            else:
                self.expect(status == 200 and call["reply"]["acked"] == len(call["facts"]), "F3 F5", "a good batch was refused", *where)
                for line in late:
                    closed = history.closed(call["depot"], call["stream"], call["facts"][line][2])
                    self.expect(closed <= call["t"], "F4 F12", "a fact was called late before its close was due", *where)
                alone = [fault for fault in self.of["fault"] if fault["what"] not in ("cut", *LEAVES_A_NODE_WORKING) and fault["begun"] < sent and call["t"] < fault["t"]
                         and any(node.startswith(call["depot"]) for node in fault["targets"])]
                if not history.setting["spares"]:
                    shut_out = [fault for fault in alone if fault["what"] == "revoked certificate"]
                    self.expect(alone == shut_out, "B1 F2", "a fact was acknowledged while a member was down", *where)
                    if any(command["words"][0] == "certify" for command in self.of["command"]):
                        self.expect(not shut_out, "S7", "a fact was acknowledged by a member whose certificate was revoked", *where)
        for close in self.of["close"]:
            if close["status"] not in (0, 429, 503):
                self.expect(close["status"] == 200, "F7", "a good close was refused", self.at(close), close["reply"])

    def may_expire(self, depot, clock, moment):
        retain = self.history.setting["retain"]
        return retain is not None and clock <= self.history.furthest_close(moment, [depot]) - retain

    def audits(self):
        history = self.history
        for audit in self.of["audit"]:
            stream, where = audit["stream"].removesuffix("_late"), (self.at(audit), audit["node"], audit["stream"])
            held = Counter(model.FACT[stream](*values) for values in audit["facts"])
            acked = history.stored[stream] if stream == audit["stream"] else {fact: 0 for kept, fact in history.kept_late if kept == stream}
            lost = [fact for fact, when in acked.items() if fact.depot == audit["depot"] and when < audit["sent"] and fact not in held]
            lost_too_soon = [fact for fact in sorted(lost, key=lambda fact: fact.at)[-1:] if not self.may_expire(fact.depot, fact.at, audit["t"])]
            self.expect(not lost_too_soon, "B1 F1 F6" + " R1" * bool(history.setting["retain"]) + self.fed_by(audit["depot"]), "an acknowledged fact is gone", *where, lost_too_soon)
            strangers = [fact for fact, count in held.items() if count > 1 or fact not in acked]
            self.expect(not strangers, "F3 F4 F5 F6" + self.fed_by(audit["depot"]), "a depot holds a fact twice, or one that it refused", *where, strangers[:3])

    def counts(self):
        history = self.history
        for count in self.of["count"]:
            depot, reply, where = count["depot"], count["reply"], (self.at(count), count["node"], count["reply"])
            closed = time_or(reply["closed"], -inf)
            confirmed = max((through for through, when in history.closes_confirmed[depot, "scan"] if when < count["sent"]), default=-inf)
            self.expect(closed >= confirmed, "B8 F1 F7", "a close that was confirmed has gone back", *where, confirmed)
            if closed >= count["through"] >= time_or(reply.get("expired_through"), -inf):
                true = bisect.bisect_right(history.clocks[depot, "scan"], count["through"])
                self.expect(reply["held"] + reply["expired"] == true, "F6", "a depot's count is not that of its acknowledged facts", *where, true)

    def fed_by(self, depot):
        """The promise of the connector or command that feeds the depot, if one does."""
        return "".join(promise for kind, promise in (("produced", " C1"), ("ingested", " C5")) if any(call["facts"][0][1] == depot for call in self.of[kind]))

    # Answers

    def answers(self, program):
        first = {}
        for connection in self.connections[program.name]:
            for event in connection["events"]:
                if event["kind"] == "answer":
                    key = (program.row(event["row"]), event.get("version"), need_of(event["seal"]), event["seal"].get("id"),
                           event["final"], event.get("catch_up"), event["seal"].get("since", 0), bool(event["seal"].get("written_off")))
                    if key not in first or event["t"] < first[key]["t"]:
                        first[key] = {**event, "node": connection["node"]}
        for (row, number, *_), answer in first.items():
            self.answer(program, answer, (self.at(answer), program.name, "at", answer["node"], row, "of version", number))

    def answer(self, program, answer, where):
        self.expect(not answer["seal"].get("written_off"), "A6", "an answer left out a site that nobody wrote off", *where)
        if found := self.derivations(program, program.row(answer["row"]), answer.get("version"), answer["t"], where, answer.get("catch_up", False)):
            self.label(answer, found, program.since, where)

    def derivations(self, program, row, number, moment, where, catch_up=None):
        """Those by which this version may give the row. If there is none, it says what is wrong."""
        timeline, version = program.timeline, program.versions.get(number)
        if not self.expect(version, "A7 V1", "an answer bears a version that is not listed", *where):
            return []
        found = timeline.derivations(row, version.after, version.through)
        if found:
            marked = timeline.derivations(row, version.after, version.through, catch_up)
            self.expect(marked, "V1", "an answer is marked `catch_up` and was not final at the change, or the reverse", *where)
            found = marked or found
        if not found and self.history.has_older_build:
            found = timeline.before_start(row)
        if timeline.start > -inf and not self.expect(found or timeline.derivations(row) or not timeline.before_start(row), "A13",
                                                     "a program gave a row that was final before its start", *where, "start", timeline.start):
            return []
        own = [] if found else self.history.evaluate(version.shape, version.k, version.tables, program.since).get(row, [])
        where += (f"which held for ({version.after}, {version.through}]; stamps:", [derivation.stamp for derivation in own])
        mislabeled = not found and not own and timeline.derivations(row)
        self.expect(not mislabeled, "A7 V1", "a true answer bears the wrong version", *where)
        self.expect(found or own or mislabeled, "B2 L1 P9" + " A13" * (timeline.start > -inf or program.since > 0), "a false answer", *where)
        if len(program.versions) > 1 or own:
            static = any(derivation.stamp is model.STATIC for derivation in own)
            stamp = None if static or not own else min(derivation.stamp for derivation in own)
            late = stamp is not None and stamp > version.through
            overtaken = late and moment < min((later["made_at"] for later in program.listed[number:] if time_or(later["from"], -inf) < stamp), default=inf)
            if late or static:
                self.overrun.add(program.name)
            self.expect(not static, "B2 V2 V5", "an answer from static relations alone comes from a version that never held", *where)
            self.expect(not overtaken, "B2 V1 V2", "a change was accepted at a time that a delivered answer had passed", *where)
            self.expect(not late or overtaken, "B2 V1", "a version gave an answer beyond the end that it had been given", *where)
            self.expect(not own or static or late, "B2 V1 V5" + " A13" * (version.after <= timeline.start), "a version gave a past row that nobody was waiting on, or a second total", *where)
        return found

    def closes_in(self, needs):
        return {(depot, stream): through for stream, through, depots in sorted(needs, key=lambda need: need[1]) for depot in self.history.awaited(through, depots)}

    def last_heard(self, needs):
        """The first moment at which a tally node could have heard all those closes, and the last of them."""
        return max(((self.history.heard(*key, through), key) for key, through in self.closes_in(needs).items()), default=(-inf, None))

    def names_a_stranger(self, derivations):
        """Only the closes of all others can show that a depot which has not joined has no facts."""
        return any(depots != model.ALL and depots - self.history.awaited(through, depots) for found in derivations for _, through, depots in found.needs)

    def label(self, answer, found, since, where):
        seal, claimed = answer["seal"], self.closes_in(need_of(answer["seal"]))
        wanted = [self.closes_in(derivation.needs) for derivation in found]
        where += (seal,)
        self.expect(answer["final"] is True and bool(seal.get("id")) == bool(seal["needs"]) and seal.get("since", 0) == max(since, 0),
                    "B5 A7", "an answer is not labeled as it should be", *where)
        if self.expect(claimed in wanted or any(all(claimed.get(key, -inf) >= through for key, through in need.items()) for need in wanted),
                       "B5 A7", "a seal names less than the answer needs", *where):
            self.expect(claimed in wanted or self.names_a_stranger(found), "B7 P9", "an answer waited for more than it needs", *where)
        for needs in [need_of(seal)] + [found[0].needs] * (len(found) == 1):
            moment, last = self.last_heard(needs)
            if last:
                self.expect(moment <= answer["t"], "B4 B8 A6", "an answer came before a close that it needs", *where, "not heard:", last)
        for joining in self.of["joining"]:
            joined = self.history.joined_at.get(joining["depot"], inf)
            if answer["t"] < joining["t"] and any(need["depots"] == model.ALL for need in seal["needs"]):
                self.expect(all(need["through"] <= joined for need in seal["needs"]), "B4 G3", "a depot joined below an answer's need", *where)
        if seal.get("id"):
            self.labels[seal["id"]] = claimed

    def subscribers(self, program):
        subscribers, delivered = defaultdict(list), {}
        for connection in self.connections[program.name]:
            subscribers[connection["subscriber"]].append(connection)
            delivered.update((program.row(event["row"]), event) for event in connection["events"] if event["kind"] == "answer")
        lasting = program.deleted_at == inf
        for connections in subscribers.values():
            have, progress, expired = self.subscriber(program, connections)
            if lasting and connections[0]["role"] != "visitor" and not self.cannot_be_resumed(program):
                where = (program.name, connections[-1]["subscriber"], "at", connections[-1]["node"])
                reached = self.expect(progress >= self.end, "B8 H2", "progress did not reach the last close", *where, progress, "<", self.end)
                if reached and connections[0]["role"] == "last":
                    self.nothing_withdrawn(program, delivered, have, progress, expired, where)
        for pages in self.of["pages"]:
            if pages["program"] == program.name:
                self.pages(program, pages)

    def pages(self, program, pages):
        have, expired = set(map(program.row, pages["rows"])), time_or(pages["expired_through"], -inf)
        conditions = pages.get("conditions", ())

        def is_wanted(row):
            return all(COMPARISONS[sign](row[program.columns.index(column)], value) for column, sign, value in conditions)

        lacking = [row for stamp, row in program.timeline.owed
                   if expired < stamp <= time_or(pages["through"], -inf) and row not in have and is_wanted(row) and self.is_owed(program, row, pages)
                   and not self.may_have_expired(program, row, expired)]
        self.expect(not lacking, "A11", "the pages of /rows lack an answer", program.name, conditions, lacking[:3])
        self.expect(all(map(is_wanted, have)), "A11", "a page has a row that its conditions rule out", program.name, conditions)
        # The rows that subscribers got have been judged with their labels.
        streamed = {program.row(event["row"]) for connection in self.connections[program.name] for event in connection["events"] if event["kind"] == "answer"}
        false = [row for row in have - streamed if not program.timeline.derivations(row)]
        self.expect(not false, "B2 A11", "a page has a false answer", program.name, false[:3])

    def may_have_expired(self, program, row, expired):
        """A row that some version was free to give by then ages from then, and does not come again for a later derivation."""
        return expired > program.timeline.start and program.timeline.final_by(row, expired, None)

    def is_owed(self, program, row, progress):
        """Only a write-off can release the fleet from an answer."""
        return True

    def nothing_withdrawn(self, program, delivered, have, progress, expired, where):
        gone, optional = [], []
        for row in delivered.keys() - have:
            version = program.versions.get(delivered[row].get("version"))
            if version:
                begins = max(version.after, program.timeline.start)
                ways = program.timeline.derivations(row) or self.history.evaluate(version.shape, version.k, version.tables, program.since).get(row, ())
                stamps = [time_or(found.stamp, begins + 1) for found in ways]
                if expired < min(stamps, default=inf) and max(min(stamps, default=inf), begins + 1) <= progress:
                    gone.append((row, "version", delivered[row]["version"], self.at(delivered[row])))
        self.expect(not gone, "B3 B4 A5", "an answer that was delivered is not at a node in the end" + self.aftermath(program), *where, len(gone), gone[:3])

    def subscriber(self, program, connections):
        """Follows one subscriber through its connections. Gives its rows, its progress and how far answers had expired."""
        owed, checked, have, covered = program.timeline.owed, 0, set(), set()
        furthest = expired = -inf
        for connection in connections:
            where = (program.name, connection["subscriber"], "at", connection["node"])
            resumed = connection["cursor"] is not None
            self.expect(connection["status"] in (200, 503), "A3 P2", "a subscription was refused", self.at(connection), *where, connection["status"])
            here, progress = set(), -inf
            for event in connection["events"]:
                if event["kind"] == "answer":
                    row = program.row(event["row"])
                    self.expect(row not in here, "A2 V1", "an answer came twice on a connection", self.at(event), *where, row)
                    if resumed:
                        self.expect(row not in covered or not self.has_one_derivation(program, row, furthest), "A4",
                                    "an answer that a progress had covered came again", self.at(event), *where, row, "progress", furthest)
                    here.add(row)
                    have.add(row)
                elif event["kind"] == "expired":
                    expired, kept = max(expired, event["through"]), self.history.setting["retain_answers"]
                    self.expect(kept and event["through"] <= self.history.furthest_close(event["t"]) - kept, "R3",
                                "answers expired too soon", self.at(event), *where, event["through"])
                elif event["kind"] == "progress":
                    self.expect(event["through"] >= progress, "A2", "progress went back on a connection", self.at(event), *where)
                    progress = event["through"]
                    due = bisect.bisect_left(owed, (progress + 1,))
                    lacking = [(stamp, row) for stamp, row in owed[checked:due]
                               if row not in have and not (expired > -inf and stamp <= expired) and self.is_owed(program, row, event)
                               and not self.may_have_expired(program, row, expired)]
                    self.expect(not lacking, "B2 A1" + " A3" * resumed, "progress came without an answer that it covers" + self.aftermath(program),
                                self.at(event), *where, "through", progress, len(lacking), lacking[:3])
                    if progress > furthest:
                        covered = set(have) if len(have) > len(covered) else covered
                    checked, furthest = max(checked, due), max(furthest, progress)
                elif event["kind"] == "hangup" and self.is_calm(event["t"]):
                    self.expect(False, "V3 P6", "a node hung up on a subscriber while nothing was wrong", self.at(event), *where)
        return have, furthest, expired

    def has_one_derivation(self, program, row, progress):
        found = program.timeline.derivations(row, catch_up=False)
        return len(found) == len(program.timeline.derivations(row)) == 1 and found[0].stamp is not model.STATIC and found[0].stamp <= progress

    def is_calm(self, moment):
        before = [entry for entry in self.of["episode"] + self.of["healed"] if entry["t"] <= moment]
        latest = max(before, key=lambda entry: entry["t"], default=None)
        return latest is not None and latest["kind"] == "healed" and not latest["unwell"]

    def cannot_be_resumed(self, program):
        resumes = [call for call in self.of["resume"] if call["program"] == program.name]
        return self.history.setting["retain"] and resumes and resumes[-1]["status"] == 422

    def suspensions(self, program):
        stopped = min((call["sent"] for call in self.of["suspend"] if call["program"] == program.name), default=inf)
        emptied = min((fault["begun"] for fault in self.of["fault"] if fault["what"] == "empty" and len(fault["targets"]) > 1), default=inf)
        for connection in self.connections[program.name]:
            reasons = [(event["t"], event["reason"]) for event in connection["events"] if event["kind"] == "suspended"]
            uncalled = [reason for moment, reason in reasons if not (moment > stopped and (" 0 steps" in reason or "steps more" in reason or "cap" in reason))
                        and not (moment > emptied and "state is lost" in reason)
                        and not (moment > stopped and FACTS_ARE_GONE in reason and self.is_left_behind(program, moment))]
            self.expect(not uncalled, "P8", "an ordinary program was suspended", self.at(connection), program.name, uncalled[:1])
            for moment, reason in reasons:
                if " 0 steps" in reason and self.is_calm(moment):
                    self.expect(not self.has_its_quotas_back(program, moment), "P1 P7", "a resume was confirmed, and did not give the quotas back", self.at(connection), program.name)
        for meters in self.of["meters"]:
            if meters["program"] == program.name and not self.cannot_be_resumed(program):
                crowded = [twin for twin in meters["reply"].get("stopped_twins", ()) if "memory" in twin["reason"]]
                self.expect(not crowded, "P8", "a twin has stopped an ordinary program for memory", program.name, crowded[:1])
                self.expect("suspended" not in meters["reply"], "P7 H5", "a program is still suspended in the end", program.name, meters["reply"].get("suspended"))

    def is_left_behind(self, program, moment):
        """Whether a program has stood still for so long that its look-back from there may have expired."""
        retain = self.history.setting["retain"]
        progress = max((event["through"] for connection in self.connections[program.name] for event in connection["events"]
                        if event["kind"] == "progress" and event["t"] <= moment), default=-inf)
        return retain and progress - LONGEST_WAIT_MS <= self.history.furthest_close(moment) - retain

    def has_its_quotas_back(self, program, moment):
        taken = [call for call in self.of["suspend"] if call["program"] == program.name and call["sent"] < moment]
        return all(call["status"] in (200, 422) for call in taken) and any(
            call["program"] == program.name and call["status"] == 200 and call["t"] < moment - 8000 and all(other["t"] < call["sent"] for other in taken)
            for call in self.of["resume"])

    def evidence(self):
        history = self.history
        for call in self.of["seal"]:
            where = (self.at(call), call["program"], call["node"], call["seal"], call["status"])
            if call["status"] == 200:
                marks = {(mark["depot"], mark["stream"]): mark for mark in call["reply"]["marks"]}
                short = [key for key, through in self.labels.get(call["seal"], {}).items() if key not in marks or marks[key]["through"] < through]
                self.expect(not short, "B5 A8", "evidence does not cover the need", *where, short)
                for key, mark in marks.items():
                    true = bisect.bisect_right(history.clocks[key], mark["through"])
                    made = mark["through"] <= history.joined_at.get(key[0], inf) or history.closed(*key, mark["through"]) <= call["t"]
                    self.expect(mark["count"] == true and made, "B8 A8 F7", "a mark is not a close with its exact count", *where, mark, "held:", true)
            elif call["t"] < history.programs[call["program"]].deleted_at:
                needed = max(self.labels.get(call["seal"], {}).values(), default=-inf)
                kept = history.setting["retain_answers"]
                expired = call["status"] == 410 and kept and needed <= history.furthest_close(call["t"]) - kept
                self.expect(expired or call["status"] in (0, 503) and not call["last"], "B5 A8", "a seal's id does not work", *where, call["reply"].get("detail"))

    # Changes

    def may_have_acted(self, call):
        return call["status"] in (0, 200) or call["status"] == 503 and " may " in call["reply"].get("detail", "")

    def starts(self):
        """The judge goes by the times in the replies, so they must be those that were asked for."""
        for program in self.history.programs.values():
            call, asked = program.deploy, program.deploy["query"]
            start = call["reply"]["start"]
            if asked.get("start") is not None:
                is_right = start == asked["start"]
            else:
                is_right = start is None or self.history.wall and start <= call["t"] + self.clock_error(call)
            self.expect(is_right and call["reply"]["since"] == program.since, "A13 P4", "a program has another start or since than was asked for",
                        self.at(call), program.name, asked, start, call["reply"]["since"])
        for ask in self.of["ask"]:
            if question := ask["lines"][0].get("question"):
                self.expect(ask["query"].items() <= question.items() or self.history.setting["retain"], "Q1",
                            "a question has other times than were asked for", self.at(ask), ask["query"], question)

    def clock_error(self, call):
        return inf if any(fault["what"] == "wrong clock" for fault in self.faults_between(call["sent"], call["t"])) else 1000

    def lists_of_versions(self):
        """What each program owes is worked out from its list of versions, so every line of it must follow from the calls."""
        for program in self.history.programs.values():
            for call in program.listings:
                where = (self.at(call), program.name, "at", call["node"])
                if self.expect(program.is_own(call), "P2 P3", "a node lists the versions of another program of that name", *where) and program.timeline:
                    self.list_of_versions(program, call, where)

    def list_of_versions(self, program, listing, where):
        listed, source = listing["reply"]["versions"], program.deploy["source"]
        changes = [(kind, call) for kind in ("replace", "restore") for call in self.of[kind] if call["program"] == program.name]
        self.expect([version["version"] for version in listed] == list(range(1, len(listed) + 1)) and listed[0]["cause"] == "deployed", "V4",
                    "the list of versions has a gap", *where)
        for number, version in enumerate(listed):
            begins, told = time_or(version["from"], -inf), (*where, {key: version[key] for key in ("version", "cause", "from", "through")})
            ends = max(begins, min((time_or(later["from"], -inf) for later in listed[number + 1:]), default=inf))
            self.expect(time_or(version["through"], inf if version is listed[-1] else -inf) == ends, "V1 V4", "a version does not end where a later one begins", *told)
            if version["cause"] == "new_table":
                in_force = [earlier for earlier in listed[:number] if earlier["cause"] != "new_table" and time_or(earlier["from"], -inf) <= begins] or listed[:1]
                times = {table.after for relation in model.SHAPES[model.identify(version["source"])[0]].tables for table in self.history.tables[relation]}
                times |= {earlier["from"] for earlier in in_force}  # a version that has yet to begin is made anew
                # A text that replaces the first by its start is listed under each earlier table too, and the first under none.
                start = time_or(program.deploy["reply"]["start"], -inf)
                by_start = [other for other in listed if other["cause"] == "replaced" and time_or(other["from"], -inf) <= start]
                in_force += [other for other in by_start if other["version"] < version["version"] and begins <= time_or(other["from"], -inf)]
                in_force = [max(in_force, key=lambda other: other["version"])]
                self.expect(begins in times and any(version["source"] == other["source"] for other in in_force), "V5", "a version for a new table has other rules, or no table begins then", *told)
            elif number:
                self.expect(any(self.may_have_acted(call) and call["start"] in (None, begins) and call.get("source", source) == version["source"] for _, call in changes),
                            "F5 V4", "a version is listed that no call asked for", *told)
        for kind, call in changes:
            if call["status"] == 200 and call["t"] < listing["sent"]:
                self.expect(any((version["source"], version["from"]) == (call.get("source", source), call["reply"]["start"]) for version in listed), "P1 P2 V4",
                            "a node's list of versions lacks a confirmed change", *where, kind, self.at(call), call["reply"]["start"])

    def stops(self, program):
        """What each version owes is worked out from the times in the list, so they must be the right ones."""
        was_suspended = any(call["program"] == program.name for call in self.of["suspend"]) or any(
            event["kind"] == "suspended" for connection in self.connections[program.name] for event in connection["events"])
        for listed in program.listed[1:] if not self.history.has_older_build else ():
            where, begins = (program.name, listed["version"], listed["from"]), time_or(listed["from"], -inf)
            self.expect(set(listed["divided_at"].values()) <= {listed["from"]}, "V1 V5", "`divided_at` is not the time of the change", *where, listed["divided_at"])
            stop = time_or(listed.get("stopped_at"), begins)
            self.expect(stop == begins or (stop < begins and was_suspended), "V1 V5", "a version that was not suspended stopped before the change", *where, stop)
        for call in self.of["replace"]:
            if call["program"] == program.name and call["status"] == 200:
                self.expect(set(call["reply"]["divided_at"].values()) <= {call["reply"]["start"]}, "V1 V4",
                            "`divided_at` is not the time of the change", self.at(call), program.name)

    def lists_of_tables(self):
        for relation, tables in self.history.tables.items():
            for table in tables[1:]:
                self.expect(any(call["relation"] == relation and len(call["rows"]) == len(table.rows) and call["start"] in (None, table.after) for call in self.of["table"]),
                            "F5 V5", "a table is listed that no call put, or at another time", relation, table.after)

    def replacements(self):
        for call in self.of["restore"]:
            program = self.history.programs[call["program"]]
            if call["status"] == 200 and call["sent"] <= program.listed[call["reply"]["version"] - 1]["made_at"]:
                self.not_passed(program, call["reply"]["start"], call)
        for call in self.of["replace"]:
            program, where = self.history.programs[call["program"]], (self.at(call), call["program"], call["status"], call["reply"].get("detail", ""))
            listed = [version for version in program.listed if version["source"] == call["source"] and version["cause"] == "replaced"]
            if call["status"] == 200:
                start = call["reply"]["start"]
                self.expect(call["start"] in (None, start) and [version["from"] for version in listed] == [start], "P1 V4",
                            "a confirmed replacement is not listed once, at its time", *where, start, [version["from"] for version in listed])
                self.not_passed(program, start, call)
            elif not any(self.may_have_acted(other) for other in self.of["replace"] if other["source"] == call["source"]):
                self.expect(not listed, "F5 V4", "a replacement that was refused took effect", *where)

    def tables(self):
        for call in self.of["table"]:
            relation, where = call["relation"], (self.at(call), call["relation"], call["status"], call["reply"].get("detail", ""))
            listed = [table.after for table in self.history.tables[relation][1:] if len(table.rows) == len(call["rows"])]
            if call["status"] == 200:
                start = call["reply"]["from"]
                self.expect(call["start"] in (None, start) and listed == [time_or(start, -inf)], "P1 V5", "a confirmed table is not listed once, at its time", *where, listed)
                for program in self.history.programs.values():
                    if relation in model.SHAPES[program.shape].tables and program.deleted_at > call["t"]:
                        self.not_passed(program, start, call)
            elif not self.may_have_acted(call):
                self.expect(not listed, "F5 V5", "a table that was refused took effect", *where)

    def not_passed(self, program, start, call):
        told = max((event["through"] for connection in self.connections[program.name] for event in connection["events"]
                    if event["kind"] == "progress" and event["t"] < call["sent"]), default=-inf)
        if not self.expect(told <= max(time_or(start, -inf), program.timeline.start if program.timeline else inf), "V2",
                           "a change was accepted at a time that progress had passed", self.at(call), call["kind"], program.name, start, "<", told):
            self.overrun.add(program.name)

    def aftermath(self, program):
        return ", where a version had been served beyond its end" * (program.name in self.overrun)

    def refusals(self):
        for kind in ("deploy", "replace", "restore", "table", "priority", "resume", "suspend", "uncap", "schema", "delete"):
            for call in self.of[kind]:
                status, detail = call["status"], call["reply"].get("detail", "")
                where = (self.at(call), kind, call.get("program") or call.get("relation", ""), status, detail[:300])
                if status == 422 and "expired" in detail:
                    self.expect(self.history.setting["retain"] and not self.is_stored(call), "R2", "a call was refused for facts that are stored", *where)
                elif status == 422 and kind == "resume" and FACTS_ARE_GONE in detail:
                    self.expect(self.is_left_behind(self.history.programs[call["program"]], call["t"]), "R2", "a call was refused for facts that are stored", *where)
                elif status == 422 and kind == "priority" and "written off" in detail:
                    # `final_catalog` and `subscribers` demand that the program runs on where it is.
                    self.expect(any(other["sent"] < call["t"] for other in self.of["write-off"]), "F5 P6", "a call was refused for a write-off that nobody made", *where)
                elif status == 422 and "would become longer" in detail:
                    self.expect(self.lengthens_a_window(call), "F5 V2", "a change was refused for a longer window that it does not make", *where)
                elif status == 412 and kind == "delete":
                    # A table whose call got no reply can come between the 428 and the repeat, and changes its readers' tags.
                    listings = self.history.programs[call["program"]].listings
                    before = [len(listing["reply"]["versions"]) for listing in listings if listing["t"] <= call["sent"]]
                    after = [len(listing["reply"]["versions"]) for listing in listings if listing["sent"] >= call["t"]]
                    self.expect(before and after and before[-1] < after[0], "F5 P3", "a deletion got 412 although its program had no new version", *where)
                else:
                    too_late = status == 409 and kind in ("replace", "restore", "table")
                    repeated = status == 404 and kind == "delete"
                    self.expect(status in (0, 200, 201, 204, 429, 503) or too_late or repeated, "F5 P2", "a good call was refused for good", *where)

    def lengthens_a_window(self, call):
        """Whether it gave a start inside a window of a report that has had shorter ones, and was told a later start at which those end."""
        texts = [other["source"] for other in self.of["deploy"] + self.of["replace"]
                 if other.get("program") == call.get("program") and "source" in other and other["sent"] < call["t"] and other["status"] < 400]
        told = re.search(r"`start` (\d+),", call["reply"]["detail"])
        if not texts or not told or call.get("start") is None:
            return False
        name, length, _ = model.identify(call.get("source", texts[0]))
        shorter = [k for other, k, _ in map(model.identify, texts) if model.SHAPES[other].key and k < length]
        return bool(model.SHAPES[name].key) and any(0 < int(told[1]) - call["start"] < lcm(length, k) and (int(told[1]) + 1) % k == 0 for k in shorter)

    def is_stored(self, call):
        """Whether the look-back of a refused deploy or replacement is surely above `expired_through`."""
        if "source" not in call or "expired_through" not in call["reply"]:
            return False
        if call["reply"]["expired_through"] < self.history.setting["begin"] and self.history.wall:
            return True  # no depot has ever had a fact so old
        name, k, _ = model.identify(call["source"])
        query, windows = call.get("query", call), model.SHAPES[name].look_back
        reads_from = query.get("since") or -inf
        if query.get("start") is not None and windows is not None:
            reads_from = query["start"] - (windows * k if windows else 0)
        return reads_from > call["reply"]["expired_through"]

    def final_catalog(self):
        lasting = {name for name, program in self.history.programs.items() if program.deleted_at == inf}
        unsure = {call["program"].split("#")[0] for call in self.of["deploy"] + self.of["attack's deploy"] if call["status"] == 0}
        for listing in self.of["programs"]:
            if listing["status"] != 200:
                continue
            listed = {program["name"]: program for program in listing["reply"]["programs"]}
            self.expect(lasting <= set(listed) <= lasting | unsure, "P1 P2 P3 P4 Q2", "a node lists other programs than were confirmed", listing["node"], lasting ^ set(listed))
            for name in lasting & set(listed):
                possible, delayed = {self.history.programs[name].deploy["reply"]["priority"]}, set()
                for call in self.of["priority"]:
                    if call["program"] == name and call["status"] == 200:
                        possible = {call["priority"]}
                    elif call["program"] == name and call["status"] in (0, 503):
                        delayed.add(call["priority"])
                self.expect(listed[name]["priority"] in possible | delayed, "P1 P5 P6", "a program does not have the priority that was last confirmed", listing["node"], name, listed[name]["priority"], possible)

    # Questions

    def questions(self):
        for ask in self.of["ask"]:
            question = ask["lines"][0].get("question")
            if not question:
                continue
            start, through, since = time_or(question["start"], -inf), time_or(question["through"], -inf), question["since"] or 0
            where = (self.at(ask), "ask", ask["shape"], ask["k"], ask["query"], f"({start}, {through}] at", ask["node"])
            timelines = [Timeline(self.history, [Change(-inf, -inf, True, ask["shape"], ask["k"], 0)], start, since, as_of) for as_of in (inf, ask["t"], ask["sent"])]
            answers = {tuple(line["row"][column] for column in model.column_names(ask["shape"])): line for line in ask["lines"] if "row" in line}
            for row, answer in answers.items():
                found = [timeline.final_by(row, through, answer.get("catch_up", False)) or self.history.has_older_build and timeline.before_start(row) for timeline in timelines]
                if not self.expect(any(found) or not timelines[0].before_start(row), "A13 Q1", "a question got a row that was final before its start", *where, row):
                    continue
                if self.expect(any(found), "B2 Q1", "a question got a false answer, or one beyond its time", *where, row):
                    self.label(answer, next(filter(None, found)), since, where + (row,))
                    self.expect(found[0], "B2 V2 V5", "a table was put in force at the time of a question's final answer", *where, row)
            if ask["lines"][-1].get("done"):
                lacking = min(([row for stamp, row in timeline.owed if stamp <= through and row not in answers] for timeline in timelines), key=len)
                self.expect(not lacking, "Q1", "a question said done without an answer", *where, len(lacking), lacking[:3])

    def explanations(self):
        history, alert = self.history, self.history.programs["alert"]
        rows, k = alert.timeline.rows(alert.timeline.pieces[0]), alert.timeline.pieces[0].k
        scans = {fact[:5] for fact in history.stored["scan"]}
        for call in self.of["why"]:
            scan, reply = model.FACT["scan"](*call["scan"]), call["reply"]
            where = (self.at(call), call["node"], scan[:5], call["status"], reply.get("verdict") or reply.get("detail"), reply.get("awaits"))
            if call["status"] != 200:
                self.expect(call["status"] in (0, 429, 503) or call["status"] == 422 and history.setting["retain"], "Q3", "why was refused", *where)
                continue
            needed, is_answer = history.awaited(scan.at + k, model.ALL), scan[:3] in rows
            candidate = any(fact[:3] == scan[:3] and fact[4] != "delivered" for fact in scans)
            confirmed = not history.wall and all(any(through >= scan.at + k and when < call["sent"] for through, when in history.closes_confirmed[depot, "scan"]) for depot in needed)
            right = {"derived": is_answer and all(history.closed(depot, "scan", scan.at + k) <= call["t"] for depot in needed),
                     "refuted": candidate and not is_answer,
                     "no candidate": not candidate,
                     "waiting": reply.get("unreachable") or candidate and not confirmed}
            self.expect(right[reply["verdict"]], "Q3", "why gave a wrong verdict", *where)
            shown = [tuple(fact.get(column) for column in model.COLUMNS["scan"][:5]) for fact in reply["facts"]]
            self.expect(scans.issuperset(shown), "Q3", "why showed a fact that is not stored", *where)
            self.expect(not any("signer" in fact for fact in reply["facts"]), "S1", "why showed a private column", *where)

    # The fleet

    def silences(self):
        for silence in self.of["silence"]:
            for name, promises in (("stream", "B3 B7"), ("local", "B7")):
                came = any(event["kind"] == "answer" and event["t"] <= silence["t"] and event["row"]["depot"] == silence["other"] and 0 < event["row"]["at"] - silence["after"] < 60000
                           for connection in self.connections[name] for event in connection["events"])
                self.expect(came, promises, "a silent site held up answers that do not need it", self.at(silence), name, "load", silence["load"])
        for call in self.of["waiting"]:
            if call["status"] == 200:
                self.expect(call["silent"] in [entry["depot"] for entry in call["reply"]["depots"]], "A9", "waiting does not name the silent depot", self.at(call), call["reply"])

    def healing(self):
        for healed in self.of["healed"]:
            self.expect(not healed["unwell"], "H1 H3 H5", "the fleet did not heal", self.at(healed), healed["unwell"], "load", healed["load"])
        for stuck in self.of["stuck"]:
            self.expect(False, "H1", "a call never succeeded", self.at(stuck), stuck["what"])
        self.expect(not self.of["died"], "H6", "a node ended by itself", *[(self.at(died), died["node"], died["log"][-700:]) for died in self.of["died"][:1]])
        for searched in self.of["searched"]:
            self.expect(not searched["halts"], "H6", "a node halted", searched["path"], *searched["halts"][:1])
        if any(move["status"] == 202 for move in self.of["move"]):
            shards = self.of["shards"][-1]["reply"].get("shards", ())
            self.expect(not any(shard["leaving"] for shard in shards), "H3 G4", "a move did not end", shards)

    def privacy(self):
        asked_about = tuple(call["scan"][0] for call in self.of["why"])
        for searched in self.of["searched"]:
            self.expect(not searched["found"]["SECRET"], "B6 S1", "a private value left its site", searched["path"])
            # In a binary file, the next value may follow a name with no gap.
            leaked = [name for name in searched["ghosts"] if not name.startswith(asked_about)]
            self.expect(not leaked, "B6 S2", "a blinded value left its site for no answer", searched["path"], leaked[:3])
        counted = Counter()
        for ledger in self.of["ledger"]:
            counted.update({name: account["values"] for name, account in ledger["reply"].get("programs", {}).items()})
        for name, program in self.history.programs.items():
            if program.deleted_at == inf and "parcel" in program.columns:
                shown = {event["row"]["parcel"] for connection in self.connections[name] for event in connection["events"] if event["kind"] == "answer"}
                self.expect(counted[name] >= len(shown), "S3", "the ledgers count fewer values than were shown", name, counted[name], "<", len(shown))

    def situations(self):
        """These promises say that answers and facts stay right through something, so they count as exercised once it has happened."""
        for kind, promises in (("replace", "V1 V3"), ("table", "V5"), ("priority", "P6"), ("resume", "P7"), ("schema", "G1")):
            for call in self.of[kind]:
                if call["status"] == 200:
                    self.also(promises)
        if "heavy_but_whole" in self.history.programs:
            self.also("G2")
        if self.history.wall:
            self.also("F12")
