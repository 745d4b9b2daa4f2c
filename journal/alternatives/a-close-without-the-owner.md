# A close without the owner would not reach 100 ms, and would weaken a promise

**Problem.** At the full size the p99 wait of `missing` was [577 to 2,033 ms](../where-the-time-goes-at-the-full-size.md). Only a close that a site's other two machines make, without the owner or the catalog, could hide a stalled owner.
What could it gain, and how much of the wait is the product's?

## What a stall costs, on real processes
Three sites of three nodes ran on three cores of their own, at 005b38da9, with TLS, an office, lines of 20 to 40 ms and 3,000 programs. A stall is a SIGSTOP. Each ran once, and the calm wait was 43 ms.

| from 50 ms before a close | that close waits, ms | the next four |
| --- | --- | --- |
| the owner stalls for 100 ms | 97 | calm |
| for 200 ms | 354 | calm |
| for 2 s | 295, 321, 338 | calm |
| the same, 3 s after the replica has stalled for 110 ms | 441 | calm |
| the replica stalls for 2 s | 317 | calm |
| the owner, and the spare's syncs take 50 to 200 ms more (20 programs) | 1,038 | 162 to 547 |
| the replica, beside that spare | 684 | 158 to 274 |

A failover is 133 ms of patience, 13 for the spare's copy, 55 to 85 for the catalog, 10 to 35 to reconcile, and the grace of 40. A slow spare adds two to four of its syncs.

**The product's own pauses are not the p99.** In 2.5 minutes with seven failovers, nine depot nodes had 213 pauses of their JVMs. The longest near a close took 20 ms. Full collections took 45 to 100 ms, and all had ended by 390 ms into the second. A tally node had one of 24 ms at a close.
**Nor is the CPU of a change of the pair.** The first costs 0.5 s at the survivor and 1.3 to 1.5 s at the recruit, and later ones 0.2 to 0.6. Nearly half is the compiler, and most of the rest is the ledger and the normal lane's feed, which starts to stand by. All of those run at a lower priority or on other threads than the close.
What 33 members that wake at once cost was not measured again. It is in the slowest site's 59 to 108 ms at the median close, which the model takes as given.

## A model of 600 sites
`lab/bench/stall_model.py` has those steps, the layout of the runs, one pause a minute, and a slow spare at 90 sites. **The runs left no trace of their stalls, so it had to assume these:**

- A stall stops a whole machine. Stalls are independent, last from 20 ms to 3 s, and the chance to last over x falls as 1/x.
- Their rate at the sites is fitted to each run's p99 of the last commit. That at the tally nodes and the client is fitted to the rest of the subscriber's p99, and is no lower than the sites'.
- A run had about 120 calm closes, so its p99 is one or two events. The fits could well be off by a factor of two. In the second run the model's median is 103 ms, where 72 was measured.

The figures are p99 waits in ms, of 20,000 closes with one seed.

| hosts | measured | the model, as it ran | [swapping back at once](../a-paused-member-takes-its-place-back-at-once.md) | a failover within the site | any two close | no site ever stalls |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| the first run's | 2,033 | 2,029 | 2,021 | 1,976 | 1,972 | 1,967 |
| the second's | 577 | 680 | 621 | 434 | **248** | 103 |
| the same, with no slow machine | | 349 | 349 | **174** | **103** | 103 |
| the third's | 1,432 | 1,416 | 1,416 | 1,416 | 1,416 | 1,416 |
| the fourth's | 665 | 645 | 632 | 486 | **300** | 186 |
| 1,800 machines that never stall | | 171 | **59** | 59 | 59 | 59 |
| that stall once an hour each | | 294 | 294 | 159 | **59** | 59 |
| ten times an hour | | 529 | 531 | 266 | **215** | 59 |

*Within the site,* the spare grants the next pair after 60 ms of silence, and the flows stand ready. *Any two* is a bound for every such protocol: no patience, no grace, and one sync at the third machine.

- **In the first and third runs no protocol of the sites would have helped.** The wait there was the twins' and the client's, though in the first it may also be closes that a site skipped.
- **In the second and fourth the bound halves the p99, and a design that keeps the grace gains a quarter to a third.** None comes near 100 ms. When a machine with 33 members stalls, nearly always one of those sites has a slow third machine, and any close without the stalled one needs its sync.
- **The bound refuses punctual scans.** One that lies in a stalled owner's socket is closed over at once. Today it has 130 ms of patience and the grace.
- **The product's share** is the 171 ms on perfect hosts, and that a slow machine doubles the cost of a stall.

## Spin: the spare may grant the pair, at the price of a promise
With three machines, the spare can choose between two members that give each other up. [The model](the-spare-grants-the-pair.pml) has two facts, one close, and a spare that restarts twice, with its disk or without.

```sh
spin -DARBITER -a journal/alternatives/the-spare-grants-the-pair.pml && gcc -O2 -DSAFETY -o pan pan.c && ./pan
```

| switches | what Spin finds |
| --- | --- |
| `TODAY NEVER_STUCK` | No error, in 10,329 states |
| none | **The spare forgets its grant.** One member closes with it, the spare comes back empty, and the other member goes on with it from another log |
| `ARBITER` | No error, in 25,698 states, or 28,038 if the new pair takes facts before the catalog knows. Only a process that both members have named may grant, and neither goes on with another |
| `ARBITER NEVER_STUCK` | **A site stops that goes on today.** The spare restarts, and one member is lost before the two have named the new process |

The last is no flaw of the rule. To the survivor, "my partner died as the spare restarted" looks just like "they closed without me, and then my partner died and the spare lost that". Today the catalog tells the two apart, since nothing happens before it knows.
So a power cut of two machines, of which one stays dead, would stop the site for an operator. The twins could be asked in the catalog's place, but a dead twin may be the only one that saw the close.

## A trial on real processes
[The patch](the-spare-grants-the-pair.patch) has only the path of such a failover: the survivor leads as soon as the spare has its log, its patience is 32 ms, and it asks for flows at its first doubt. **It can lose acknowledged facts,** since it lacks the rule of the named process.
It ran beside the unpatched build three times, on three cores of a busy machine, with 40 ms each way. Each pause lasted 2 s, from 50 ms before a close.

```sh
lab/bench/waits_under_faults.py pause-owner@950,pause-replica@950,pause-owner@950,slowpause-owner@950 --seed 21 --depots 2 \
  --hub-share 0.5 --rate 40 --office --line-delay 40-40 --programs missing --analysts 10 --history 0 --warmup 8 --seconds 48
```

| wait in ms, seeds 21 to 23 | through the catalog | within the site |
| --- | --- | --- |
| calm, median | 118, 91, 89 | 70, 89, 84 |
| the replica pauses | 577, 390, 330 | 192, **397**, 234 |
| the owner pauses, the second time | 389, 399, 390 | 219, 245, 229 |
| it pauses beside a slow spare | 1,243, 1,109, 1,073 | **no end**, 1,024, 806 |

That is 160 ms less for a lost owner, where the model has 175. Beside a slow spare the trial gains less than the model's design, since it still reconciles the new pair.
Its first run gave no figure after the third pause, and met our limit of 130 s. We did not find out why; a false alarm leaves its owner without flows. The other five runs' answers were right, though there were only 1 to 38.
The first pause of each run is left out. It delayed no close in five runs, probably since it came too late, and one by 1,103 ms in the first unpatched run.

## The decision
It stays out. It would weaken "a spare takes its place", for a quarter to a third of the p99 on hosts where the target is missed either way. The model leaves out restarts of members, several epochs and the ledger, which could only add rules.

**What would reach 100 ms** is hosts that stall less than once in ten hours each, and no slow machine left in any site. On the hosts of those runs, it would take a fourth machine at each site, so that two quick ones are always left, and quieter hosts at the centre. That is reasoned, and was not modelled.
