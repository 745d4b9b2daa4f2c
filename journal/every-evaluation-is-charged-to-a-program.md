# Every evaluation of a rule is charged to its program, also outside its turns

**Problem.** A model that wrote none of the code attacked real processes as an analyst and as a scanner. Several speed-ups had moved a program's work out of its turns, where its
bounds are enforced, into shared code that assumed it was cheap and could not fail. The fleets had one or two depots and two tally nodes with heaps of 512 MiB, on a busy machine.

| attack | before | after |
| --- | --- | --- |
| A computed pattern that is too large, in a recomputed recursion or in the filter of a folded count. It ran when the resting program looked at new rows | both tally nodes halted, and again after a restart | the program is suspended |
| The same pattern in a rule with a negation, and then one call of `waiting` | both tally nodes halted | that search ends, and the program goes on |
| A count of parcels by `bucket(t, 1)` over 600,000 open windows. Only its groups were weighed, at 40 bytes each | both tally nodes ran out of heap | the program is suspended |
| One parcel with 500,000 scans in one window and one in each of 20,000 others. All were walked for each window | the normal lane was 15 s late and falling further behind | at most 1 s late |
| Sixty programs with 100 to 400 rules whose comparisons no fact passes. A guard's failed tests cost nobody anything | the normal lane was 39 s late and falling further behind | at most 0.1 s late |
| A recomputed recursion that derives 20 wide answers for each scan. What it derived was taken for wide input, and earned more than it cost | 371,700 answers of 1 KB, and still running | the program is suspended |

**Options for the first.** They were reasoned about, and only the last was built.

1. *Wake a program for every new row* if it has an engine in front of its own. That costs a turn for each batch, which resting was meant to save, and the next operator could forget to do so.
2. *Catch the exception where the rows are polled.* The node would live, but the work and the memory would still belong to nobody, and the watchdog would not see the step.
3. *Run the look through the same bounds as a turn,* without ending the program's rest. A stopped program is woken at once, because sleeping through a cut counts as finishing it.

A failure in `waiting` does not suspend the program. Any analyst may ask about any program, and the search tries candidates before their time.

**Guards.** Four failed tests count as one step. That ratio is a guess, and was not measured. A stateful part has one guard for all its rules, and cannot be set aside as an extract can.
So if more than four of its alternatives have comparisons, they are all left to its engine, where they are charged.

**What held.** Seven runs of 50 to 150 random programs each agreed with `eval`, with a `start` in mid-history, changes of priority, restarts and reordered messages.
Two more, of states that delete themselves, met a halt that was found and fixed elsewhere at the same time. No private value was on the wire with local work on the shards.
Runaway recursions within a turn, hot keys in recomputed steps, and 6,000 changes of priority and resumes in 40 s ended no node.
