# D27: the only depot's played traffic was kept, and what is left

**Found by** a model-written review of [the fix of D27](d29-retention-inferred-what-time-it-was.md), which caused it.

**How it showed.** In a fleet of one depot, facts that were dated in the future did not expire until their day had come.

**Cause.** A depot that decides alone never counted past the time of day, so that one misdated scan and one wrong close could not delete fresh facts.

**Fix.** That guards nothing where there is no fact of the present. The only depot reads its log, and if every fact is dated over a day ahead, it reports its plain close as `played`. That counts past the time of day.

| rejected | why |
| --- | --- |
| Believe the second close that has new facts behind it | A scanner with a wrong year makes such closes too, and real facts would go |
| Believe an unbroken run of facts | Any bound on the breaks either fails sparse traffic, or lets one scan age the others by that much |
| The same for the first of several depots | One file with a wrong year would raise `expired_through` for good, and bar the others' real facts from programs |

**Cost.** Such a depot reads its log once more in each session. Any other reads nothing, or up to its first fact of the present. One more time in the catalog. Not measured.
A depot whose every fact has a wrong year looks like played traffic, as an independent, model-written test showed. `expired_through` then rises into that year, and a program that starts today gets 422.

**Tests.** `WrongTimeTest.theOnlyDepotsPlayedTrafficExpires`. The test after it guards the other side, and has a mutant.

## What cannot be fixed

Under a manual clock the calls are the fleet's only source of time. Take an operator who loads January, and closes it through 2 March because February was quiet. January must expire (R5).
Another means 2 February, and types the wrong month. The two send the same bytes at the same moments, so no rule can keep the facts of one and drop those of the other. That holds for one depot, and for any number that all get the close.
A bound such as the 180 days only chooses which of the two is failed. Asking for a confirmation would be a new call, and scripts would send it along with the mistake.

`WrongTimeTest.aWrongCloseThatEveryDepotGetsAgesNoHistory` and the test after it are the expected failures.

For the same reason, a lone depot's traffic that begins at the present and outruns the clock ages only by the time of day. It equals real traffic that a wrong scanner has followed, and there we choose to keep the facts.

If every fact and the closes too have a wrong year, the calls are those of played traffic. The facts then expire, and a program that starts today is refused. We kept the fix all the same: such a depot is closed until that year, so it takes no fact of today either way, while without the fix played traffic fills the disk with no mistake at all.
`WrongTimeTest.aWrongYearInEveryFactAndCloseOfTheOnlyDepotBarsNoProgramOfToday` is the expected failure.
