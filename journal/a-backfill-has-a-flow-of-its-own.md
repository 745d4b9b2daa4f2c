# A backfill has a flow of its own

**Problem.** A backfill shared the live flow, so a live seal waited behind its data. It was therefore [held to a rate](a-backfill-is-held-to-a-rate.md) of about a million tuples a second for each twin.
Two billion facts in ten minutes on four shards need 1.7 million, and each program was sent its own copy. Nearly every new program now backfills a day or two.

## Options
1. **Keep one flow, and adapt the rate** to the twin's idle time. It needs a control loop over 600 depots, and each overshoot delays live seals. Not built.
2. **Backfill in the background lane,** and move the state over. Moving state between twins is a new kind of recovery. Not built.
3. **A second flow.** Chosen. Its window is its credit, and the twin takes from it when live programs have nothing to do. There is no rate to tune.
   It only adds claims: a program is wherever the further of its two flows has taken it (`DepotLag`), and the handover is an ordinary reopening of the live flow.

## Who shares a pass
One cursor for all would go back to each newcomer's start, and never finish. A fixed number of passes can be filled by programs that never catch up. So a cohort is closed when it starts,
and with n running the next waits 2n² seconds. Nothing starves, and sharing grows with the load.

Our first version had only short and long cohorts. In a run of 60 depots, programs that needed 12 hours were seen waiting with those that needed 50. Cohorts now differ by at most a factor of two.
We did not measure that change, and the arrangements' own backfills may have been the larger cause.

## What it replaced
`Triage`, `Pacer`, `Backfills`, `Lobby`, `Lanes`, `Ration`, `Leisure`, `Usher` and the answers' `Sleepers` are gone: 711 lines. What is left is credit (`DepotIntake`), one budget for each
program (`ProgramBudgets`), turns by author (`RunQueue`) and cohorts. There are fewer rules, but not less code: with the cohorts, the new classes have about 1,900 lines.

We had meant to drop the credit flag too, since unacknowledged messages fill the window anyway. `OverloadTest` insisted on it, rightly: without it 600 depots each park a full window at the twin.

The rows of a new arrangement still come on the live flow, in bounded steps.
