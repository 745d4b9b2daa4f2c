# A mass backfill takes few passes, and gets a share of the twin's time

Three runs of 3,011 programs at 600 depots each showed another reason why programs did not become live. The shares are from profiles of those runs. The choices below were not measured one by one.

**A crowd became the pack.** When 32 or more new programs came in one order, a depot made them its pack and replayed all their history on the live flow. Those that needed none waited with them.
The rule dated from when listing a program in a seal was dear. It is deleted, and a crowd goes to cohorts like any other program.

**Passes multiplied.** With kinds a factor of two apart, and a new cohort after 2n² seconds, a minute of deploys would start about five passes for each of nine kinds.
`CohortPlanner` now has kinds a factor of four apart. A pass waits for a burst of deploys to end, and for the pass of its kind before it. Both waits grow with the facts that are to be read, so a small fleet hardly waits.
We also considered adding newcomers to a running pass and starting it again. That reads the least, but steady deploys could keep it from ever ending.

**Stateless programs waited for stateful ones.** A pass cannot go beyond the state that a depot has derived for its members. After 150 s none of the 119 copies of `track_parcel` had any progress. The two sorts no longer share a pass.

**One turn in five was no share.** A twin handles messages between its turns. With thousands of flows it had few turns, and gave one cohort 32 messages in every fifth. A cohort that was 4 hours behind moved 0.2 hours in 150 s.
A turn that comes late now catches up for longer, and every other round goes to the shortest cohort. A pass sends a message only when it is full or has waited, for 400 ms at 600 depots.

**An arrangement's rows went ahead of everything.** They were appended as they came, up to 400,000 at once, with the live seals and the cohorts queued behind them.
`HistoryRows` now puts them aside, and they take turns with the cohorts. The seal that counts them takes effect at once for all else, and for that arrangement when they are in.
A flow of their own would also spare the live seals the wait for decompression, but needs a second reader of rows at the depots. Smaller steps would cost a round trip to 600 depots each.
