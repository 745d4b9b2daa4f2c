# A plan carries the rules of its time zones

**The problem.** Analysts count by local day, and `bucket` knows only UTC. A hand-written offset is wrong for half of the year.
Two things make a calendar harder here than in a database: every node must agree on it, and the analyzer must know when a day is over.

**Whose table of zones?** Governments change their clocks, and a fleet is upgraded node by node.

| option | why not, or why |
| --- | --- |
| Each node asks its own JDK | Two depots could put one instant in different days, and two twins could seal different counts. That is a wrong final answer, and nothing would show it |
| Nodes compare the version of their tables, and refuse to differ | An upgrade of the JDK would then stop every program with a zone until the last of 1,200 processes had it |
| The operator loads the offsets as a static relation | It is consistent, but a lookup in a table bounds no clock, so such a count could never be final |
| **The compiler copies the zone's rules into the plan** | Plans are already stored and never change under a program, so every node has the same rules for free |

The rules travel as one symbol, the call's last argument, so no stored format changed. They are the changes since 1970 and the yearly rules after them.
The price is that a change of law needs the program to be replaced.

**A zone from a table** may be any, so such a call carries the rules of all zones, deflated (`PinnedZones`). Two such calls made the room's alert's plan 457 kB, against 372 without.
Pinning only the zones that the table names would be smaller, but the compiler does not see tables, and a zone may come from a reference too.
The call is opaque to the analysis, and is wrapped in `min` and `max` with the longest period of any zone. So `u <= end_of(w, "day", z)` waits exactly, and rows are still forgotten.
The compiler's budget charges a long text by its characters at each look, which refused every such program at first. That one text is now free.

**The need.** "At most 25 hours after the start" is safe, and was the first thing that I thought of. It would make 364 days of the year an hour late.
So the analysis knows that `start_of` and `end_of` rise with their argument, and that `start_of(u) <= w` gives `u <= end_of(w)`. The need is then exact.
The linear bounds are still there, because lifetimes and the order of needs are compared on lines.

**What the laws forced.** The analyzer reasons over the integers, so its laws must hold for every 64-bit value, or a `due` of 2^63 - 1 breaks them.
`end_of` is therefore the last millisecond of its period and not the first of the next, which could overflow. Beyond 2^54 ms each millisecond is its own period.
In some zones the clocks have gone back across midnight, so that the local *date* falls as time rises. A period is therefore defined by the first instant of its first day, and not by the date that an instant shows.

**Checked.** `CalendarPeriodsTest` holds the laws around every change of the clocks from 1970 to 2040, in every zone of the JDK.
20,000 random cases of `EverydayProgramsTest` kept every promise against an oracle that uses the JDK's own zones.
