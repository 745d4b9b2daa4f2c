# Shards total any members

## The problem

The store's counter knew one shape: distinct parcels in a window. Any other count or sum ran in an engine, at the depots or on the shards.
A model that had read only the language's manual wrote 20 broad shapes, `practice-broad`. Of 200 such programs, 61 took an engine at every depot. They guided this work, so they are no blind test.

## What we did

| option | why not, or why |
| --- | --- |
| a faster engine | A row through an engine costs 1 to 2 µs, and the aim is 0.1 |
| an operator for each shape | The next analyst writes another |
| **one operator, whose group, member and amount are any terms of a row** | Chosen. The old counter is its case where the member is the parcel |

The terms include arithmetic, calendar functions, lookups in a static table, and [a fact's place](a-facts-identity-is-its-place-in-the-log.md). Other rules bring more programs to that form, or spare an engine most rows:

| rule | what it does |
| --- | --- |
| `MergeAlternatives` | selections that differ in one constant become one |
| `NecessaryCounts` | `n = count : {...}, n > 8` gets a threshold beside it, so only parcels with so many rows are looked at |
| `ListedPairs` | a sift tests `!route_stop(r, d)` |
| `AlignWindows` | follows a window's start through derived relations |

One of the 200 now takes an engine at the depots.

## Measured

With `SharingCosts` on a busy machine, five shapes of counts and sums went from 600–2,100 ns a fact to 54–600.

## What is left

- A median or a percentile of most facts, and an aggregate over the results of a join, still pass each row through an engine.
- A counter that computes, or reads a static table, is not shared between programs.
- A window whose start is a plain number is not aligned, and `n <= k` has no necessary threshold.
