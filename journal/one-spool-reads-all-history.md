# One spool reads a depot's history, and old rows have flows of their own

## The problem
Old entries of the log were read in three ways, each with its own jobs, cache and pacing: for cohorts' extracts, for the rows of arrangements, and for the depot's engines. An engine that was alone read them in a fourth.
They never shared a reading. Old rows came on the live flow, so the twin had to put them aside and hold seals back, and it unpacked them ahead of the live seals.
It paced the depots by a window in event time, which cost a round trip for each step. It also remembered every chunk beyond a seal, and walked them all at each seal.

## Decision
All three are a `Selector`: a guard, and something that collects what passes. A `HistoryCursor` follows the `HistorySpool` with a list of subscriptions to them, and a job reads a segment once for all the cursors that are near.

An arrangement that is far behind is left where it is by the live flow, as a program is. A `RowPass` fetches it on a flow of its own, and hands it over by an amendment.
The twin levels the depots by taking from the one that is furthest back, so the flows' windows do the pacing. It unpacks and appends on its workers.

This deleted the prefetching of rows and of guards, the convoy of flows at the depot, the twin's queue of old rows, and its window and pacing in event time.

## Choices
- **Results are found by subscription, not by slot and generation.** A job serves a reader if it has the same selector, for a range of `since` that includes the reader's. A removed extract's results can then never be taken for another's.
- **A job may end early.** Segments are sized by the one before, so a quiet night followed by a bulk load could give a job millions of facts. Extracts could be left to their readers then, but rows cannot.
- **Engines get the numbers of their facts, not the facts.** The lane decodes the entry again, but a fact that dozens of engines read is not spooled dozens of times, and no private value goes to a scratch file.
- **Subscriptions begin at no more than about 16 places.** Before, each program's first entry ended a segment and made a new index of all guards, which is quadratic in a burst.
- **One flow for the arrangements of a pass, not one for each.** 600 depots with ten arrangements would queue up to 1.5 GB at the twin. The price is a rule for when room is short: a flow stops only if no member waits for it, or two depots could wait for each other.
- **A live arrangement stays on the live flow until it lacks 16,384 facts.** Otherwise each short pause of a twin would cost a new flow and a hand-over.

## What went wrong
The old window also kept a backfill from outrunning the check for room, which runs every 10 ms. Without it two tests overfilled a small disk. While room is short, a pass now takes one message at a time, and checks after each.
That was not enough: a depot sealed only at the end of its turn, after a whole window of rows. In one test that was nine days, and the twin filled its last room before any row could go. Each piece now has a seal.

## Figures
`FeedCost DIR d001 12 missing 0`, under the quick compiler on a crowded machine, three runs of each side by side:

| | before | after |
| --- | ---: | ---: |
| ns a fact, for eight twins | 1,101 to 1,184 | 1,047 to 1,267 |
| bytes a fact | 27.6 | 27.4 |

So one pass costs what it did, although rows are now written without copying the fact three times. We had expected a gain from that.

## What is left
A pack that is late as a whole, as after a twin's restart, still evaluates its extracts on the live flow and the lane's thread.
With the 3,000 programs planned to work at the depots (`FeedCost DIR d001 12 all 0`), a fact costs 28 to 36 µs, of which the engines are 71% and the spool 11%. Only planning that work for the shards removes it.
