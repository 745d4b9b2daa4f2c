# The figures of the single-threaded twin, with its rows on the heap

These were the published figures up to 9f318e72. [docs/performance.md](../docs/performance.md) has the current ones.


These figures are from [the real-time benchmark](../docs/performance.md#running-the-benchmark): a loaded history, full windows, and depots that close by their own clocks.

**The main job runs at the full size. The analysts' 3,000 programs have not been shown to.**
On the newest build that was tried at 600 depots, b2ee5945, 2,861 of 3,011 became live in 261 s and kept up, but with only three hours of history, and with no answer checked.
An earlier build with eight shards and the full history made none live but `missing`. [The journal](the-bookkeeping-of-a-burst-starved-the-fleet.md) has those runs.
The table below is from older builds, and **no figure at the full size is with blinding on**.
The builds on this page also delivered an answer before it was synced. That sync and the other fixes since 08e68a77 [added 7 to 8 ms to the median wait on one machine](bugs/what-the-fixes-cost.md), and have not been measured at the full size.

## At the full size

That is 600 depots on separate machines with 2.1 billion facts stored, 1.0 billion of them in the window of 24 hours, and a tenth at the hub. Each figure is from one run, with durability and TLS on.

| | target | measured | commit |
| --- | --- | --- | --- |
| the wait for `missing` alone, over 120 s | p99 of 100 ms, and then of 50 | p50 55 ms, p99 80, worst 205: the first is met, the second **missed** | 12925354 |
| acks in that run | p99 of 25 ms | 20.5 ms | 12925354 |
| its backfill over all 50 hours | 10 minutes | 400 s; it was 601 s at d6c9fcb9 | 12925354 |
| `missing` from an arrangement | 2 minutes | 0.6 s | 86268f11 |
| its twin returns after being killed | 2 minutes | the node served after 14 s, and was a full copy after 104 s | 12925354 |
| the same from an empty disk | 10 minutes | the node served after 152 s, but **was no full copy when we stopped, after 220 s** | 12925354 |
| Northgate's 11 programs and 3,000 others | all run | **missed:** 1,803 were live after 10 minutes. The rest were still backfilling after 30, when the tally nodes ran out of room: 285 were suspended, and the normal lane stood still | 12925354 |
| close to progress for `missing`, during that backfill | p99 of 100 ms | **missed:** p50 92 ms, p99 153 | 12925354 |
| the same for the programs that were live | p99 of 1 s | **missed:** p50 0.4 s, p99 2.1 s | 12925354 |
| the hub's owner in that run | 4 GiB | 1.6 to 2.0 GiB resident, in three readings | 12925354 |
| 58,710 facts/s and a tally node killed, with `missing` and 3,000 programs **that keep no state** | `missing` 250 ms; others 1 s | `missing` p99 220 ms, worst 338; the others' progress at worst 390 ms | 86268f11 |
| backfill of the other Northgate programs over 26 hours | 30 minutes | not measured | |

- The run of `missing` alone had 22,778 answers checked, and all were right. **We ended the run of 3,011 programs early, so its answers were not checked.**
  Its two rows on progress come from a separate subscriber to every tenth program, over only 30 closes, with clocks that were not corrected.
- The traffic had stopped when the two twins returned. The empty node could not copy its peer's normal lane, which had no programs left but gigabytes of deleted rows. That was mended in f72302af.
- [The journal](five-runs-at-the-full-size.md) has the profiles behind the misses. At 1cf4bc51, only `missing` had become live in 13 minutes, with a p99 of 3.2 s.

**Where the wait of `missing` goes.** These are medians over 120 closes, in ms after the close was due. An alert waits for the slowest node at each step.

| step | the median node | the slowest node |
| --- | ---: | ---: |
| the owner begins | 2 | 10 |
| the owner has synced | 6 | 22 |
| the replica has too | 12 | 29 |
| the seal has left | 16 | 33 |
| every depot's seal is in effect at a twin | 35 | 38 |
| the twin has decided | 40 | 46 |
| the subscriber has the answer | | 55 |

The floor of two syncs and four hops is about 8 ms on these machines, by their least round trip of 3 ms and syncs of under a millisecond. Half of the wait is the slowest of 600 commits, with 57 processes on each machine.
The trace also showed some seals a second late. [That was a fault of the trace](a-short-pause-has-a-short-grace.md#the-seals-that-were-a-second-late).

### Conditions and commands

- Eight tally nodes had 8 cores and 32 GiB each, with four shards. The hub had two machines, and the other 1,198 depot processes had 21 of 8 cores (17 at 86268f11).
  Quotas were the defaults, but heaps were not: 26 GB at tally nodes, and 3 GB at the hub. Each machine had only 32 GiB of disk.
- The machines were virtual, with a tunnelled network, and their processors differ. Waits in the benchmark's report are corrected for their clocks, to within 7 ms.
- Measured from outside, the median machine was at 11% of its CPU with `missing` alone, and the fullest tally node at 70% of its memory. Once the run of 3,011 had run out of room, those figures were 81% and 100%.
- No node was on a disk that loses unsynced writes, so none of this is a true power cut.

```sh
B="bin/tallymark bench --cluster fleet/cluster.json --seed 2705 --depots 600 --from ..."   # see benchmarks.md
$B --analysts 0 --programs missing --backfill 50 --seconds 120
$B --patience 1500 --seconds 1800
$B --programs missing --peak 5 --attach 2 --seconds 150 \
  --shapes track_parcel,watch_list,late_at_depot,customs_at_depot,trailers_at_depot,late_on_route,off_route,at_risk,signed_by
```

## On one machine

The runs below were made on a virtual machine of 32 cores, without TLS, with up to five at once on separate cores and one shared disk.
Each is a single run unless it says otherwise, and a p99 over a minute of closes is in effect the worst close. No run that printed its report had a wrong answer in its sample.
The figures of the design before lanes are in this page's history, at 93bcd7a8.

| | target | measured | | commit |
| --- | --- | --- | --- | --- |
| the hub silent for an hour: catch-up | 10 times real time | 1.3 s for the hour | met | 6f90ea06 |
| answers that do not need it, p99 | unchanged | 71 ms; 788 with no outage, in a run that had one stall | met | 6f90ea06 |
| a tally node's heap before, at the peak and after | bounded | 2,917, 3,075 and 2,459 MiB | met | 6f90ea06 |
| a program that needs no history is live, p99 of 120 | 1 s | 235 ms | met | 6f90ea06 |
| 3,000 narrow programs against 30, on 24 depots: CPU | 5 times | 2.1 times; 3.3 times at the tally nodes | met | 21e38c6e |
| their depots' seals a second | no more | 50 against 49 | met | 21e38c6e |
| four shards against one, all eleven programs | 3 times the facts | one keeps up at 80,000 a second; four do not at 240,000 | **missed** | 21e38c6e |
| one process paused 2 s a minute: past the floor, p99, at 1, 2, 4 and 8 steps | 100 ms | 64, 67, 71 and 81 ms; p50 55 to 73 | met | 51caffd5 |
| all processes paused: the same | 100 ms | 67, 70, 76 and 82 ms; p50 55 to 70. An earlier run, beside another, had 330 to 344 | met in one run of two | 51caffd5 |
| 76 days with retention: disk, and the depots' memory | level | level from about day 10; the tally nodes' disk is noisy | met | 21e38c6e |
| the same: live heap of both tally nodes | level | 195 MiB on day 10, 201 on day 34, 280 on day 76 | **missed** | 21e38c6e |

- **One depot at 100,000 facts/s** with all eleven programs had a p99 of 160 ms for its slowest program and 55 for `missing`, in one run on a quiet machine at 51caffd5.
  [The command](one-pass-serves-all-twins.md#one-depot-at-100000-facts-a-second) speeds event time up, so the window held only 2.4 million facts.
- **One depot was filled with 271 million facts**, or 4.8 GiB on each member, at 589,000 a second with `--busy-depots` and no program. After `kill -9` of both members it served again in 1.4 to 1.8 s.
  Refilling an emptied replica took 1,151 s, of which the machine stood still for 817, so about five and a half minutes. The depot acknowledges nothing meanwhile. The machine was very busy.
- **The outage** ran at 20 times the clock and 20 times the rate, so its window had a real fleet's 39 million facts, and the hour took 180 s.
  The hub's processes ran, but it took and closed nothing.
- **The narrow programs** had no history, and their progress had a p99 of 139 ms. An earlier run, at 6f90ea06, gave 3.0 times the CPU, and 5.4 at the tally nodes.
  Deploying does cost seals: at 120 programs a minute there were 258 a second.
- **Shards** ran on two tally nodes, with small windows. `missing` kept up with one shard at 160,000 facts/s and with four at 240,000. In both runs `reached` and `not_received`,
  which have the most answers, fell 8 s or more behind. Every node stores every answer; we did not profile whether that or the subscriber was the limit.
- **Pauses** cost a [grace of 40 ms](a-short-pause-has-a-short-grace.md), in which a depot takes its backlog before it closes. The floor leaves that out.
  At 49809668 the figures were 214 to 230 ms and 1.8 s, with four times the facts. The first two runs shared a machine, on 16 cores each, and both had acknowledgements over 600 ms past their floor, so its disk may have stalled.
  Answers that needed no paused depot had a p99 of 440 to 454 ms with one process paused, and 24 to 41 with all. The steps' answers were timed but not checked.
  `--pauses all` was then run again, with that machine to itself.
- **Retention** ran on a busy machine, and each reading follows a collection. The eleven programs' tally heap grows by about 0.7 MiB a day on each node, where 93bcd7a8, with 30 analysts too, gained 11.
  Five programs with bounded windows gained about 0.3 on each node, which later heap dumps traced to [two caches of answers](rows-are-compressed-once-and-room-is-reserved.md#the-heap-that-grew-under-retention) and not to a leak. We have not repeated this run since bounding one of them by the retention.

```sh
B="bin/tallymark bench --seed 7"
$B --depots 24 --speed 20 --rate 8890 --history 25 --programs missing --analysts 60 --replace 0 --seconds 215 --outage d000@10+180 \
  --shapes depot_volume,route_volume,quiet_depot,late_at_depot,late_on_route,missing_in_region
$B --depots 24 --history 25 --programs missing --analysts 120 --replace 120 --shapes ...   # the nine without state, as above
$B --depots 24 --history 0 --rate 3900 --programs none --replace 0 --analysts 3000 --shapes ...   # all narrow shapes
$B --depots 12 --speed 3600 --rate 240000 --shards 4 --analysts 0 --warmup 35 --seconds 20 --up=--busy-depots
$B --depots 48 --rate 222 --history 25 --shards 2 --attach 2 --analysts 0 --programs missing,steps1,steps2,steps4,steps8 --warmup 20 --seconds 125 --pauses all
bin/tallymark bench --seed 119032 --speed 7200 --rate 11112 --analysts 0 --seconds 900 --watch 12 --up=--retain=3d
```

## Against Flink

`bin/versus-flink --only steady,peak,crowd,crowd_peak --rounds 1 --seed 7` has 64 depots and **104 million facts in the window** on both sides.
The peak plays the same window at 47 times the clock. Both sides sync every write and parse the scanners' JSON, and their clients are metered.
Our evaluating CPU is both twins', plus what the depots use beyond a run with no program. [The journal](against-flink.md) has the set-up.
Each cell is Tallymark, **then** Flink with Kafka, from one run on 8 cores. Tallymark is at 21e38c6e for `missing`, and at 12925354, on 16 cores, for the 100 programs.

| | `missing`, 1,200 facts/s | `missing`, 56,000 | 100 more programs, 1,200 | 100 more, 56,000 |
| --- | --- | --- | --- | --- |
| wait for `missing`, p50 ms | 48; 34 | 70; 59 | 21; 28 | 34; 46 |
| p99 ms | 145; 59 | 214; 672 | 27; 40 | 54; 88 |
| evaluating cores | 0.19; 0.18 | 0.71; 0.45 | 0.23\*; 0.21 | 0.53\*; 0.71 |
| Flink's, if it took a checkpoint each minute | 0.55 | 0.79 | 0.68 | 1.17 |
| all cores, with ingest and clients | 1.07; 0.56 | 2.80; 1.37 | 0.88; 0.55 | 2.12; 1.47 |
| evaluating tier's live heap, MiB | 2,800; 2,823 | 2,920; 2,830 | 7,631; 4,431 | 8,164; 4,466 |
| its disk, MiB | 1,829; 569 | 2,068; 566 | 4,464; 797 | 4,949; 799 |
| ingest tier's memory (PSS), MiB | 9,089; 2,030 | 10,334; 2,044 | 9,922; 1,687 | 11,677; 1,828 |
| its disk, MiB | 4,594; 4,580 | 5,715; 4,913 | 4,656; 4,588 | 5,858; 4,913 |

\* The tally nodes alone. That commit had no run without programs to subtract.

**The targets are missed.** We should take half of Flink's evaluating CPU and less memory and disk, and be ahead on the wait and on total CPU at the peak.

- **We lose on total CPU and on disk, and with 100 programs on memory.** Our 128 depot processes take about three times the CPU of two brokers, and over four times their memory.
- **The wait is undecided.** We lost with `missing` alone, while other fleets were loading on the same disk. We won with 100 programs, but on twice the cores and with no such neighbour.
  Flink's p99 of 672 ms is no win for us: other runs were loading beside it, and with 100 more programs it had 88.
- **Our two twins together have about the heap of Flink's one copy** for `missing`.
- **Flink took no checkpoint in the measured minute,** while our twins kept saving. One took it 20 to 29 CPU-s, from which the fourth row is calculated.
  Only against that row is our evaluating CPU under half, and for `missing` only at the ordinary rate.
- A first run of the 100 programs at the peak, at 21e38c6e, was stopped during its check, which deleted the records under it. It printed no report, but its last line is that of a failed check. The run here was right.
- Faults were not measured again. With small windows, at d185982, killing an evaluating process delayed an alert by 213 ms here and 706 ms on Flink.

## Against 8e78b66

The two builds ran alternately, three times each, on a virtual machine of 32 cores that ran nothing else, without TLS. Each cell is the median and the range.
The old build had `PUT /v1/clock` added (9b8f37ce), and the new build's benchmark drove both. Every run finished, and every checked answer was right.

**Full windows.** Three depots with 10.1 million facts stored and 4.9 million in the window, the eleven programs and 15 analysts, in real time.
At six depots, two of three earlier runs of 8e78b66 had not finished in 500 s.

| | 8e78b66 | ff46d5d2 |
| --- | ---: | ---: |
| backfill of `missing`, s | 36.9 (35.7–41.1) | 2.7 (2.7–2.9) |
| the longest backfill of any program, s | 78 (75–86) | 12.9 (11.9–13.9) |
| backfill of `reached`, s | 0.2 (0.2–0.3) | **11.4** (10.4–12.3) |
| of `moved_while_held`, s | 0.3 (0.3–0.4) | **11.2** (9.6–11.7) |
| of `page_once`, s | 1.1 (1.1–1.2) | **6.9** (6.2–7.2) |
| a program that is added later is live, p50 s | 0.30 (0.30–0.32) | **0.65** (0.62–0.66) |
| the slowest of those six or seven, s | 6.5 (5.0–7.6) | 1.4 (1.4–1.4) |
| the longest wait for an answer of `missing`, ms | 22 (11–26) | 11 (7–11) |
| `missing`, close to progress, p50 ms | 13.6 (13.2–17.2) | 6.8 (6.0–6.8) |
| p99 ms | 38 (31–40) | 17 (13–18) |
| narrow analysts, close to progress, p50 ms | 14.6 (13.1–16.7) | 9.5 (9.4–9.5) |
| p99 ms | 39 (32–40) | 29 (19–40) |
| ack p50 ms | 5.6 (4.7–6.4) | 3.3 (2.9–3.3) |
| p99 ms | 24 (18–34) | 11 (8–14) |
| cores at depots | 0.99 (0.95–1.17) | 0.10 (0.10–0.11) |
| cores at tally nodes | 1.27 (1.12–1.33) | 0.36 (0.28–0.37) |
| depots' memory (PSS), MiB | 591 (586–601) | **846** (692–894) |
| tally nodes' memory (PSS), MiB | 2,917 (2,903–2,952) | 2,585 (2,429–2,653) |
| tally nodes' live heap, MiB | 1,094 (1,064–1,120) | 637 (621–638) |
| depots' disk, MiB | 421 (417–535) | 422 (421–422) |
| tally nodes' disk, MiB | 384 (359–721) | **435** (426–451) |

**Worse:** the depots' memory, the median time until a later program is live, and the backfill of six of the eleven programs. The three that are not in the table take under 3 s, and took about 1.2.
The old build has no `start`, so it reads less history for some programs. The tally nodes' disk and the median wait for `reached` (11.7 ms against 8.8) are higher too, but within the old build's range.

The CPU includes the backfills of the ten programs that are replaced each minute. The old build began to measure about a minute later in the traffic, so the two timed different answers:
22 of `missing` against 2. Close to progress is the better comparison, and its p99 for `missing` is the worst of 40 closes.

```sh
B="bin/tallymark bench --seed 13 --depots 3"
$B --write-statics static
$BUILD/bin/tallymark up --dir fleet --depots 3 --tallies 2 --shards 1 --allowance 3650d --schema $BUILD/examples/northgate/schema.dl --static static
$B --cluster fleet/cluster.json --from "$(date -u -d '50 hours ago' +%FT%TZ)" --patience 300 --warmup 15 --seconds 40
```

**The depots' cost,** with `missing` running and a sped-up clock. The two commands ran at once, on 24 cores and on 8. CPU is that of both members, and is read to a hundredth of a core.

| `bin/depot-cost $BUILD ...` | 8e78b66 | 49809668 | target |
| --- | ---: | ---: | --- |
| `6 50000 24`: CPU-s for a million facts | 20.3 (19.8–22.3) | 6.3 (6.3–6.3) | 5, and a quarter: **missed** |
| its wait for `missing`, p50 ms | 64 (64–75) | 59 (54–61) | |
| p99 ms | 193 (164–224) | **259** (248–298) | |
| its ack p99, ms | 54 (53–80) | 22 (21–22) | |
| its largest depot process (PSS), MiB | 110 (109–111) | **145** (143–149) | |
| `10 1111 30`: ms a second for a pair | 16 (16–17) | 16 (15–16) | 8: **missed** |
| its wait for `missing`, p50 ms | 38 (33–39) | **44** (44–45) | |
| p99 ms | 67 (60–77) | 69 (68–92) | |
| its slowest ack, ms | 18 (15–18) | **32** (26–35) | |
| its median depot process (PSS), MiB | 58 (57–59) | **65** (64–65) | |

The figures in bold got worse. The p99 at 50,000 facts a second is in effect the worst of 24 closes, which [an earlier profile](only-the-critical-seal-is-sent-at-a-close.md#why-the-p99-at-50000-facts-a-second-had-got-worse) put down to cold code at the twin.

## A full window
`SharingCosts` measures the CPU time of one twin's thread, from decoding messages to deriving answers. It leaves out the depots, the network,
the disk and the collector's threads. The figures are for a70fe1ef: the median and range of three runs, on a machine with 32 cores that ran nothing but these
commands, up to 16 at a time. A program's **own cost** excludes the **shared cost** of keeping the arrangements, which was 290 to 560 ns a fact in the large runs.

    bin/tallymark --version
    costs() { java -XX:+UseG1GC -XX:ParallelGCThreads=4 -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages -Xmx6g \
      -cp 'tools/cli/target/lib/*:tools/cli/target/*' dev.tallymark.bench.eval.SharingCosts examples/northgate "$@"; }

| with about 100 million facts in the window | target | measured | |
| --- | --- | --- | --- |
| `missing` alone, own and shared cost | | 453 ns a fact (405–477), 1,803 MiB | |
| the same, when one parcel has a tenth of the facts | not quadratic | 520 ns a fact (487–578), 1,899 MiB | met |
| own cost of the median broad shape, of 20 | 100 ns a fact | 74 ns (73–74); nine shapes cost more than 100 | met |
| own memory of a broad shape | 1% of the arrangements' | at most 0.2% for 16 shapes | **missed by four** |
| variants within twice `missing`, by own cost | 20 | 18, one of them in a smaller window | **missed** |
| the same, by own and shared cost | 20 | 20, two of them in a smaller window | met at those sizes |

    costs missing 1 100000000 29
    costs missing 1 100000000 29 hot

**All 3,011 programs,** planned for four shards, with 750,000 facts. These are single runs on a busy machine, and newer than the other figures here.
[The journal](narrow-recursions-share-what-they-gather.md) has the largest terms. The first row lacks Northgate's eleven.

| | backfill, ns a fact | live, ns a fact | MiB |
| --- | ---: | ---: | ---: |
| 93bcd7a8, all answers | | 94,160 | 644 |
| e733f3fe, all answers | 24,847 | 23,268 | 55 |
| 9dfcbd7c, answers from now on | 4,157 | 29,241 | 33 |

    costs '.*' 3011 300000 60
    costs '.*' 3011 300000 60 start

The last two live figures are for the same work, apart from warming up. Of the last backfill, `skipped_step` takes 1,667 ns, since it [may not skip its history](a-state-keeps-only-what-has-held-for-a-day.md).
At e733f3fe `missing` alone took 364 ns a fact and 1,456 MiB.
`long_haul`, `handled_too_often`, `skipped_step` and `missing_unless_held_first` have become cheaper than the tables below say.

**Broad programs.** Each group ran for 58 hours at 50 million facts a day, beside `stuck`, whose window of 44 to 48 hours keeps 92 to 100 million facts.
The three shapes with a star were too slow for that, and ran at 15 million a day. Five more shapes keep their state at the depots, so this tool cannot measure them:
`busiest_depot`, `throughput`, `left_on_the_floor`, `came_back` and `any_dock_overloaded`.

| shape | own ns a fact | own memory, and its share of the arrangements' |
| --- | ---: | ---: |
| `any_trailer_late`, `any_long_hold`, `any_route_in_trouble` | 0–9 | at most 2.7 MiB, 0.2% |
| `route_load`, `any_trailer_silent`, `lost_from_a_floor` | 22–47 | under 0.1 MiB |
| `late_by_region` | 24 (23–25) | **21 MiB, 1.4%** |
| `delivered_early`, `least_slack`, `stuck`, `losses_by_period` | 58–82 | at most 1.4 MiB, 0.1% |
| `never_out`, `stuck_by_route`, `lanes_losing`, `slow_leg` | 124–180 | at most 2.4 MiB, 0.1% |
| `slow_routes`, `cloned_label` | 206–290 | under 0.1 MiB |
| `long_haul`\* | 663 (647–664) | **284 MiB, 65%** |
| `handled_too_often`\* | 737 (731–753) | **54 MiB, 12%** |
| `skipped_step`\* | 3,508 (3,412–3,515) | **188 MiB, 43%** |

    for group in 'losses_by_period|late_by_region|any_route_in_trouble' 'stuck_by_route|lost_from_a_floor|any_trailer_silent' \
      'never_out|route_load|least_slack' 'lanes_losing|slow_leg|any_long_hold|any_trailer_late' 'slow_routes|cloned_label|delivered_early'
    do costs "stuck|$group" 6 50000000 58; done
    costs 'stuck|handled_too_often' 6 15000000 58
    costs 'stuck|skipped_step|long_haul' 6 15000000 58

**Variants of `missing`.** Own costs are compared with that of `missing` in the same process. It runs first there, and probably warms the caches for the others:
equivalent rules cost 0.7 to 0.8 times as much. The last column charges a variant for all the arrangements of its process.
The two with a star were [measured later](a-candidate-is-sifted-by-its-own-deadline.md), on a busy machine and at only 4 million facts a day.

| variant | own ns a fact | times `missing` | with the shared cost |
| --- | ---: | ---: | ---: |
| fifteen variants | 30–72 | under 1 | at most 1.5 |
| `missing_unless_held` | 102 (100–116) | 1.2 | 1.3–1.5 |
| `missing_any_sign_of_life` | 141 (140–161) | 1.7 | 1.4–1.6 |
| `missing_unless_held_first` | 205 (199–228) | **2.4–2.5** | 1.6–1.8 |
| `missing_by_deadline`\* | 283 (273–309) | **3.9–4.1** | 1.5 |
| `missing_bound_by_route`\* | 133 (131–144) | 1.9 | 1.1 |

    costs 'variants:.*_(order|difference|steps|followed|zero|statuses|details|overdue)' 21 100000000 29
    costs 'variants:.*_(pause|status|depot|same_route|back)' 21 100000000 29
    costs 'variants:.*_(stream|held|first|life)' 21 100000000 29
    costs 'variants:.*days' 21 50000000 58
    costs 'variants:.*(deadline|by_route)' 21 4000000 40

Extra columns and streams count as shared memory. The arrangements of the first three commands took 2,210, 1,938 and 3,039 MiB, against 1,802 for `missing` alone.

**Against 8e78b66,** which had the sieve, alternately and with about 10 million facts in the window. **Memory is worse in all three cases, and CPU is worse for ten copies.**

| own and shared cost | 8e78b66, ns a fact | MiB | a70fe1ef, ns a fact | MiB |
| --- | ---: | ---: | ---: | ---: |
| `missing` alone | 570 (566–574) | 80 | 316 (307–321) | **174** |
| ten copies, with bounds ten minutes apart | 758 (739–758) | 80 | **837** (833–838) | **174** |
| twelve broad programs of four shapes | 1,374 (1,296–1,436) | 40 | 817 (816–828) | **146** |

    shapes='losses_by_period|late_by_region|any_trailer_silent|any_route_in_trouble'
    costs missing 1 10000 86 1530; costs missing 10 10000 86 1530; costs "$shapes" 12 10000 172 1530    # at 8e78b66
    costs missing 1 10046511 37;   costs missing 10 10046511 37;   costs "$shapes" 12 5023255 73        # at a70fe1ef

So that both ran the same programs, we gave the old tool the new one's bounds (`"t + 24h - " + i * 10 + "m"`), and put the old `lab/bench/src/main/resources` first on the
new one's class path. Both close after 10,000 facts. The old tool sends those in ten batches and the new one in one, which favours the new code by an amount that we did not measure.

**State that an engine keeps for itself.** Here is `missing` in the general engine, without an arrangement, with 20 million pending parcels (1.1 GiB). With a directory as a last argument, all its pages are mapped there.

    java -XX:+UseG1GC -XX:MaxGCPauseMillis=50 -XX:+UseCompactObjectHeaders -Xmx8g -cp 'tools/cli/target/lib/*:tools/cli/target/*' \
      dev.tallymark.workbench.window.FullWindow examples/northgate 20000000 0

| one run each, on a shared machine | CPU for a scan | longest slice, ms of CPU | longest slice of a save | heap, MiB |
| --- | ---: | ---: | ---: | ---: |
| before (3494d8c) | 1.9 µs | 287 | 1,773 | 1,188 |
| on the heap | 2.4 µs | 34 | 19 | 1,210 |
| mapped, with `-Xmx256m` | 3.4 µs | 45 | 26 | 61 |

[The journal](nothing-takes-as-long-as-the-state.md) has the times by the clock, and longer ids.

## Blinding

The other figures on this page are for parcel numbers in the clear. These are for `missing` alone at f31480be, on a busy machine: the median of three runs.
[The journal](blinded-values-are-replaced-as-they-leave.md#what-it-costs) has the commands and the ranges.

| | in the clear | blinded | target: a quarter more CPU |
| --- | ---: | ---: | --- |
| a twin's thread, ns a fact | 579 | 559 | met |
| its arrangement of 4.2 million rows, MiB | 86 | 96 | |
| a depot's live feed, µs a second | 313 | 305 | met |
| a depot's backfill, ns a fact | 487 | 783 | **missed** |
| bytes that a backfill sends for each fact | 16.3 | 27.6 | |

## A barrier, for contrast

A global barrier and a naive recursion, run on the same traffic in the simulator's world (`bin/tallymark contrast`,
[details](the-barrier-and-the-flood-are-real.md)):

| p99 wait, virtual ms | ours | theirs |
| --- | ---: | ---: |
| a depot's own answers, under pauses | 1,714 | barrier: 6,769 |
| 1 step | 3,813 | barrier: 8,711 |
| 8 steps | 3,820 | barrier: 35,995 |
| `missing` beside a recursion, on 1 Mbit/s lines | 10 | hashed joins: 3,788 |

## Recursion feeding negation
`bin/tallymark contrast traffic`: 100 depots, 2 shards ([details](a-recursion-sends-its-inputs-once.md)).

| program | hashed joins send, ÷ inputs | we send to a twin, ÷ (inputs + answers) |
| --- | ---: | ---: |
| `cut_off` | 1,499 | 1.00 |
| `no_even_way` | 2,983 | 1.00 |
| `no_peer` | 87 | 1.00 |
| `missing_unless_contained`, 400 deep | 100 | 1.40 |

`cut_off` follows demand; the two that cannot be made linear build all pairs on their shard.
