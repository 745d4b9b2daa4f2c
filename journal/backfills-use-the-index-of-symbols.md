# Backfills of rare symbols use the index of symbols

## What a new program costs the depots
`PlanCensus examples/northgate '.*' 3011` plans the benchmark's programs for two billion facts.

| programs | what the depots do |
| ---: | --- |
| 2,458 | nothing, where the store has their rows. In two runs on 600 depots, no replacement made a healthy twin order an arrangement |
| 329 | a new extract, with no history |
| 221 | a new extract, and a pass for its history. All but three name a blinded parcel or container, which only a depot can test |
| 3 | an engine. Each is the first of its shape, planned before the store has its rows |

So cohorts cannot go: they carry those passes, which read history through the same `HistorySpool` as those for rows do.

## The decision
Such a pass wants a handful of facts. [The filters of segments](old-segments-get-filters-in-idle-time.md) could spare it the rest, but were not built for an hour after a pass for a whole stream, nor within 8 s of a deploy. With ten replacements a minute that is never.
Lookups had meanwhile got `SymbolIndex`, which covers the same columns, and names single entries in place of stretches of 16,384 facts. Backfills now ask that, and the filters are deleted.

- The index has a thread of its own. A pass never waits for it, and reads whatever it has not vouched for. So the first pass reads the log, while the index is built.
- Only a pass over 16,384 facts or more asks, so a short catch-up starts no index.
- A symbol in over 256 entries counts as common, and the pass reads everything. The filters did better for a common symbol that lies in one stretch.

## Measured
`bench --depots 1 --tallies 1 --rate 30 --programs none --shapes parcel_stalled,manifest,bag_mates --analysts 6 --replace 40`, with 5.2 million facts, once each, side by side on a busy machine.

| | filters | index |
| --- | ---: | ---: |
| the site's cores while programs are replaced | 0.13 | 0.04 |
| from PUT to live in ms, median and worst | 859, 1,143 | 653, 756 |
| the site's CPU-s until the first programs were live | 2 | 5 |
| the site's disk, MiB | 196 | 213 |

The floor is a few reads of entries, whatever the log's length. Half of the wait that is left is the 300 ms for which a cohort waits for further programs.
