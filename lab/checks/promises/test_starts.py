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
NOT_ITS_FACTS = "a version gave an answer from facts that are not in its stretch"


def tariff(number, wait):
    return [["R0", wait // 8]] + [[f"X{pad}", wait // 8] for pad in range(number)]


def findings(waits, start, seen, answers, gives_up_at=None, is_question=False, later=()):
    """One parcel is last seen at `seen`. `waits` has each table's time, wait and dividing clock, and `answers` each answer's version and need.

    `later` has the time, cause and clock of each version of a second text, which replaces the first at its start."""
    source, replacement = model.source(SHAPE, "out", 1), model.source(SHAPE, "out", 2)
    changes = sorted([(after, "new_table", clock) for after, _, clock in waits[1:]] + [(gives_up_at, "replaced", None)] * (gives_up_at is not None))
    changes = [(None, "deployed", None)] + (list(later) or changes)
    ends = [max(time_or(after, -END), min(time for time, *_ in changes[place:])) for place, (after, *_) in enumerate(changes[:-1], 1)] + [None]
    versions = [{"version": number, "cause": cause, "from": after, "through": through, "made_at": number,
                 "source": replacement if cause == "replaced" or (later and number > 1) else source,
                 "divided_at": {} if clock is None else {"out": clock}, "tables": {"tariff": 1 + sum(time <= (after or 0) for time, *_ in waits[1:])}}
                for number, ((after, cause, clock), through) in enumerate(zip(changes, ends), 1)]
    given = [{"row": {"parcel": "P", "depot": "d000", "at": seen}, "version": version, "final": True, "t": 9,
              "seal": {"id": "s", "needs": [{"stream": "scan", "through": need, "depots": model.ALL}]}} for version, need in answers]
    entries = [
        {"kind": "founded", "scenario": "fixed", "allowance": None, "retain": None, "depots": ["d000"], "spares": False, "tables": {"tariff": tariff(0, waits[0][1])}},
        {"kind": "facts", "stream": "scan", "facts": [["P", "d000", seen, "R0", "out", "kim", 1]]},
        {"kind": "close", "depot": "d000", "through": END},
        *({"kind": "table", "relation": "tariff", "rows": tariff(number, wait)} for number, (_, wait, _) in enumerate(waits) if number),
        {"kind": "tables", "relation": "tariff", "reply": {"versions": [{"from": after, "made_at": 0, "rows": number + 1} for number, (after, *_) in enumerate(waits)]}},
        {"kind": "ending", "through": END}]
    if is_question:
        entries += [{"kind": "ask", "node": "t0", "shape": SHAPE, "k": "out", "query": {},
                     "lines": [{"question": {"start": start, "through": END, "since": 0}}, *given, {"done": True}]}]
    else:
        entries += [
            {"kind": "deploy", "program": "p", "source": source, "query": {}, "reply": {"start": start}},
            {"kind": "replace", "program": "p", "status": 0, "source": replacement, "start": None, "gives_up": not later},
            {"kind": "versions", "program": "p", "reply": {"versions": versions}},
            {"kind": "connect", "connection": 1, "program": "p", "subscriber": "s", "role": "last", "node": "t0", "cursor": None},
            *({"kind": "answer", "connection": 1, **answer} for answer in given),
            {"kind": "progress", "connection": 1, "through": END}]
    history, verdict = History([{"t": 1, "sent": 1, "status": 200, "reply": {}, **entry} for entry in entries]), Verdict()
    judge = Judge(history, verdict)
    judge.questions()
    for program in history.programs.values():
        if later:
            judge.list_of_versions(program, program.listings[-1], ())
        judge.divisions(program)
        judge.answers(program)
        judge.subscribers(program)
    return [finding for _, finding in verdict.findings]


class ReplacedAtItsStart(unittest.TestCase):
    WAITS = [(None, 8000, None), (24000, 800, 23200)]

    def test_it_decides_its_own_candidates_after_the_next_table(self):
        self.assertEqual([], findings(self.WAITS, 20000, 21000, [(2, 29000)], gives_up_at=20000))
        self.assertEqual([LOST], findings(self.WAITS, 20000, 21000, [], gives_up_at=20000))

    def test_the_rows_of_a_table_before_it_are_given_up(self):
        waits = [(None, 8000, None), (19000, 800, 18200)]
        self.assertEqual([], findings(waits, 20000, 17000, [], gives_up_at=20000))
        self.assertEqual(["a version gave an answer beyond the end that it had been given"], findings(waits, 20000, 17000, [(1, 25000)], gives_up_at=20000))

    def test_a_later_replacement_gives_the_first_versions_rows_up(self):
        self.assertEqual([], findings(self.WAITS, 20000, 21000, [], gives_up_at=24000))


class BeginsAsIfDeployed(unittest.TestCase):
    """A text that replaces the first at its start is divided where the tables before that divide it."""
    LONGER = [(None, 800, None), (19000, 8000, None)]

    def test_it_shows_the_clock_of_the_last_table(self):
        later = [(20000, "replaced", 18200)]
        self.assertEqual([], findings(self.LONGER, 20000, 18201, [(2, 26201)], later=later))
        self.assertEqual([LOST], findings(self.LONGER, 20000, 18201, [], later=later))
        self.assertEqual([], findings(self.LONGER, 20000, 18200, [], later=later))
        self.assertNotEqual([], findings(self.LONGER, 20000, 18200, [(2, 26200)], later=later))

    def test_a_row_that_was_final_before_the_start_does_not_refute_that_clock(self):
        self.assertEqual([], findings([(None, 8000, None), (5000, 800, None)], 20000, 10000, [], later=[(20000, "replaced", 4200)]))

    def test_any_other_clock_is_caught(self):
        for clock in (18199, 18201):
            self.assertEqual(["a change is not divided at the earliest clock that is valid"],
                             findings(self.LONGER, 20000, 1000, [], later=[(20000, "replaced", clock)]))

    def test_a_table_that_is_put_later_and_begins_earlier_has_its_rules(self):
        later = [(20000, "replaced", None), (19000, "new_table", 18200)]
        self.assertEqual([], findings(self.LONGER, 20000, 18201, [(3, 26201)], later=later))
        self.assertEqual([LOST], findings(self.LONGER, 20000, 18201, [], later=later))

    def test_but_not_if_the_first_text_was_in_force_then(self):
        self.assertIn("a version for a new table has other rules, or no table begins then",
                      findings(self.LONGER, 10000, 1000, [], later=[(20000, "replaced", 19200), (19000, "new_table", 18200)]))


class StartAfterTwoTables(unittest.TestCase):
    WAITS = [(None, 8000, None), (20000, 2000, 18000), (23000, 800, 22200)]

    def assert_final_before(self, start, seen):
        for is_question, finding in ((False, AGAIN), (True, ASKED_AGAIN)):
            self.assertEqual([], findings(self.WAITS, start, seen, [], is_question=is_question))
            self.assertEqual([finding], findings(self.WAITS, start, seen, [(1, seen + 8000)], is_question=is_question))

    def test_a_row_that_the_table_in_between_gave_does_not_come(self):
        self.assert_final_before(24000, 19000)

    def test_nor_if_the_last_table_begins_after_the_start(self):
        self.assert_final_before(22000, 19000)

    def test_nor_one_that_the_table_in_between_decided_after_its_end(self):
        self.assert_final_before(24000, 21500)

    def test_a_row_that_no_table_had_given_must_come(self):
        self.assertEqual([], findings(self.WAITS, 24000, 17000, [(1, 25000)]))
        self.assertEqual([LOST], findings(self.WAITS, 24000, 17000, []))
        self.assertEqual([], findings(self.WAITS, 24000, 17000, [(1, 25000)], is_question=True))
        self.assertEqual(["a question said done without an answer"], findings(self.WAITS, 24000, 17000, [], is_question=True))

    def test_a_table_that_ended_before_the_scan_counts_for_nothing(self):
        self.assertEqual([], findings([(None, 4000, None), (5000, 8000, 1000), (23000, 800, 22200)], 24500, 20000, [(2, 28000)]))
        self.assertEqual(["an answer waited for more than it needs"],
                         findings([(None, 8000, None), (5000, 4000, 1000), (23000, 800, 22200)], 10000, 20000, [(2, 28000)]))

    def test_a_row_comes_from_the_version_of_its_fact_alone(self):
        self.assertEqual([], findings(self.WAITS, 10000, 18000, [(1, 26000)]))
        self.assertEqual([], findings(self.WAITS, 10000, 18001, [(2, 20001)]))
        self.assertEqual([NOT_ITS_FACTS], findings(self.WAITS, 10000, 18000, [(3, 26000)]))


class DividingClocks(unittest.TestCase):
    def assert_caught(self, finding, clock, seen=1000):
        self.assertIn(finding, findings([(None, 8000, None), (20000, 2000, 18000), (23000, 800, clock)], 0, seen, []))

    def test_one_that_a_derivation_refutes(self):
        self.assert_caught("a derivation with a fact after the dividing clock was final by the change", 22199, seen=22200)

    def test_one_that_other_facts_would_refute_or_that_is_needlessly_late(self):
        for clock in (22199, 22201):
            self.assert_caught("a change is not divided at the earliest clock that is valid", clock)

    def test_one_that_is_out_of_order(self):
        for clock in (17999, 23001):
            self.assert_caught("a change is divided below the previous clock, or after its own time", clock)

    def test_none_at_all(self):
        self.assert_caught("a change gave open candidates up, and nobody had asked for that", None)


if __name__ == "__main__":
    unittest.main()
