# Cliffs are measured on two sets of programs that were written blind

Whoever tunes the planner knows the benchmark's shapes, so those cannot show its cliffs. A model wrote two more sets from docs/language.md, the schema,
Northgate's eleven programs and generated facts, before it read any source. Each has 25 narrow shapes and 20 broad ones. `practice` was handed over for tuning,
and `unseen` was held back until the planner's rules had landed. One model wrote both, so they share a style.

**On the unseen set both targets are missed.** 3,000 narrow programs take 3.3 to 4.3 times the CPU of 30, against 3. The median broad one takes about 620 ns a fact, against 100.

## Narrow programs

```sh
bin/tallymark bench --seed 1 --depots 8 --rate 1112 --history 0 --shapes unseen-narrow --analysts 3000 --depots-named 600 \
  --programs none --replace 0 --patience 10 --warmup 12 --seconds 15 --up=--tally-heap=8g
```

| build | machine | cores at depots + tally nodes, for 30 | for 3,000 | ratio | p99 from close to progress, for 3,000 |
| --- | --- | --- | --- | --- | --- |
| 03a4e26c | 32 cores, otherwise quiet | 0.25 + 0.43 | 1.47 + 0.79 | 3.3 | 102 ms |
| 03a4e26c | the same | 0.26 + 0.43 | 2.13 + 0.84 | 4.3 | 629 ms |
| 03a4e26c | the same | 0.26 + 0.39 | cut off at 110 s | | |
| 1803a769 | the same, three times | no report within 130 s | | | |
| 1803a769 | 8 busy cores; 4 depots, half the rate, 30 s | 0.08 + 0.15 | 1.31 + 0.38 | 7.3 | did not keep up |

The windows are empty and the JVMs are young, and the fleet's fixed cost is most of that of 30 programs. So these ratios flatter. The last row is another fleet, and the old
benchmark's renaming of variables spoiled some programs of one shape, which were refused. Three quarters of the further CPU is still at the depots.

With full windows, in one process (`SharingCosts` at 400,000 facts a day for 48 hours, `shards`, one run on a busy machine), in ns a fact:

| build | 30 | 3,000 | ratio |
| --- | --- | --- | --- |
| 1803a769, whose meter leaves out the depots' stateful work | 2,587 | 138,194 | 53 |
| 9b0abad2 | 6,159 | 240,787 | 39 |

This was not repeated on 03a4e26c. Three shapes made 86% of the last figure: a count by ticks for the depots of a program's own table (`sites_with_targets`),
a recursion from one depot (`site_onward_trail`), and a threshold whose region is named outside the aggregate (`area_late_burst`).

## Broad programs

| build | `SharingCosts` | the median program, ns a fact |
| --- | --- | --- |
| 1803a769 | 60 programs, 600,000 facts a day, 48 hours, `shards`; busy | 348, with five shapes nearly free because that meter leaves their work out |
| 9b0abad2 | the same | 1,013 |
| 03a4e26c | 40 programs, 800,000 facts a day, 36 hours, `chosen`; quiet | 549, 619, 689 |

The machine differs, and the newest meter closes far more often, so the rows do not measure a gain. Only `relabelled`, a join with `(r1 != r2; x1 != x2)`, fell
by an order of magnitude: from 8,224 to 777. The dearest are now `forbidden_steps` (7,697: consecutive scans, and then a negated table), `all_activity` (2,717: a count over
a union of streams), `dwell_percentile` (2,021), `share_of_region` (1,642) and `wanderers` (1,639). The traffic is a thousandth of the full size, which inflates groups by depot.

## Checking the answers

The timed runs check no answers. Ninety shapes in SQL, each with its need, would have had to follow the analyzer. So [the analysts' campaign](../lab/checks/README.md#the-analysts-campaign)
compares any program on a failing fleet with `eval` of an earlier build. It has run the practice set on the new plans, but the unseen set only on 9b0abad2, with `--perturb`.

- It found ordinary programs that were refused as `too-large`, because the wording of their explanation used up the compiler's budget.
- It missed that lookups gave rows from before their `start`, since those are true. The promise check found that. The campaign now holds a question against the deployed program, and catches it too.
