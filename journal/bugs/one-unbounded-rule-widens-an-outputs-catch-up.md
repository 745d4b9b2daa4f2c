# One rule with no bound widens the catch-up of its whole output

Open. The extra rows are true and none is lost, but V1 says that no other row catches up.

**How it showed.** `bin/tallymark simulate --seed 1410493` fails on 2a58139b0 with "each version gives only the answers of its own time".
An edit at 14 changes `rel4(t0, 3, 1) :- pack{at: t0}` to `rel4(t0, 1, 1)`. A second rule of `rel4` shows a scan's time, and joins `rel4` itself with no bound.
Version 2 gave `rel4(t, 1, 1)` for `t` = 3, 5, 6, 8, 10, 12 and 14, marked `catch_up`.

**What the rows are.** In a replay that printed the judge's verdict on each row, all seven are in version 2's model, and none is owed or allowed. No row that this program owes is missing.
Each rests on a `pack` of its own time, and was final then. So the judge is right.

**Cause.** After an edit, rows go back to the program's start if they show only the time of a fact that the old rules join with no bound.

| who | decides it for | here |
| --- | --- | --- |
| the product: `OpenWaits.waitsForEverOnAShownFact`, in `CatchUpRules` | the whole output, if any one way to derive it has such a join | true, so every past row of `rel4` catches up |
| the judge: `Succession.mayWaitWithoutEnd` | each row, by the old ways that fit its values and read its facts | false for all seven |

**A small case,** tried with the helpers of the oracle's `CatchUpTest`. There are `"new"` scans at 10 and 20, and an edit at 100 turns the 3 into a 1:

```
o(t, 3) :- scan{at: t, status: "new"}.
o(t, 7) :- scan{parcel: p, at: t, status: "mid"}, scan{parcel: p, status: "done"}.
```

With the first rule alone, nothing catches up. With both, `o(10, 1)` and `o(20, 1)` do.

**Why it is not fixed.** The product was frozen, and a catch-up that is too narrow loses alerts. A fix would make the wait with no end a test of each row and fact, as `OldOutput.openRows` does for the bounded waits. It has not been tried.
No checker was changed, so the seed still fails.
