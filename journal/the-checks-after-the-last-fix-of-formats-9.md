# The checks after the last fix of formats 9

The last change to the product is 2702d6a1f. All checks are model-written, and ran side by side on 32 busy cores.

## The reproductions

Each ran once, without its control. All 165 of earlier bugs held, and 115 of the 122 of those that were open at ef2f88da.

| state | ids |
| --- | --- |
| open after an attempt, and a script breaks | W45, N40 (up to `due`), N41 (three), N44 (no join after the last depot), M15 (an answer's version) |
| the scripts hold, but a part is [open](../docs/known-issues.md) after an attempt | W32 to W34, W37, W38, D19, D20, D22, D27, X18, X20, N30, N31, N35, N38, N42, N43, M14 |
| open, with no script | D28, N46 |
| fixed, and the scripts hold | W31, W35, W36, W39 to W44, W46, D21, D23, D25, D26, X13 to X16, X19, N28, N29, N32 to N34, N36, N37, N39, N45, M10 to M13 |
| no script, so this run says nothing | W47, D24, X17, M16, M17 |

Not reached are the lesser refusals of M14, the inexact reports of M15, and the ledgers and logs of old formats under X20.

## On that product

| check | result |
| --- | --- |
| `.ci/run` in a fresh clone | 31 minutes. One test failed, whose backlog from 1970 now needs `--time-unit ms`. It passes with that |
| the promise check, seed 42 | 33 of 34 scenarios held. In `unusual`, an edit made sliding windows longer, and each start got one version's row, where the manual promises the open ones from both. We do not know whether [the fix of windows](bugs/a-clock-cut-a-window-of-a-report.md) brought that. It did not exercise F17 to F21, A16, H11, L4 to L11, P11 to P14, V6, D4, D5, M3, Q5, Q6, R5, S12 to S16, T5 to T7, C7 to C19, or any U, N or O |
| the three reproductions of two totals for a window, and `tallymark demo` in a fresh clone | held |
| 1,200 simulator seeds, from 420,000 in each range | Three failed, and are not traced: 20420012 (the catalog's programs), 20420158 (a move left no two good copies) and 60420080 (the new refusal of a lateness). The first two fail at 2e87376c too |
| the analysts' campaign, seed 42, and 43 with an upgrade from 2e87376c | passed, against that build's `eval` |
| `no-barrier`, `late-scans` and `differential`, seed 42 | passed |

**Not run on it:** two more seeds of the promise check, its forgeries, 8,800 further seeds, the scripted check, the other long checks, 100 depots, the main job with Kafka, and any timing. No independent check has tried to break the fixes since 2e87376c.

## On earlier commits

| check | result |
| --- | --- |
| all 33 scenarios of the scripted check, seed 41, at 2e87376c | passed |
| 24 scenarios of the promise check, likewise | [One bug](bugs/a-new-program-took-old-modules.md), and [two false alarms](checks-that-changed-with-formats-9.md) in seven scenarios |
| `differential`, `power-cuts` and `small-limits`, likewise | passed |
| `depot-model`, likewise | It failed in all four runs: three times over an expired retry, and then over two stored facts that the model lacked. We guess that a call was stored, and its retry refused as expired. That is not traced |
| 1,200 seeds from 410,000, at 2e87376c | [10410065](bugs/a-since-did-not-accept-a-write-off-after-a-table.md) failed. 10410188 passed its two minutes while planning. In another run, 1000070 had a good version refused |
| 10,297 random changes, with the fixes of deadlines and an early form of those of values | No chain failed. 341 changes were refused: 203 for an altered aggregate, 95 for an unclear deadline, and 43 for altering both facts and values. Ten rows fell under W45 |
