# An added output begins as a program does

**The problem.** A report could not gain an output. Its author had to deploy a second program, with its own cursors, sinks and readers.

**The decision.** A replacement may add outputs. Each gives the rows that are final after the change, and shows that time as `complete_from`.

- **It comes last, wherever the text has it.** Answers are stored by the position of their output, so the old runs' plans stay a prefix of the new one's.
- **The time is stored with each version** (`Handover.added`), and handed on. The catalog forgets old versions, so it could not be read off the history.
- **A `where` with no `relation` keeps its meaning.** Else each subscriber that filters would get 400 when it next connected.
- **Once facts have expired, it is refused if it could wait on one.** No shard has its waits, so `complete_from` would be untrue.

| what lost | why. None was built |
| --- | --- |
| Catch up over all history | It reads facts that may be gone, and progress would pause for that long. A question gives those rows |
| Widen an output | A row's identity is its values, so each open alert would come twice |
| Drop an output | Its stored answers need its columns, and its subscribers would wait for ever with no sign |

## The checks
They are model-written. The chain checker judges an added output as a program that starts at that version, in 41 everyday chains. The simulator's seeds from 8,000,000 add one under faults.
Of 72 such seeds, with 252 replacements, one failed, twice over, and both times the judge was wrong:

- It gave a first version the founding tables, though a later table had begun before the program's start.
- It did not know a [wide catch-up](four-tests-of-one-row-or-fact-pick-the-catch-up.md#what-it-costs). It now allows that change's older rows if its reply has warned of them, and still demands that they are true.
