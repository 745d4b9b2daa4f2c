# A change stops the old version, and a short run catches up

This entry is about the running half: the catalog, the runs and the answer logs. [The manual](../docs/programs.md#what-a-change-does) has the definition, and [another entry](four-tests-of-one-row-or-fact-pick-the-catch-up.md) the compiler's half.

**The problem.** Until formats 9 the old version went on deciding its facts by its own rules and tables. So a cancelled order still raised its alert ([W49](bugs/w49-a-replaced-table-went-on-alerting.md)), and three rounds of proofs about two texts had left [lost rows](bugs/w50-a-change-lost-rows-or-gave-two-totals.md), [a leak](bugs/x22-overlaps-sent-rows-that-were-no-answers.md) and many refusals.

## Three runs

The old run gets an end, the new one a start, and a third gives the catch-up. We weighed putting the catch-up into the new version's own plan, which would have kept one run for each version.
But that run would then hold the catch-up's longer look-back for life, and an engine keeps only a row's first stamp, so the mark would depend on the order of messages. The third run ends once two nodes have saved a progress past `T`, as an old version's does.

**Its rows are stamped `T` + 1 at the answer log.** A subscriber may hold a progress through `T`, and a cursor skips all that is stamped up to its progress. The twins keep the true stamp, so that their checks of needs and ends stay as they were.

**A catch-up cannot be planned from its own text,** since it needs the earlier versions. We first let a node that had only its digest make a whole new version. The simulator showed that a salvaged catalog then suspended a sound program (seeds 34 and 73 with `-Dtallymark.replacing=100`).
Now the node plans it again from the history, and uses that if the digest agrees. Otherwise the catch-up alone is replaced, and only if that fails too does `Restart` make a version.

## What waits for the old version

| option | result |
| --- | --- |
| Nothing waits | the order of messages picks a key's total |
| Every answer of the new version waits for a progress through `T` | a streamed row waits for a silent depot, against I5 |
| All wait for up to 2 s in memory, and a later copy may rewrite `version` (formats 9) | [M15](bugs/m15-an-answer-changed-its-version.md) |
| **Totals, catch-ups, and rows whose need is every depot through `T` wait on disk** | chosen. The last kind has already waited for all that the old version needs |

They wait on disk because a depot may be silent for hours, and a lane saves no place in its outboxes while it holds answers in memory. They use the store that answers from tables alone already had, and are copied with a log.

**Keys.** A log finds a row by its bytes, so a key that is a prefix would need no index. But `o(n, depot, hour)` has none, and would scan its whole output for each new row. Writing a key with every total would double the writes of reports that are never changed.
So `FirstTotals` indexes a log when a later version first has a total to give, 1,024 answers in a turn, and goes on from there at the next change. Progress stays at `T` meanwhile.

## A suspended program

It stops at the furthest progress `P` that any node has, and the catch-up also gives all that is final between `P` and `T`. So a runaway is mended without `handover=false`, and tables no longer pile runs up on a suspended reader.
Our first version let progress leap to `T`, since the rows are stamped later. That is true to the letter, but a reader whose catch-up lacked its facts showed 100 h of progress with nothing decided after 10 h. Progress now stays at `P` until the catch-up moves it.
It also trusted the logs for `P` after every tally disk was lost. An earlier reproduction showed that a delivered alert then never came back. If every node may have lost answers, the old rules now run to `T`, as they did before.

## Expired facts

A wait for each fact's own `due` has no bound, so a new run would read all facts. Where some are gone it leaves out the rows that rest on them.
We first let it go on with a warning, which lost the waits that were open on those. Now it [takes them over](a-new-run-takes-over-the-waits-on-expired-facts.md).

We also left rows out for every reader of all history at first. A join with no bound then went on without its old facts, and with no warning, since it has no wait. Only a version whose waits outlast the facts may leave rows out. The others are suspended or refused, as before.

## A change at the program's start

It has no catch-up, and we asked whether one is owed. A row catches up if the old version could still have been waiting on it, and a version that is replaced at the start has been in force at no time, like one that is overridden before it begins.
The program then gives exactly what its new text gives from that start. A catch-up would add only rows that were final by the start, which is what its author asked to go without. So none is owed.

## A change that is asked for again

Each try after a 503 planned its runs afresh. A node now keeps them in `RecentPlans` until a change is made. That helps only if the time is the same.
`tallymark simulate --seed 50000023 --seeds 1` took 88 s of CPU before and 68 s after, in one run of each, side by side on a busy machine. We did not profile what is left.

## The same rules make no version

The text is stored in place. The test is that the checked rules are the same, and that this build would make the stored plan from the old text. The second half was an afterthought: a plan pins the rules of its time zones, and a replacement is the only way to take new ones.

## Stored overlaps

Their plans go on, and `Handover.Overlap` keeps the two times that end them. The rest of a stored division is dropped when it is read. If every node loses their answers, those are derived again by today's definition, so they may differ from the ones that were delivered.

We upgraded real fleets of eae64049a and ef2f88da while five of their six programs overlapped: a shorter window, and a new table under a wait for `due`. One was left alone, and the others were edited, given a table or resumed.
At both tally nodes each gave exactly the rows that a model-written script expects, also from a cursor of the old build. That run showed a wrong guess: an overlap need not have a divided plan, since an old run with exact stamps only had a later end. `Deployment.hasOverlaps` now looks at both.

## What a daily table costs a wait for `due`

Two depots, two tally nodes and a manual clock, on eight cores that other work kept busy. Each day has 20,000 pickups that are due in 48 h, and 99% are done. We timed from the call until the progress had passed the next close, and added up the CPU of all the fleet's processes.

| kept facts | a close alone | with a new table, three times in turn |
| --- | --- | --- |
| 278,600 (7 days) | 0.2 s, 0.2 s of CPU | 2.0, 1.3 and 1.0 s; 4.4, 2.8 and 2.0 s of CPU |
| 1,114,400 (28 days) | 0.1 s, 0.1 s of CPU | 2.0, 2.2 and 2.1 s; 3.8, 3.7 and 3.7 s of CPU |

The first tables also warmed the compiler up. Between the warm runs, a million more facts cost about 2 s of CPU and 1 s of progress. We did not measure a larger fleet.
