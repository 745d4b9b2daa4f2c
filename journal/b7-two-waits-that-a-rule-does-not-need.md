# B7: waits that a rule does not need

They delayed answers and never changed them. Two are fixed, one cannot be fixed by closes alone, and the fix of one would lose answers. `NeedlessWaitsTest` has all four.

## A table that does not list every depot

**How it showed.** `!{ hub(d, _), scan{depot: d, ...} }` waited for the whole fleet, so a silent depot that `hub` does not list held its answers back.

**Cause.** `Owner` took an atom with no constant and no outer variable to select nothing, as if every table listed every depot.

**Fix.** Such an atom gives a group. If that has no depot at all, every depot is still awaited.
Our first fix waited for nobody then. That gave the rows earlier stamps than a stored plan does, so a run that was resumed after the upgrade lost those whose windows were open. The test has that case.

**Cost.** If the table does list the whole fleet, each seal names all those depots, and the rule's candidates are sifted when they come and not when they are due. While the table is empty, the rule waits for the whole fleet, as before.
No plan of the examples or of the benchmark's shapes changes. A program that is deployed already keeps its longer wait until it is planned again.

## A tick for a group with no depots

**How it showed.** The row needs no close, but it came only once some depot had closed the group's stream that far. Under a wall clock all streams close together, and nothing shows.

**Cause.** `TickLimit` made no tick beyond the furthest close that the rule could wait for.

**Fix.** A plan that waits for a group, or for a computed name, goes on beyond that limit in steps, while its state is under 16 MiB. A later stage is told how far the ticks have come, or it would count on rows that are not made yet.

**Cost.** Under a manual clock, such a program may keep up to 16 MiB more while another stream is closed ahead of its own. If the rows that do wait fill that room, those of the empty group wait as before.

## `d != "d001"` waits for d001

"Every other depot" includes those that are still to join, and any one depot may let a newcomer join just above its own closes (I7).
Let all the others have closed a window while d001 is silent. Nothing in their logs tells this history from one in which d001 has admitted a newcomer whose fact refutes the answer. The test plays that second history.
So an answer from their closes alone would break B4.

It would not help to put the news in two logs. A rule can exclude any set of depots, so the news would have to be in every log. One silent depot would then stop each join, and with it the newcomer's streamed answers, which breaks B7 too.

What is left is to wait for the catalog in place of d001: a twin would have it record that nobody may join below a time. That is a write to the catalog for each close, and a new kind of need in all that nodes store, send and show.
We did not build it, and the test stays marked `@KnownBug`. A table of the other depots avoids the wait.

## `hop` waits up to one step too long

With `on(p, w) :- scan{parcel: p, at: t}, w = hop(t, 1h, 10m)`, a count of `on(_, w)` comes ten minutes after its window has ended. The analysis takes the last value of `range(0, 1h, 10m)` to be just under an hour.

We ended that range at its last value, and the test passed. But rows then have earlier stamps than in a plan that is stored already. We resumed such a plan from a progress between the two stamps, and a count was lost: the old plan had not given it, and the new one took it for given.
A replacement would lose it in the same way. A safe fix must tell which rules of inference each stored run was planned by, and hand rows over between them. A delay is the lesser fault, so we took the change back, and the test is marked `@KnownBug`.
