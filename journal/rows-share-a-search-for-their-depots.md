# Rows share a search for their depots

**The problem.** The missing-parcel alert, with late scans and a table `deadline(depot, day, due)` of 6 depots and 365 days, was accepted and then suspended by 2,000 facts: "finding the depots of one need took 5000000 steps".

**A wrong guess.** The message speaks of a need, but the alert's need is "every depot". The plan showed that the searches belong to the *lifetimes* of rows.
A witness is spent once `{d: deadline(d, _, due), at <= due}` have closed. Results were cached by the row's values, and no two scans have one `at`, so each scan read the rest of the calendar and made a string for each row.

| option | why not |
| --- | --- |
| A higher bound | Each scan would still read the table: 438,000 rows for 600 depots and two years |
| Plan such lifetimes over every depot | Deployed plans would stay as they are. A real need can depend on a time too, and must be exact. And `complete` cannot be widened apart from the `spent` that relies on it |
| **Key the cache by what the tables can tell apart** | chosen |

`GroupKey` takes `bucket(at, 1d)` for `at` where the group uses only that, `due - at` where it has `due = at + patience`, and for `at <= due` the place of `at` among the table's values of `due`.
A miss no longer walks the later days: it tries each depot, and stops at its first row. The bound on searches that cannot pause now grows with the largest table, and such rows wake one at a time.

**Measured** by `CalendarTest`, in one engine, with 600 depots, 730 days and 20,000 scans over ten days. These are all the engine's steps for a scan, after the table's first reading.

| deadline | steps a scan |
| --- | ---: |
| `calendar(d, w, x, _), w = bucket(t, 1d)` | 24 |
| `calendar(d, w, x, _), w <= t, t < w + 1d` | 24 |
| `calendar(d, w, _, n), w = bucket(t, 1d), x = w + n` | 19 |
| `calendar(d, w, _, n), w = bucket(t, 1d), x = t + n` | 12 |

The parts were not measured one by one.

**What is left.** An inequality with a row's time and a table's value on one side, as in `at + n <= due`, still has a key for each time.
An uploaded table has at most 4 MiB, which is about 200 days for 600 depots. A calendar for each country, joined with a table of depots, is far smaller.
