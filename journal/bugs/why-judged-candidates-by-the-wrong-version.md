# `why` judged candidates by the wrong version

**Found by** an independent, model-written test of changes to programs.

**How it showed.** A depot moved from the north to the east. Of an earlier alert that a scan had refuted, `why` then said `no candidate` for the north, and `refuted` for the east.
The new tests showed two more: `waiting` for a candidate that the old version had handed over, and `no candidate` for a part of a row that was waiting.

**Cause.** A probe runs one version's rules over all of history. Its answers were held to that version's share, and its candidates were not. A version that had ended was asked only for answers. And a probe that derived a row of another version's time looked no further.

**Fix.** `Share` keeps a candidate only if its facts, and the time at which it would be final, are that version's. Ended versions are asked until one has refuted a candidate. `FactTimes` leaves out those that the row's own times rule out. The guesses of a call count once, however many versions it asks.

**What failed.** At first each probe located the facts of its candidates. That doubled its size, and the complete alert's no longer fitted a lookup. Most keys show those times already, so only a doubt now causes a second probe.

**Where it is inexact.** While two versions overlap, both keep a candidate that rests on a tick, a threshold or a bridge. It may then be `waiting` or `refuted` by a version that would not have given it.

**Test.** `WhyOfEndedVersionsTest`, with two mutants.

**Cost.** `no candidate`, for a row that is given with no time, takes a probe for each version whose facts are kept.
