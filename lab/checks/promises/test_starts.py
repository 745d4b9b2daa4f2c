#!/usr/bin/env python3
"""Small made-up records, for corners of `start` and of versions that a real run seldom meets. The judge must pass the true ones and catch the forged."""
import sys
import unittest

sys.dont_write_bytecode = True

import model
from history import History, time_or
from judge import Judge, Verdict

SHAPE, END = "wait_from_a_table", 60000
LOST = "progress came without an answer that it covers"
AGAIN = "a program gave a row that was final before its start"
ASKED_AGAIN = "a question got a row that was final before its start"
NOT_AWAITED = "a version gave a past row that nobody was waiting on, or a second total"
BEYOND_ITS_END = "a version gave an answer beyond the end that it had been given"
MISMARKED = "an answer is marked `catch_up` and was not final at the change, or the reverse"


def tariff(number, wait):
    return [["R0", wait // 8]] + [[f"X{pad}", wait // 8] for pad in range(number)]


def findings(waits, start, seen, answers, gives_up_at=None, is_question=False, listed=()):
    """One parcel is last seen at `seen`. `waits` has each table's time and wait, and `answers` each answer's version, need and `catch_up`.

    `listed` overrides members of the last version in the list."""
    source, replacement = model.source(SHAPE, "out", 1), model.edit(SHAPE, "out", 2)
    changes = [(None, "deployed")] + sorted([(after, "new_table") for after, _ in waits[1:] if start < after != gives_up_at] + [(gives_up_at, "replaced")] * (gives_up_at is not None))
    ends = [after for after, _ in changes[1:]] + [None]
    versions = [{"version": number, "cause": cause, "from": after, "through": through, "made_at": number,
                 "source": replacement if time_or(gives_up_at, END) <= time_or(after, 0) else source,
                 "divided_at": {} if after is None else {"out": after}, "tables": {"tariff": 1 + sum(time <= max(start, after or 0) for time, _ in waits[1:])}}
                for number, ((after, cause), through) in enumerate(zip(changes, ends), 1)]
    versions[-1].update(listed)
    given = [{"row": {"parcel": "P", "depot": "d000", "at": seen}, "version": version, "final": True, "t": 9, **({"catch_up": True} if catch_up else {}),
              "seal": {"id": "s", "needs": [{"stream": "scan", "through": need, "depots": model.ALL}]}} for version, need, catch_up in answers]
    entries = [
        {"kind": "founded", "scenario": "fixed", "allowance": None, "retain": None, "depots": ["d000"], "spares": False, "tables": {"tariff": tariff(0, waits[0][1])}},
        {"kind": "facts", "stream": "scan", "facts": [["P", "d000", seen, "R0", "out", "kim", 1]]},
        {"kind": "close", "depot": "d000", "through": END},
        *({"kind": "table", "relation": "tariff", "rows": tariff(number, wait)} for number, (_, wait) in enumerate(waits) if number),
        {"kind": "tables", "relation": "tariff", "reply": {"versions": [{"from": after, "made_at": 0, "rows": number + 1} for number, (after, *_) in enumerate(waits)]}},
        {"kind": "ending", "through": END}]
    if is_question:
        entries += [{"kind": "ask", "node": "t0", "shape": SHAPE, "k": "out", "query": {},
                     "lines": [{"question": {"start": start, "through": END, "since": 0}}, *given, {"done": True}]}]
    else:
        entries += [
            {"kind": "deploy", "program": "p", "source": source, "query": {}, "reply": {"start": start}},
            {"kind": "replace", "program": "p", "status": 0, "source": replacement, "start": None, "gives_up": True},
            {"kind": "versions", "program": "p", "reply": {"versions": versions}},
            {"kind": "connect", "connection": 1, "program": "p", "subscriber": "s", "role": "last", "node": "t0", "cursor": None},
            *({"kind": "answer", "connection": 1, **answer} for answer in given),
            {"kind": "progress", "connection": 1, "through": END}]
    history, verdict = History([{"t": 1, "sent": 1, "status": 200, "reply": {}, **entry} for entry in entries]), Verdict()
    judge = Judge(history, verdict)
    judge.questions()
    for program in history.programs.values():
        judge.stops(program)
        judge.answers(program)
        judge.subscribers(program)
    return [finding for _, finding in verdict.findings]


class AShorterWait(unittest.TestCase):
    WAITS = [(None, 8000), (24000, 800)]

    def test_a_row_that_was_open_catches_up(self):
        self.assertEqual([], findings(self.WAITS, 0, 21000, [(2, 21800, True)]))
        self.assertEqual([LOST], findings(self.WAITS, 0, 21000, []))
        self.assertEqual([MISMARKED], findings(self.WAITS, 0, 21000, [(2, 21800, False)]))

    def test_the_old_version_does_not_give_it(self):
        self.assertIn(BEYOND_ITS_END, findings(self.WAITS, 0, 21000, [(1, 29000, False)]))

    def test_a_row_that_was_final_is_the_old_versions(self):
        self.assertEqual([], findings(self.WAITS, 0, 16000, [(1, 24000, False)]))
        self.assertEqual([NOT_AWAITED], findings(self.WAITS, 0, 16000, [(2, 16800, True)]))

    def test_a_row_that_is_final_later_is_not_marked(self):
        self.assertEqual([], findings(self.WAITS, 0, 23201, [(2, 24001, False)]))
        self.assertEqual([MISMARKED], findings(self.WAITS, 0, 23201, [(2, 24001, True)]))

    def test_a_question_catches_up_too(self):
        self.assertEqual([], findings(self.WAITS, 0, 21000, [(1, 21800, True)], is_question=True))
        self.assertEqual(["a question said done without an answer"], findings(self.WAITS, 0, 21000, [], is_question=True))

    def test_nothing_catches_up_at_a_table_before_the_start(self):
        for is_question, finding in ((False, AGAIN), (True, ASKED_AGAIN)):
            self.assertEqual([], findings(self.WAITS, 25000, 21000, [], is_question=is_question))
            self.assertEqual([finding], findings(self.WAITS, 25000, 21000, [(1, 21800, True)], is_question=is_question))


class WithNoHandover(unittest.TestCase):
    WAITS = [(None, 8000), (24000, 800)]

    def test_the_next_table_catches_up_on_its_rows(self):
        self.assertEqual([], findings(self.WAITS, 0, 21000, [(3, 21800, True)], gives_up_at=20000))
        self.assertEqual([LOST], findings(self.WAITS, 0, 21000, [], gives_up_at=20000))

    def test_what_was_open_is_given_up(self):
        self.assertEqual([], findings(self.WAITS, 0, 21000, [], gives_up_at=24000))


class ListedTimes(unittest.TestCase):
    WAITS = [(None, 8000), (24000, 800)]

    def test_a_change_is_divided_at_its_time(self):
        self.assertIn("`divided_at` is not the time of the change", findings(self.WAITS, 0, 59000, [], listed={"divided_at": {"out": 23200}}))

    def test_only_a_suspended_version_stops_sooner(self):
        self.assertIn("a version that was not suspended stopped before the change", findings(self.WAITS, 0, 59000, [], listed={"stopped_at": 20000}))


if __name__ == "__main__":
    unittest.main()
