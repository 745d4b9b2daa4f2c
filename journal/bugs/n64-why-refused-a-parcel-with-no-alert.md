# N64: `why` refused a parcel with no alert

**Found by** an independent, model-written test of a month in an operations room.

**How it showed.** For the room's alert, `why` got 422 as `too-large` unless the parcel had an alert.

**Cause.** A relation that waits cannot show its own candidates, so the probe put its rules in its place, five deep and in up to a dozen ways. That gave 114 outputs and 146 million steps, of the 90 allowed. The alert is 15 relations deep, so the probe would not even have reached the scans.

| way | verdict |
| --- | --- |
| A larger budget | The plan is then too large to store |
| The same outputs, a few to a probe, judged by the earliest of their closes | Not built. It is sound, but an atom that is not unfolded has no bound, so its candidates would wait for ever |
| Unfold to the end | Over a hundred ways, each with a dozen negations |
| **Layers:** each relation shows the candidates of its own rules, over the finished rows of those beneath | Chosen. It grows with the number of rules |

**Fix.** `Layers` takes over where the unfolding meets a limit. Whatever could still lead to the row is a candidate in the lowest relation that has not decided it, so the row is refuted only if all layers are.
A layer learns the row's symbols, and bounds on its times. If one would get no symbol, or has a tick, its candidates would be the whole fleet's, so the unfolding stays. If that is too large, the reply now asks for more columns, and no longer for shorter rules.

The tree had 16 rounds of probes, and a parcel in a trailer takes all of those. With a void beneath, its proof was cut. Now only the rounds of a recursion count toward 16, and there are 40 in all.
And once any fact had expired, every fact of a stream with a lateness was marked `incomplete`: the probe that asks whether it came late covers less than all time. It need only cover the time after that fact.

`why` also called a withheld total derived if its label has no year, since it did not look for first totals there at all. It now looks within the 120 days that the answer log goes by.

**Tests.** `WhyOfTheRoomsAlertTest`, and `WhyOfSecondTotalsTest.aLabelWithNoYear…`. With layers forced wherever they can be used, `RandomQuestionsTest` passed too: of its 158 verdicts, one changed from `no candidate` to `waiting`.

**Cost.** On a real fleet of two depots, on three busy cores, a refuted parcel took 9.5 s and a derived one 12.4 s. Most of that is planning. The alert reads references, so its probes are programs and not lookups, and each reads the depots' logs.
A row that gives its times can be `waiting` for a scan of the same days that leads to another row.
