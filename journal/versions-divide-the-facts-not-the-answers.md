Replaced by [a change stops the old version](a-change-stops-the-old-version.md).

# Versions divide the facts, not the answers

**The problem.** A version owned the rows that became *final* in its time. That moment depends on the rules. When a window went from 24 h to 12 h at `T`, a parcel last seen 18 h before `T`
was final after `T` by the old rules and before `T` by the new ones. [The hand-over](bugs/w3-a-shorter-window-lost-alerts.md) gave such a row only if both versions derived the very same one.
So an alert that showed its deadline was lost: 12 of 29 parcels on a real fleet, with no fault and no warning, and `worst_depot` skipped 12 of 29 hours. The checkers compared whole rows, and could not see it.

**The decision.** A change divides each output at a clock `C` ≤ `T`. A version gives the derivations with a positive fact in its stretch of clocks, and runs until it has decided them.
[The manual](../docs/programs.md#replacing-a-program) has the rule. The same fleet now loses 0 of 29 parcels, by text and by table, and skips 0 of 29 hours.

| option | why not |
| --- | --- |
| hand over more kinds of row | Nothing says which row of one version "is" a row of another |
| divide at `T` by a derivation's latest fact | Every edit takes a whole window to have effect. When a join becomes one atom, a parcel with one fact on each side is nobody's |
| let both versions answer until the old waits are over | Every parcel of one window gets two alerts |
| divide at `C` | Chosen. Old rules answer for a while after `T`, and a join that spans `C` can get a row from each |

## How it is built

- **No new prover.** `ClockBounds` puts each question to the analysis of needs, as "which closes settle this whole output?". For `C` it asks about a copy of the rules in which each wait is replaced by the premise that it ended by `T`.
  For the old version's last stamp it asks about a copy with a fact up to `C`. Tables enter as the ranges of their columns.
- **Each version is planned alone.** `StretchGuards` writes the stretch into its rules. So versions under different schemas no longer meet in one plan, and the refusals for that are gone.
- **Most guards are needless.** In `missing` a row's stamp shows which side of `C` it is on. The old run then goes on with its plan and its state, and only its last stamp changes.
- **Versions overlap,** so progress is no longer a chain of runs. `RunCoverage` takes the least over all versions that have begun and not ended. A version whose run has ended is a gap for a node that was away.
  Without that, the new version's progress would carry such a node past the old one's last rows.

## What was wrong at first

- **An imprecise `C` is not harmless.** `C` = `T` always qualifies, so we took the analysis's precision for a matter of cost. But a `C` inside a window gives that window two counts, or none if each version's winner has its facts on the other's side.
  The first build was exact for `bucket`, and gave `C` = `T` for calendar days and for `t / 1d`. `EndedWait` and `PeriodEnds` now solve those waits. `t - t % 1d` is still divided at `T`.
- **Rows with no fact.** Dividing them by their stamps alone would have lost rows that the hand-over gave, as for a table of expected parcels whose grace shrinks. We considered letting every version give all such rows that were final before it began.
  That floods subscribers with old alerts, and reads all history. The old version instead goes on for as long as the wait has shrunk. That still lost [deadlines that a table moves, and ticks that look back](an-old-version-keeps-what-the-next-would-pass-over.md).
- **Waits that no rule bounds.** A wait for a fact's `due` left a run behind at every change, for ever, and the 64th daily table would have been refused. Asking the twins whether anything still waits is unsafe: a candidate may wait at a depot, or be between two stages.
  `EndlessRuns` instead asks an ordinary question once the stretch is closed: in which hours do these candidates' waits end? If that fails, the run just goes on.
  A program that is *deployed* with a `start` after more than 64 such tables is refused, and needs a `since`. The hand-over shared one copy of the rules between about 1,000.
- **A mended runaway.** The hand-over skipped old rules that the new ones only narrowed. Now a runaway join still owns its candidates, so its author needs `handover=false`. The reply says so.

## Stored programs

A stored plan with a hand-over goes on as it is. Turning it into two runs at the upgrade would have needed facts that may have expired. `EmbeddedVersions` marks it, so that a resume keeps the plan until its last such row is due.
The next change gives the ended versions runs of their own.

We did not measure what the overlap costs in CPU or memory.
