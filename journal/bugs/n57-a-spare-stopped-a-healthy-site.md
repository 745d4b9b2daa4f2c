# N57: three ways in which a spare stopped a healthy site

**Found by** independent, model-written tests of a site and its line, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An emptied spare of an idle site stayed `catching up` until the next commit | It fetched from the place that it had last asked for. With no chunk on its way, `SpareFeed` took that for a fetch which had crossed the chunks, and sent nothing | With nothing on its way, a fetch of what was sent counts as a loss | `SpareTest.anEmptiedSpareOfAnIdleSiteIsFilledAgain` |
| A spare was recruited, and given up when the member came back. At any later time, a member that restarted while the line was cut took no scan | The spare stays fenced for the epoch, so `Orientation` cannot rule out a change of the pair without the catalog | An owner that has led beside a fenced spare for 5 s asks for the same pair in a new epoch, as a restarted member already did | `SlowSpareTest.aSpareThatWasGivenUpDoesNotStopTheSiteWhenItIsLaterCutOff` |
| A quick, empty spare was added beside a slow member. The owner left its partner at once, and every call got 503 until the log was copied | A spare was warm if it lacked at most 2,000 entries, whatever they weighed | `CopyLag` sets each peer one goal after another: what this node has committed. A partner that still serves makes way only for a spare that has reached its last goal within 3.5 s, and has been at the present one for less | `SpareTest.aSlowMemberMakesWayForANewSpareOnlyOnceThatHasTheLog` |

Each test failed before its fix, and each fix has a mutant.

**What we did not do.** To weigh what a spare lacks, the member would have to read those entries at each look, and a limit in bytes would be too low for a hub or too high for a thin line.
Nor did we put the new test in the place of the old one everywhere. An owner that is stuck feeds no spare, so no spare would ever keep up, and that owner could not be replaced. A partner that is stuck or gone is still replaced by the count of entries.

**Cost.** One change of the catalog, and one new session of the pair, for each spare that is given up. For the first beats after a member's start, it does not yet call its spare ready. Neither was timed.

**What is left.** If the line is cut within those 5 s and a member then restarts, the site still waits for the catalog. The pause of the tally nodes has [its own entry](n57-paused-tally-nodes-kept-a-rebooted-site-down.md).
