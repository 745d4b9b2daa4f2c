# Every sender is a log, and every receiver is idempotent

## The problem
Seal counts go wrong when a crash falls between sending and counting, or between counting and
saving. I4 asks that a node opens each flow by saying what it has, but does not say what "has"
is measured in. There are three kinds of link (depot to twin, twin to twin, twin to answers), and
each could have grown its own recovery.

## Options
These were reasoned about, not built, so there are no numbers.

1. **Keep unacknowledged messages in memory until both twins have saved.** A twin that is down for
   an hour makes every depot hold an hour of tuples, or be given up; a depot restart loses them
   anyway, so the log has to be read again in any case.
2. **Say what you have as a cut.** It means the same at both twins, which is attractive. But a
   monotone program never needs a close, so its cut may never move, and a depot cannot find "the
   facts above a cut" without reading all of them.
3. **Say what you have as a position in the sender's log.** Chosen.

## What was chosen
A depot's position needs no agreement: the *set* of tuples that a plan derives from a prefix of the
log is the same at either member and after any restart, whatever order the engine takes. A stateless
part is evaluated again from the log for whoever is behind. A stateful part writes what it derives
beside the log, unreplicated.

A twin has no such log, so it makes one: the outbox. Two twins' outboxes have different orders, and
so has one twin's after a restart. A position therefore names the *life* in which it was read, and
counts only up to where a later life took over (`Lives`, like Kafka's leader epochs). A life that
the sender does not know, as after an empty or old disk, counts for nothing, and the receiver is
sent everything again. That is safe because relations are sets and the engine drops what a finished
cut covers.

So there is one recovery for everything: crash, power cut, old disk, empty disk, replaced twin and
both twins lost differ only in the position that the receiver names. Nothing at a tally node is ever
waited for to be durable.

## What we nearly got wrong
- A flow's name was first going to be the receiver's random number alone. A sender that restarts and
  then meets a *duplicate* of the old opening would number different messages alike. Each side now
  draws half. The Spin variant `REUSE_FLOW` is that first idea, and fails.
- A seal that names the catalog version and "the plans not covered yet" is not enough. A depot that
  has heard of a program's *removal* before the twin has would seal it empty, and the twin would
  raise false alerts for a moment. Instead the twin lists its programs when it opens the flow, and
  each of those stays at its own position unless the depot can run it.
- Keeping only the newest waiting seal starves a receiver whose sender is always a little ahead.

## What it costs
At first outboxes were never trimmed, and a twin with an empty disk was rebuilt from the depots: time in proportion to
the history. [A twin is copied with its outboxes](a-twin-is-copied-with-its-outboxes.md) has what came of that.
