# Finality is a state's only ruler

An old version ends by when a row is *final*. A state's new version, and a state with a start, began by a row's *date*. Whatever was dated before the boundary and final after it [belonged to nobody](bugs/w59-a-state-lost-the-changes-that-waited.md).
The time from a change's date to its stamp is its **lag**. Any lateness makes one, and so does an insertion that waits.

## The options

The first two were tried only in a small model-written model of 4,000 chains of changes, in which the old design lost a change in 2,527.

| option | result |
| --- | --- |
| Make every change wait for the state's greatest lag, and move the boundary back by that | It loses none. But it refuses the 1,000 chains whose lag has no bound, and delays 1,000 others |
| **The new version gives all that is final after the change, and the log admits what flips a tuple** | It loses a change in 10 chains, all of a tuple on which the versions disagree |
| Let the old version go on until it has given all that is dated before the change | Not built. Versions would overlap again, and a replaced table would go on opening cases |

## A change

The state's rules stay as they are, and one more inserts all that hold at `T + 2`. A catch-up adds the changes that the old version had not settled at `T`, if the new waits are shorter (`StateCatchUp`). That tests the row alone, since a test of its facts would reopen closed cases. With equal waits there is no such run.

Each row up to `T + 2` waits on disk until the progress reaches its stamp (`BackdatedChanges`). A change waits for all earlier ones of its tuple, so stamps rise with dates, and every node sees a tuple's changes in the same order.

**The model had missed one thing.** The difference is final only a lag after its change. With a table each day and a lag of 36 hours, every version is replaced before its difference is due, and a tuple that only the first rules held stays for ever. So a version also gives the earliest difference that is overdue.
Our first try wrote a second rule with that date as a constant. The deletions then never came: the log reads from the plan when a row is complete, and the plan gave the later constant for both dates. One rule with a `range` of the two dates keeps the bound a function of the date.
That in turn was refused for a state with no deletes, in 15 of 120 seeds, since a negation of an empty relation made the date count as computed from a blinded value. That negation is now left out.

## A start

Trials and questions read a plan's rows with no log to pick among them, so a start is done by rules alone (`StateBeginnings`). Each tuple has a last date that is final at the start. The plan inserts the tuples that hold then, and gives all later changes.
That date is a constant under a lateness. For a tuple that shows its own deadline it is a term, and lies before all facts if the deadline is still ahead.

At first the term also had a case for the end of a tuple's life, which never comes first. That took the operations room's `cases` from 17 to 111 million steps of planning, where a draft has 30, so it was refused. With such ends left out it takes 19.

We thought of inserting each tuple with the date of its true insertion. But no need takes a bound from "final at the start" if a wait is the least of two times, so the usual case with an end would again have been empty for its lateness.

## What it costs

- A state's changes up to its difference wait for every depot, even if they need only one.
- A plan with a start, or a change within a lag of the last, analyzes the program once more.
- A state whose lag has no bound now reads all facts at a start or a change, as any reader of `due` does. Once facts have expired, its change passes if every wait on those has ended, and is refused otherwise. It used to pass, and lose those rows.
- A longer lag is refused if it reaches changes that have expired, because a log keeps no trace of those.
