# M16: the console lost drafts, and said that all was well

**Found by** an independent, model-written test of the console in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A second tab, or a second copy, destroyed a draft | one slot for the draft, and one for a displaced one | a shelf of all the user's drafts. A tab puts its own back if another tab takes it off |
| `finance, audit` in the lock shut both teams out | only Deploy split at commas | one parser for both, with quotes for a name that has a comma |
| An author who had lost a grant could not delete the program | the tag came with a 403, which ended the call | it takes that tag |
| "The last 24 hours" through a past time was empty and complete | the span counted back from now | it counts back from `through` |
| A replacement reset a paused, filtered view | the view was keyed by the version's id | it is keyed by the program's origin |
| A filter for answers that the page had dropped was empty and complete | the label ignored what was dropped | it says among how many it looked |
| A reader saw `live` while a depot was dead | the warning needed the fleet's view, which readers may not have | `waiting?silence=true` says how long each depot that is waited for has been silent |
| Operate was green with no spare left, a dead tally node, no quorum or a suspension | it counted listed spares, and looked at none of the rest | it names each |

Also mended: trial facts outlast a visit to another page, a double click no longer cancels a question, filters with `and`, commas or `8:00` are refused, small sums are not labelled 0, and version 1 shows its rules.

The silences are given only on request, since they take a look at every tally node, and `waiting` must stay quick while one is down.

**Left.** "Why?" shows the `max` of a time as a number. A reader is not warned of a depot that is heard, but lags.

**Tests.** `teams.test.ts` and `filter.test.ts`. The trial's facts, the chart's label, version 1 and the notice of a suspension have none.
