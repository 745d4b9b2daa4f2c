# What the fixes cost in speed

Each bug's own entry has its cost in availability and formats. This is the cost of them together, from 08e68a77 to 3d495b83, which has all but the last few fixes.

`bin/tallymark bench --depots 4 --seconds 30 --seed 1` ran three times on each commit in turn, on an otherwise idle machine with 32 cores. Every checked answer was right.
Each cell has the median of the three runs, and their range.

| | 08e68a77 | 3d495b83 |
| --- | ---: | ---: |
| wait for `missing`, p50, ms | 10.9 (9.1 to 11.4) | 19.2 (16.7 to 20.4) |
| wait for `missing`, p99, ms | 14.6 (11.5 to 17.4) | 46.1 (21.0 to 150.1) |
| close to `progress` of `missing`, p50, ms | 7.6 (7.1 to 7.9) | 11.9 (11.2 to 12.0) |
| ack, p50, ms | 3.2 (3.1 to 3.3) | 3.7 (3.4 to 3.8) |
| ack, p99, ms | 9.1 (5.3 to 12.2) | 17.2 (16.1 to 52.1) |
| depots, cores | 0.12 (0.11 to 0.12) | 0.14 (0.14 to 0.16) |
| tally nodes, cores | 0.23 (0.21 to 0.25) | 0.26 (0.19 to 0.51) |
| tally nodes, MiB | 4,187 (4,121 to 4,228) | 4,873 (4,789 to 5,033) |
| CPU of the whole run, with loading, s | 615 (588 to 631) | 666 (613 to 695) |

A run has only 33 to 53 alerts, so its p99 is its slowest one. The traffic follows the time of day, and the later commit's runs had about 6% more facts.

We take the longer waits for the syncs of [W13](w13-answers-were-delivered-before-their-sync.md) and [D2](d2-damage-passed-for-a-torn-end.md), but did not measure the fixes one by one.
Nothing was measured at the full size.

## With the later fixes

The same again, from 08e68a77 to 3c2db5ea. That has the sync before a streamed answer, which [the check of a backup](a-backup-can-lack-facts-that-streamed.md) needs. Every checked answer was right.

| | 08e68a77 | 3c2db5ea |
| --- | ---: | ---: |
| wait for `missing`, p50, ms | 10.1 (9.5 to 14.3) | 16.7 (15.8 to 17.3) |
| wait for `missing`, p99, ms | 18.2 (17.8 to 19.0) | 42.7 (20.2 to 92.4) |
| close to `progress` of `missing`, p50, ms | 7.5 (7.4 to 7.8) | 11.5 (10.4 to 12.5) |
| streamed answers of `reached`, p50, ms | 13.2 (13.0 to 13.4) | 10.5 (10.1 to 11.9) |
| streamed answers of narrow programs, p50, ms | 8.8 (8.1 to 10.3) | 12.6 (11.2 to 13.1) |
| ack, p50, ms | 3.3 (3.3 to 3.5) | 3.6 (3.6 to 4.1) |
| ack, p99, ms | 10.9 (7.5 to 11.5) | 13.1 (8.4 to 15.3) |
| depots, cores | 0.14 (0.14 to 0.16) | 0.15 (0.14 to 0.17) |
| tally nodes, cores | 0.23 (0.22 to 0.28) | 0.46 (0.17 to 0.57) |
| tally nodes, MiB | 3,872 (3,808 to 3,918) | 4,711 (4,699 to 4,839) |
| CPU of the whole run, with loading, s | 615 (609 to 675) | 664 (653 to 703) |

So the later fixes show no further cost at this size. The narrow programs have only 7 or 8 streamed answers in a run, and we do not know why `reached` got faster. One run of 3c2db5ea had 20 facts refused as late, none of which was due on time.

## With the fixes up to ab3bef8f

The same again, from 08e68a77 to ab3bef8f. All six runs finished and are in the table. Every checked answer was right.

| | 08e68a77 | ab3bef8f |
| --- | ---: | ---: |
| wait for `missing`, p50, ms | 10.5 (10.0 to 11.0) | 15.4 (14.3 to 18.2) |
| wait for `missing`, p99, ms | 14.4 (12.8 to 16.3) | 21.9 (21.2 to 22.6) |
| close to `progress` of `missing`, p50, ms | 7.2 (7.1 to 7.5) | 11.4 (10.6 to 12.0) |
| streamed answers of `reached`, p50, ms | 12.7 (12.4 to 13.2) | 10.5 (10.4 to 11.8) |
| streamed answers of narrow programs, p50, ms | 7.7 (6.7 to 9.4) | 11.0 (10.5 to 11.6) |
| ack, p50, ms | 3.3 (3.2 to 3.4) | 3.7 (3.6 to 3.9) |
| ack, p99, ms | 10.6 (8.9 to 15.0) | 9.2 (9.0 to 93.4) |
| depots, cores | 0.11 (0.10 to 0.11) | 0.12 (0.11 to 0.13) |
| tally nodes, cores | 0.28 (0.22 to 0.30) | 0.23 (0.22 to 0.25) |
| tally nodes, MiB | 3,863 (3,856 to 4,569) | 4,962 (4,952 to 5,229) |
| CPU of the whole run, with loading, s | 582 (569 to 711) | 675 (660 to 724) |

So the waits show no further cost since 3c2db5ea at this size. The tally nodes' memory is about 5% above that commit's, which was measured at another time.
A run had 23 to 54 alerts of `missing`, and the runs of ab3bef8f had about 8% more facts. The first run of each commit took the most CPU.
In the second run of ab3bef8f, the one with an ack p99 of 93.4 ms, a close took 201 ms to reach `progress`. We do not know why. Its first run had 20 facts refused as late, none of which was sent on time.

The same runs show costs that the earlier tables have no rows for, so we cannot say which fixes brought them.

| | 08e68a77 | ab3bef8f |
| --- | ---: | ---: |
| backfill of `missing_unless_contained`, s | 16.2 (16.0 to 20.2) | 24.5 (23.5 to 26.0) |
| depots, MiB | 956 (932 to 968) | 1,156 (1,108 to 1,159) |
| tally nodes' heap, MiB | 1,044 (1,025 to 1,046) | 1,949 (1,939 to 1,955) |
| tally nodes' disk, MiB | 531 (529 to 532) | 978 (885 to 1,076) |

## After the last fixes

The same benchmark, three runs of each commit in turn. Every answer that it checked was right. The ranges of the p99 wait and of the CPU overlap.

| median of three | 08e68a77 | 9fbc1e40 |
| --- | ---: | ---: |
| `missing`, p50 wait, ms | 11.8 | 16.4 |
| `missing`, p99 wait, ms | 17.6 | 21.9 |
| from a close to `progress`, p50, ms | 8.1 | 13.5 |
| acknowledgement, p50 / p99, ms | 3.5 / 10.2 | 3.9 / 14.2 |
| backfill of `missing_unless_contained`, s | 21.8 | 27.9 |
| tally nodes' memory / heap / disk, MiB | 3,815 / 1,011 / 530 | 4,674 / 1,953 / 1,144 |
| CPU, s | 661 | 738 |
