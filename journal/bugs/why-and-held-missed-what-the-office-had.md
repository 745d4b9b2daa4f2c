# `why` and `held` missed what the office had

**Found by** two independent, model-written tests on real processes. The first fault is fixed only in part.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With the office behind, `why` said "no candidate" of a row that then came, and `held` left it out and called itself complete | A change [stays at the office until it is closed](../the-office-keeps-a-change-until-it-is-closed.md), so no twin has it | The office tells a poll its earliest open change of each reference. `why` then waits for the office, and `held` is `incomplete` | `WhyOfReferencesTest`, `HeldRowsComeTest` |
| After an office had begun anew, `why` said "no candidate" of a refuted row | A probe took the time of the purge for the expiry of facts too, and so left out the booking | Its start is bounded by each for its own reads | `WhyOfReferencesTest` |

**What is left.** Neither takes the open changes in, which is a known bug of `HeldRowsComeTest`. Probes and previews read the arrangement that all programs share, and a change that may yet be superseded must not enter that. They would need a private layer over it, filled by the office with blinded keys. That was not built.
On a wall clock the office always has its last seconds' changes, so there it counts as behind only after 15 s.

**Cost.** `held` of a reader asks the office once, which takes up to a few seconds if that is silent.
