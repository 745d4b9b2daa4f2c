"""What was heard of a program, and what is wrong with that."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from journeys import close_of

NEVER = -(2**63)
END = close_of(160)
# Programs start at these times, and their `progress` is checked at them.
MARKS = [close_of(hour) for hour in (0, 30, 40, 70)]


@dataclass
class Record:
    seen: dict[tuple, int] = field(default_factory=dict)  # each row, with the `progress` that came before it
    through: int = NEVER
    twice: list[tuple] = field(default_factory=list)
    early: list[tuple] = field(default_factory=list)


@dataclass
class Program:
    name: str
    source: str
    lateness: int = 0
    start: int = NEVER
    text: str = ""  # as it is deployed
    sought: tuple[str, int, str] | None = None  # the only output, column and value that a question asks for
    ended: bool = False
    deployed: "Program | None" = None  # one with the same rules and start as this question
    history: list[str] = field(default_factory=list)
    records: dict[str, Record] = field(default_factory=dict)


def questions_of(program: Program) -> list[tuple[str, int, int]]:
    return [(program.source, program.lateness, mark - delay) for mark in [*MARKS, END] for delay in (0, program.lateness)]


def faults_of(program: Program, final: Callable, count: Counter) -> Iterator[tuple[str, str, list[tuple]]]:
    """With a lateness, a row that would be final at T is final somewhere from T to that much later."""
    rows = {through: final(source, lateness, through) for source, lateness, through in set(questions_of(program))}
    if program.sought:
        output, column, value = program.sought
        rows = {through: {row for row in found if row[0] == output and row[1 + column] == value} for through, found in rows.items()}
    owed = {mark: rows[mark - program.lateness] - rows[program.start] for mark in [*MARKS, END]}
    for who, record in program.records.items():
        seen, passed = dict(record.seen), [mark for mark in owed if mark <= record.through]
        due = owed[max(passed)] if passed else set()
        count["answers"] += len(seen)
        count["owed"] += len(due)
        faults = dict(
            false=seen.keys() - rows[END],
            missing=due - seen.keys(),
            after_its_progress={row for mark in passed for row in owed[mark] if seen.get(row, NEVER) >= mark},
            twice=record.twice,
            before_its_close=record.early,
        )
        if (like := program.deployed) and len(like.history) == 1 and like.records["subscriber"].through >= END:
            faults["beyond_the_deployed"] = seen.keys() - like.records["subscriber"].seen.keys()
        yield from ((who, kind, sorted(wrong)) for kind, wrong in faults.items() if wrong)
