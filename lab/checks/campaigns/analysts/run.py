#!/usr/bin/env python3
"""Runs hundreds of analysts' programs on a real fleet under faults, and compares their answers with `tallymark eval`.

    run.py PRODUCT_DIR [--seed N] [--programs-seed N] [--reference OLDER_CHECKOUT] [--upgrade-from OLDER_CHECKOUT] [--late 3] ...

Some programs are there from the beginning. Most come in a burst on 40 hours of history, and the others one by one, while
nodes fail and programs are replaced, moved and removed. The last line is PASS or FAIL.
"""

import argparse
import atexit
import collections
import json
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1]))
import harness  # noqa: E402
import rules  # noqa: E402
from harness import say, until  # noqa: E402
from journeys import COLUMNS, DEPOTS, HOUR, HOURS, STATICS, close_of, traffic  # noqa: E402
from reference import HERE, SCHEMA, Reference, canonical  # noqa: E402
from verdicts import END, MARKS, NEVER, Program, Record, faults_of, questions_of  # noqa: E402

SHAPES = HERE.parents[2] / "bench/src/main/resources/dev/tallymark/bench/programs"
BURST_HOUR = 40
CALM_SECONDS = 15  # for questions about all the facts
LANES = ["normal"] * 8 + ["critical", "background"]


def row_of(answer: dict) -> tuple:
    return (answer["relation"], *map(canonical, answer["row"].values()))


class Northgate(harness.Fleet):
    def __init__(self, late_hours: int, *options):
        self.root = Path(tempfile.mkdtemp(prefix="analysts-"))
        self.dir, self.children, self.tls = self.root / "fleet", [], None
        (self.root / "schema.dl").write_text(SCHEMA.read_text().replace("private)", f"private) late {late_hours}h" if late_hours else "private)"))
        for name, rows in STATICS.items():
            (self.root / f"{name}.facts").write_text("".join("\t".join(row) + "\n" for row in rows))
        atexit.register(self.down)
        self.up("--schema", self.root / "schema.dl", "--static", self.root, "--depots", len(DEPOTS), "--clock", "manual", *options)


class Run:
    def __init__(self, options: argparse.Namespace):
        self.options, self.random = options, random.Random(options.seed)
        self.facts = traffic(options.programs_seed, options.facts, 0.06 if options.late else 0)
        hidden = [fact for fact in self.facts if fact.stream == "scan" and fact.hour == 70][:options.perturb]
        self.reference = Reference(Path(options.reference).resolve(), Path(options.cache), [fact for fact in self.facts if fact not in hidden])
        self.known = self.affordable_programs()
        self.waiting = self.known[:options.most_deployed]
        self.programs: list[Program] = []
        self.problems: list[str] = []
        self.count: collections.Counter = collections.Counter()
        self.closed = NEVER
        self.hour, self.fed, self.over, self.upgraded = 0, False, False, not options.upgrade_from

    def affordable_programs(self) -> list[Program]:
        options = self.options
        files = [file for folder in options.shapes.split(",") for file in sorted(Path(folder).glob(options.sets + ".shapes")) if file.stem != "intruders"]
        parcels = [fact.values[0] for fact in self.facts[::50]]
        sources = rules.programs(options.programs_seed, files, options.shaped, options.invented, parcels)
        draw = random.Random(options.programs_seed)
        drawn = [Program(name, source, draw.choice([options.late] * 3 + [min(1, options.late), 0]) * HOUR) for name, source in sources.items()]
        drawn = [program for program in drawn if not options.only or program.name in options.only.split(",")]
        self.reference.prepare([(program.source, program.lateness, END) for program in drawn])
        sizes = [len(self.reference.rows(program.source, program.lateness, END) or ()) for program in drawn]
        kept = [program for program, size in zip(drawn, sizes) if 0 < size <= options.most_answers]
        self.reference.prepare([question for program in kept for question in questions_of(program)])
        say(f"{len(kept)} of {len(drawn)} programs are accepted by eval, and have some answers but not too many")
        return self.random.sample(kept, len(kept))

    def admin(self, method: str, path: str, body=None, seconds: int = 60) -> harness.Reply:
        nodes = random.sample(self.fleet.tallies, len(self.fleet.tallies))
        return self.fleet.insist(nodes, method, path, body, token=self.fleet.admin, timeout=30, seconds=seconds)

    def at_depot(self, depot: str, path: str, body) -> dict:
        reply = self.fleet.insist(self.fleet.site(depot), "POST", path, body, timeout=30, seconds=120)
        if reply.status != 200:
            raise RuntimeError(f"{depot} refused {path}: {reply}")
        return reply.json

    def feed(self, last_hour: int, seconds: float) -> None:
        def send(depot: str) -> None:
            for stream, columns in COLUMNS.items():
                if facts := [fact for fact in due if fact.stream == stream and fact["depot"] == depot]:
                    reply = self.at_depot(depot, f"/v1/facts/{stream}", harness.lines(dict(zip(columns, fact.values)) for fact in facts))
                    if reply.get("too_late", []) != [line for line, fact in enumerate(facts) if fact.lateness > self.options.late * HOUR]:
                        self.problems.append(f"{depot} named the wrong lines as too late in hour {self.hour}: {reply}")
            self.at_depot(depot, "/v1/close", dict(through=close_of(self.hour + 1)))

        pause = seconds / (last_hour - self.hour)
        with ThreadPoolExecutor(3) as pool:
            while self.hour < last_hour:
                began, due = time.time(), [fact for fact in self.facts if fact.hour == self.hour]
                list(pool.map(send, random.sample(DEPOTS, len(DEPOTS))))
                self.hour += 1
                self.closed = close_of(self.hour)
                time.sleep(max(0, began + pause - time.time()))

    def follow(self, program: Program) -> None:
        cursor, record = None, program.records.setdefault("subscriber", Record())
        while not self.over and not program.ended:
            here = set()
            for event, place, data in self.fleet.events(random.choice(self.fleet.tallies), program.name, 3600, cursor, stop=lambda: self.over, quiet=16):
                if event == "answer":
                    row = row_of(data)
                    if row in here:
                        record.twice.append(row)
                    if not self.fed and any(need["through"] > close_of(self.hour + 1) and need["depots"] for need in data["seal"]["needs"]):
                        record.early.append(row)
                    here.add(row)
                    record.seen.setdefault(row, record.through)
                elif event == "progress":
                    record.through = max(record.through, data["through"])
                cursor = place or cursor
            time.sleep(1)

    def text_of(self, program: Program) -> str:
        text = program.source
        if self.upgraded and self.random.random() < self.options.modules:
            module, text = rules.as_module("m_" + program.name, text)
            reply = self.admin("PUT", f"/v1/modules/m_{program.name}", module)
            self.count[f"module {reply.status}"] += 1
        return text + self.late_line(program)

    def late_line(self, program: Program) -> str:
        return f".late scan {program.lateness // 1000}s\n" if program.lateness != self.options.late * HOUR else ""

    def deploy(self, program: Program) -> None:
        recent = [mark for mark in MARKS if mark <= close_of(self.hour + 12)]
        program.start = self.random.choice(recent[-1:] if self.options.retain and self.hour > BURST_HOUR else recent)
        program.text = self.text_of(program)
        where = self.random.choice(["", "", "", "&local_work=shards", "&local_work=shards", "&local_work=depots"])
        query = f"start={program.start}&priority={self.random.choice(LANES)}{where}"
        reply = self.admin("PUT", f"/v1/programs/{program.name}?{query}", program.text)
        codes = [found.get("code", "") for found in reply.json.get("diagnostics", []) if found.get("severity") == "error"]
        self.count[" ".join(["deploy", str(reply.status), *codes[:1]])] += 1
        if reply.status in (200, 201):
            program.history.append(f"hour {self.hour}: {query}, runs at {reply.json.get('local_work')}")
            self.programs.append(program)
            threading.Thread(target=self.follow, args=(program,), daemon=True).start()
        elif "expired_through" not in reply.json and codes[:1] != ["uncounted-wildcard"]:
            self.problems.append(f"{program.name} was refused with {query}: {reply}")

    def ask(self, like: Program, sought: tuple[str, int, str] | None = None) -> None:
        marks = [mark for mark in [*MARKS, END] if mark <= self.closed]
        start, through = sorted(random.sample(marks, 2)) if random.random() < 0.5 else marks[-2:]
        start = like.start if NEVER < like.start < through else start
        text = rules.narrowed(like.source + self.late_line(like), *sought) if sought else like.text
        question = Program(f"{like.name}-asked-{self.hour}", like.source, like.lateness, start, text, sought, ended=True, history=[f"{start} to {through}"])
        reply = self.fleet.ask(random.choice(self.fleet.tallies), "POST", f"/v1/ask?start={start}&through={through}", text, timeout=5 if sought else 30)
        lines = [json.loads(line) for line in reply.body.splitlines() if line] if reply.status == 200 else []
        is_done = bool(lines and lines[-1].get("done"))
        self.count[f"ask {'done' if is_done else reply.status}"] += 1
        if is_done:
            rows = [row_of(line | dict(relation=sought[0]) if sought else line) for line in lines if "row" in line]
            question.records["caller"] = Record(dict.fromkeys(rows, NEVER), through, [row for row, times in collections.Counter(rows).items() if times > 1])
            question.deployed = like if like.start == start else None
            self.programs.append(question)
        elif reply.status not in (0, 200, 429, 503) and "expired_through" not in reply.json:
            self.problems.append(f"{question.name} for {sought} was refused: {reply}")

    def call_centre(self) -> None:
        """Asks about single parcels: mostly one that is in some answer, and otherwise any."""
        while not until(lambda: self.over, 0.1, 0.1):
            like = random.choice(self.known)
            row = random.choice(list(self.reference.rows(like.source, like.lateness, END)))
            for column, value in enumerate(row[1:]):
                if len(value) == 16 and value[0].isupper():
                    self.ask(like, (row[0], column, random.choice([value, value, random.choice(self.facts).values[0]])))

    def analysts(self) -> None:
        while not until(lambda: self.fed, 0.5):
            act = self.random.choice(["add"] * 4 + ["ask", "replace", "replace", "priority", "remove"])
            program = self.random.choice([program for program in self.programs if not program.ended])
            path = f"/v1/programs/{program.name}"
            if act == "add" and self.waiting:
                self.deploy(self.waiting.pop())
            elif act == "ask":
                threading.Thread(target=self.ask, args=(program,), daemon=True).start()
            elif act == "remove" and not self.options.only:
                program.ended = True
                self.admin("DELETE", path)
            elif act in ("replace", "priority"):
                if act == "replace":
                    # An edit of comments would make no version.
                    reply = self.admin("PUT", path + "?replace=true", program.text.replace(" :- ", f" :- {self.hour} >= 0, "), 3)
                else:
                    reply = self.admin("PUT", path + "/priority", dict(priority=self.random.choice(LANES[-3:])), 3)
                self.count[f"{act} {reply.status}"] += 1
                program.history.append(f"hour {self.hour}: {act} {reply.status}")

    def operators(self) -> None:
        """A disk is lost only while every node is whole."""
        draw, fleet = random.Random(self.options.seed + 1), self.fleet
        while self.options.faults and not until(lambda: self.fed, draw.uniform(3, 9)):
            act, tally, site = draw.choice(self.options.faults.split(",")), [draw.choice(fleet.tallies)], fleet.site(draw.choice(DEPOTS))
            member = [draw.choice(site)]
            targets = dict(tallies=fleet.tallies, site=site, member=member, pause=draw.choice([tally, site]), damage=draw.choice([tally, tally, member]))
            nodes = targets.get(act, tally)
            if act in ("wipe", "member", "damage") and not until(lambda: not fleet.sick(whole=True), 20, 1):
                continue
            say(act, *nodes, "in hour", self.hour)
            self.count[act] += 1
            if act == "move":
                self.admin("PUT", f"/v1/shards/{draw.randrange(self.options.shards)}", dict(twins=draw.sample(fleet.tallies, 2)))
            elif act == "pause":
                fleet.signal(nodes, signal.SIGSTOP)
                time.sleep(draw.uniform(1, 6))
                fleet.signal(nodes, signal.SIGCONT)
            else:
                fleet.kill(*nodes)
                if act in ("wipe", "member"):
                    fleet.wipe(nodes[0])
                if act == "damage":
                    self.damage(Path(fleet.nodes[nodes[0]]["data"]), draw)
                fleet.start(*nodes)
                if not until(lambda: not fleet.dead(), 30):
                    return
                until(lambda: self.fed or not fleet.sick(), draw.choice([0, 20, 20]), 1)

    def damage(self, data: Path, draw: random.Random) -> None:
        files = [file for file in sorted([*data.rglob("*.rows"), *data.rglob("*symbols*")]) if file.is_file() and file.stat().st_size]
        for file in draw.sample(files, min(len(files), draw.choice([1, 3, 20]))):
            content = bytearray(file.read_bytes())
            at = draw.randrange(len(content))
            content[at] ^= 1 << draw.randrange(8)
            file.write_bytes(content[:at] if draw.random() < 0.2 else content)
            self.count["files damaged"] += 1

    def in_background(self, work) -> threading.Thread:
        def guarded() -> None:
            try:
                work()
            except Exception as error:
                self.problems.append(f"{work.__name__}: {error!r}")

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def deploy_many(self, count: int) -> None:
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(self.deploy, [self.waiting.pop() for _ in range(count)]))

    def live(self) -> None:
        options, product = self.options, harness.PRODUCT
        harness.PRODUCT = Path(options.upgrade_from or product).resolve()
        self.fleet = Northgate(options.late, "--tallies", options.tallies, "--shards", options.shards, "--tally-heap", options.tally_heap)
        say("fleet", self.fleet.dir)
        self.deploy_many(len(self.waiting) * options.early_percent // 100)
        self.feed(BURST_HOUR, 7)
        threads = [] if options.upgrade_from else [self.in_background(self.operators)]
        self.deploy_many(len(self.waiting) - len(self.waiting) // 8)
        say("the burst is deployed")
        if options.retain:
            self.admin("PUT", "/v1/retention", dict(facts_ms=options.retain * HOUR, answers_ms=1000 * HOUR))
        if options.upgrade_from:
            self.feed(66, 35)
            harness.tallymark("down", "--dir", self.fleet.dir)
            harness.PRODUCT, self.upgraded = product, True
            self.fleet.up()
            say("upgraded, with", self.admin("GET", "/v1/retention").json)
            threads.append(self.in_background(self.operators))
        threads.append(self.in_background(self.analysts))
        for _ in range(options.callers):
            self.in_background(self.call_centre)
        try:
            self.feed(HOURS, options.seconds)
            self.fed = True
            for thread in threads:
                thread.join(90)
            for depot in DEPOTS:
                self.at_depot(depot, "/v1/close", dict(through=END))
            self.closed = END
        except RuntimeError as error:
            self.problems.append(str(error))
        say("the facts are in")
        self.settle()

    def settle(self) -> None:
        fleet, deadline = self.fleet, time.time() + self.options.patience
        while True:
            listed = self.admin("GET", "/v1/programs", seconds=5).json.get("programs", [])
            stopped = {program["name"]: program["suspended"] for program in listed if program.get("suspended")}
            running = [program for program in self.programs if not program.ended and program.name not in stopped]
            behind = [(program.name, program.records["subscriber"].through, program.history) for program in running]
            behind = [entry for entry in behind if entry[1] < END]
            if not behind or time.time() > deadline or fleet.dead():
                break
            time.sleep(1)
        time.sleep(0 if self.options.retain else CALM_SECONDS)
        self.fed = self.over = True
        self.problems += [f"{node} has ended: {fleet.grep(node, 'HALTING', 'OutOfMemory', width=1500)}" for node in fleet.dead()]
        self.problems += [f"{node} exited by itself with {code}" for node, code in fleet.exits()]
        self.problems += [f"{name} is suspended: {why}" for name, why in stopped.items()]
        if behind:
            self.problems.append(f"{len(behind)} stand still: {behind[:5]} {fleet.sick(True)}")
        self.count["hours expired"] = max(0, (self.admin("GET", "/v1/retention", seconds=3).json.get("expired_through") or 0) - MARKS[0]) // HOUR

    def stored(self, program: Program, query: str = "") -> tuple[Record, list[dict]] | None:
        node, record, answers, after = random.choice(self.fleet.tallies), Record(), [], ""
        while True:
            reply = self.fleet.insist(node, "GET", f"/v1/programs/{program.name}/rows?limit=10000{query}{after}", timeout=30, seconds=0)
            if reply.status != 200:
                self.count[f"rows {reply.status}"] += 1
                return None
            page = reply.json
            answers += page["answers"]
            record.through = max(record.through, page.get("through", NEVER))
            if not page["more"]:
                record.seen = dict.fromkeys(map(row_of, answers), NEVER)
                return record, answers
            after = "&after=" + page["next"]

    def look_up(self, program: Program) -> None:
        """Reads all of a program's rows at one node, and those with some value at another."""
        if not (whole := self.stored(program)):
            return
        program.records["pages"], answers = whole
        if answers and answers[0]["row"]:
            answer = random.choice(answers)
            column, value = random.choice(list(answer["row"].items()))
            found = self.stored(program, f"&relation={answer['relation']}&where={quote(f'{column}={value}')}")
            expected = {row_of(other) for other in answers if other["relation"] == answer["relation"] and other["row"][column] == value}
            if found and min(found[0].through, whole[0].through) >= END:
                self.count["look-ups"] += 1
                if set(found[0].seen) != expected:
                    self.problems.append(f"{program.name} has {len(expected)} rows with {column}={value}, but a look-up gave {len(found[0].seen)}")

    def judge(self) -> None:
        for program in list(self.programs):
            if not program.ended:
                self.look_up(program)
            for who, kind, rows in faults_of(program, self.reference.rows, self.count):
                self.problems.append(f"{program.name}, {who}: {len(rows)} {kind}, as {rows[:2]}; {program.history}")
                story = f"{program.source}{program.sought} {program.lateness} {program.history}\n"
                (self.fleet.root / f"{program.name}.{who}.{kind}").write_text(story + harness.lines(rows))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("product")
    parser.add_argument("--seed", type=int, default=1, help="chooses the fleet, the faults, and when each program comes")
    draw = random.Random(parser.parse_known_args()[0].seed)
    for name, default, meaning in [
        ("programs-seed", 1, "chooses the facts and the programs"),
        ("reference", str(harness.PRODUCT), "the built checkout whose eval is trusted"),
        ("cache", str(HERE.parents[3] / "target/analysts"), "where its results are kept"),
        ("upgrade-from", "", "a built checkout that founds the fleet, and runs it for 66 hours of facts"),
        ("shapes", str(SHAPES), "folders of .shapes files"),
        ("sets", "*", "a pattern for the names of those files"),
        ("shaped", 70, "how many of their shapes are used"),
        ("invented", 90, "how many random programs are"),
        ("only", "", "the names of the only programs to run"),
        ("facts", 20_000, "how many facts"),
        ("most-answers", 3_000, "programs with more are left out"),
        ("most-deployed", 1_000, "the others are only asked, about single parcels"),
        ("callers", 2, "how many people ask so at once"),
        ("early-percent", draw.choice([0, 5, 20]), "the programs that come before any fact"),
        ("late", 0, "the hours by which the schema lets scans be late"),
        ("modules", 0.0, "the share of programs whose rules are put in a module"),
        ("tallies", 3, "tally nodes"),
        ("shards", draw.choice([1, 2, 3, 4]), "shards"),
        ("tally-heap", "1600m", "each one's heap"),
        ("retain", draw.choice([0, 30]), "the hours for which facts are kept after the burst, or 0 for ever"),
        ("faults", "tally,tally,tallies,wipe,damage,site,member,move,pause", "what may happen"),
        ("seconds", 50, "how long the facts after the burst take"),
        ("patience", 90, "the seconds that programs then have to finish"),
        ("perturb", 0, "hides this many scans from the reference, so that the run must fail"),
    ]:
        parser.add_argument("--" + name, type=type(default), default=default, help=meaning)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    say(f"shards={options.shards} retain={options.retain} early={options.early_percent}%")
    run = Run(options)
    run.live()
    run.judge()
    atexit.unregister(run.fleet.down)
    run.fleet.down()
    if not run.problems:
        shutil.rmtree(run.fleet.root)
    for problem in run.problems[:40]:
        say(problem)
    counts = ", ".join(f"{name}: {count}" for name, count in sorted(run.count.items()))
    print(f"{'FAIL' if run.problems else 'PASS'} seeds {options.seed} and {options.programs_seed}: {len(run.problems)} problems, {counts}")
    sys.exit(1 if run.problems else 0)


if __name__ == "__main__":
    main()
