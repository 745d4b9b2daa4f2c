# Estimates come from samples of the depots' logs, and refuse only what surely cannot fit

**The problem.** A program that kept too much was accepted, ran for a day, and was then suspended. Its author could not know beforehand.

**Where the rates come from.**

| way | why not, or why |
| --- | --- |
| The counts in seals, which tally nodes have already | A history that is loaded and closed once has one count and no rate. They say nothing of how many parcels or routes there are |
| Running the draft's extracts on recent facts at the depots | The most exact, but the counts would answer guesses at private values outside the audit, and every keystroke would cost all depots work |
| Each depot samples its own log, and reports counts | Chosen. It reads at most 64 entries in 5 s, adds nothing to the path of a fact, and knows its history again after a restart. No value leaves, and private columns are not looked at |

**The model** is a query optimizer's: equally frequent values and independent tests. A table's state is its rows a day, times the span in the plan's own waits, times the bytes of a row.
All that is assumed is in `CostConstants`. The bytes of a row and a shard's rate come from earlier measurements. The depot's rate and the selectivities are guesses.

**Refusal is a separate, lower figure.** Most real programs are pinned to one route or parcel, and without values we cannot tell how rare that is. Refusing one that would fit is worse than suspending one that does not,
so every row that passes an equality or a range counts as none, traffic is not extrapolated, and the figure must exceed the room by half. The admin can overrule it.

**Against a real fleet.** One run of `bench --depots 2 --history 30 --analysts 0`, with 3.1 million facts in the window, on a machine that was heavily loaded by other work.
State is the program's `state_bytes`, in MB. The eleven backfills ran at once, while an estimate is for one alone.

| program | state, estimated | measured | backfill in s, estimated | measured |
| --- | ---: | ---: | ---: | ---: |
| `missing` | 56 | 52 | 13 | not noted |
| `missing_unless_contained` | 200 | 188 | 14 | 30 |
| `not_received` | 28 | 33 | 4 | 20 |
| `reached` | 142 | 99 | 3 | not noted |
| `worst_depot` | 57 | 37 | 13 | not noted |
| `moved_while_held` | 1.4 | 0.1 | 4 | 22 |
| `late_per_route` | 2.1 | 0.05 | 0.03 | 1 |

The large programs are within a factor of 1.6. The small ones are overstated, because far fewer than a third of all scans are late, and few customs facts are holds.

The estimate is not part of the reply to a `PUT`, because that reply must be the same when the call is repeated at another node.
