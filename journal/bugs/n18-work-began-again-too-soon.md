Replaced by [N49](n49-a-backfill-filled-a-thin-line-with-itself.md), as to the patience for a pass.

# N18: work began again sooner than it could finish

**Found by** the review of 08e68a77.

**How it showed.** A burst of deploys starved the running programs of a depot that was 300 ms away. Over a line with a round trip of 5 s, a new program never got its history. The hand-over from a backfill could repeat for ever.

**Cause.** Each deploy opened every flow anew, whether or not the last had brought anything. A pass was given up 5 s after it was asked for. And by the time that the live flow took over from a pass, the log had grown so much that the programs counted as far behind again.

**Fix.** A twin follows the catalog again only once each depot that it hears has sealed the last flow, and has had as long again. The patience for a pass doubles with each that is given up while the depot is heard. A depot remembers where passes have ended, and its live flow walks programs from there, however far the log has grown.

**Test.** `SlowLineTest` has all three. Two new squeezes space looks at cohorts, and the other budgets of time, as on a thousand depots.

**Cost.** A change of the catalog that follows a deploy can wait for the slowest depot: for two round trips, for 3 s if it has just fallen silent, and for 20 s at most.

## Attempts to break it

At first this was only read. A twin stops following the catalog only after an order that a change of programs or arrangements has caused, so the ends of passes cannot keep it from following.

On real processes, with delays of 150 to 400 ms, 2% loss and an unbroken run of deploys and removals in its lane, a running program followed each of six closes within a second.
