#!/usr/bin/env python3
"""Records that are written by hand, for corners of `start` that a real run seldom meets. The judge must pass the true ones and catch the forged."""
import sys
import unittest

sys.dont_write_bytecode = True

import model
from history import History
from judge import Judge, Verdict

SHAPE, END = "wait_from_a_table", 60000
LOST = "progress came without an answer that it covers"
AGAIN = "a program gave a row that was final before its start"
ASKED_AGAIN = "a question got a row that was final before its start"


def tariff(number, wait):
    return [["R0", wait // 8]] + [[f"X{pad}", 0] for pad in range(number)]


def findings(waits, start, seen, answers, gives_up_at=None, is_question=False):
    """One parcel is last seen at `seen`. `waits` has each table's time and wait, and `answers` each answer's version and need."""
    source, replacement = model.source(SHAPE, "out", 1), model.source(SHAPE, "out", 2)
    changes = sorted([(after, "new_table") for after, _ in waits[1:] if after > start] + [(gives_up_at, "replaced")] * (gives_up_at is not None))
    changes = [(start, "deployed")] + changes
    versions = [{"version": number, "cause": cause, "from": after, "through": through, "made_at": 0, "source": replacement if cause == "replaced" else source,
                 "tables": {"tariff": 1 + sum(time <= after for time, _ in waits[1:])}}
                for number, ((after, cause), through) in enumerate(zip(changes, [after for after, _ in changes[1:]] + [None]), 1)]
    given = [{"row": {"parcel": "P", "depot": "d000", "at": seen}, "version": version, "final": True, "t": 9,
              "seal": {"id": "s", "needs": [{"stream": "scan", "through": need, "depots": model.ALL}]}} for version, need in answers]
    entries = [
        {"kind": "founded", "scenario": "by hand", "allowance": None, "retain": None, "depots": ["d000"], "spares": False, "tables": {"tariff": tariff(0, waits[0][1])}},
        {"kind": "facts", "stream": "scan", "facts": [["P", "d000", seen, "R0", "out", "kim", 1]]},
        {"kind": "close", "depot": "d000", "through": END},
        *({"kind": "table", "relation": "tariff", "rows": tariff(number, wait)} for number, (_, wait) in enumerate(waits) if number),
        {"kind": "tables", "relation": "tariff", "reply": {"versions": [{"from": after, "made_at": 0, "rows": number + 1} for number, (after, _) in enumerate(waits)]}},
        {"kind": "ending", "through": END}]
    if is_question:
        entries += [{"kind": "ask", "node": "t0", "shape": SHAPE, "k": "out", "query": {},
                     "lines": [{"question": {"start": start, "through": END, "since": 0}}, *given, {"done": True}]}]
    else:
        entries += [
            {"kind": "deploy", "program": "p", "source": source, "query": {}, "reply": {"start": start}},
            {"kind": "replace", "source": replacement, "gives_up": True},
            {"kind": "versions", "program": "p", "reply": {"versions": versions}},
            {"kind": "connect", "connection": 1, "program": "p", "subscriber": "s", "role": "last", "node": "t0", "cursor": None},
            *({"kind": "answer", "connection": 1, **answer} for answer in given),
            {"kind": "progress", "connection": 1, "through": END}]
    history, verdict = History([{"t": 1, "sent": 1, "status": 200, "reply": {}, **entry} for entry in entries]), Verdict()
    judge = Judge(history, verdict)
    judge.questions()
    for program in history.programs.values():
        judge.answers(program)
        judge.subscribers(program)
    return [finding for _, finding in verdict.findings]


class ReplacedAtItsStart(unittest.TestCase):
    WAITS = [(None, 8000), (24000, 800)]

    def test_its_own_rows_are_handed_to_the_next_table(self):
        self.assertEqual([], findings(self.WAITS, 20000, 21000, [(3, 29000)], gives_up_at=20000))
        self.assertEqual([LOST], findings(self.WAITS, 20000, 21000, [], gives_up_at=20000))

    def test_the_rows_of_a_table_before_it_are_given_up(self):
        self.assertEqual([], findings([(None, 8000), (19000, 800)], 20000, 17000, [], gives_up_at=20000))

    def test_a_later_replacement_gives_the_first_versions_rows_up(self):
        self.assertEqual([], findings(self.WAITS, 20000, 21000, [], gives_up_at=24000))


class StartAfterTwoTables(unittest.TestCase):
    WAITS = [(None, 8000), (20000, 2000), (23000, 800)]

    def assert_final_before(self, start, seen):
        for is_question, finding in ((False, AGAIN), (True, ASKED_AGAIN)):
            self.assertEqual([], findings(self.WAITS, start, seen, [], is_question=is_question))
            version = 1 + (start < 23000 < seen + 8000)
            self.assertEqual([finding], findings(self.WAITS, start, seen, [(version, seen + 8000)], is_question=is_question))

    def test_a_row_that_the_table_in_between_gave_does_not_come(self):
        self.assert_final_before(24000, 19000)

    def test_nor_if_the_last_table_begins_after_the_start(self):
        self.assert_final_before(22000, 19000)

    def test_nor_one_that_the_table_in_between_handed_over_before_the_start(self):
        self.assert_final_before(24000, 21500)

    def test_a_row_that_no_table_had_given_must_come(self):
        self.assertEqual([], findings(self.WAITS, 24000, 17000, [(1, 25000)]))
        self.assertEqual([LOST], findings(self.WAITS, 24000, 17000, []))
        self.assertEqual([], findings(self.WAITS, 24000, 17000, [(1, 25000)], is_question=True))
        self.assertEqual(["a question said done without an answer"], findings(self.WAITS, 24000, 17000, [], is_question=True))

    def test_a_table_that_ended_before_the_scan_counts_for_nothing(self):
        waits = [(None, 4000), (5000, 8000), (23000, 800)]
        self.assertEqual([], findings(waits, 24500, 20000, [(1, 28000)]))
        self.assertEqual(["an answer waited for more than it needs"], findings([(None, 8000), (5000, 4000), (23000, 800)], 10000, 20000, [(2, 28000)]))

    def test_a_row_is_handed_to_the_version_of_its_time_alone(self):
        self.assertEqual([], findings(self.WAITS, 10000, 17000, [(3, 25000)]))
        self.assertEqual(["an answer comes from a version that began after the answer's time"], findings(self.WAITS, 10000, 17000, [(2, 25000)]))


if __name__ == "__main__":
    unittest.main()
