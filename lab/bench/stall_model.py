#!/usr/bin/env python3
"""A model of the wait of `missing` at 600 sites whose machines stall, under several ways to close.

    stall_model.py runs      # fits the stalls to each run at the full size, and then changes the way to close
    stall_model.py sweep     # the same for made-up hosts, from quiet to bad

A stall stops a whole machine. Stalls come at random, and last from 20 ms to 3 s, with a chance of 20 / x to last over x ms.
All times are in ms. journal/a-close-without-the-owner.md has the figures that it uses, and how it compares with real processes.
"""
import argparse
import bisect
import math
import random
from dataclasses import dataclass, replace
from typing import Callable

SECOND = 1000
TARGET = 100
SITES = 600
SHARDS = 4
LEAST_STALL, MOST_STALL = 20, 3000
LINES = (20, 30, 40)
SLOW_SYNC = (50, 200)
SLOW_SPARES = 90 / SITES
PAUSE, PAUSE_EVERY = 2000, 60 * SECOND
LEEWAY, GRACE = 30, 40
PATIENCE_HALF_LIFE = 8 * SECOND


@dataclass(frozen=True)
class Hosts:
    """`commit` is what the slowest site needs with no stall, and `centre` what the twins and the subscriber add."""
    commit: float
    centre: float
    site_stalls: float = 0  # a second, at each machine
    centre_stalls: float = 0
    machines: int = 36  # in three zones, and a site has a node in each
    slow_spares: float = SLOW_SPARES


class Machine:
    def __init__(self, stalls: list[tuple[float, float]]) -> None:
        self.starts: list[float] = []
        self.ends: list[float] = []
        for start, length in sorted(stalls):
            if self.ends and start <= self.ends[-1]:
                self.ends[-1] = max(self.ends[-1], start + length)
            else:
                self.starts.append(start)
                self.ends.append(start + length)

    def wakes(self, time: float) -> float:
        index = bisect.bisect_right(self.starts, time) - 1
        return max(time, self.ends[index]) if index >= 0 else time

    def worst_delay(self, time: float) -> float:
        """What the timer at mid-second has shown of late, faded as in `Patience`."""
        first = bisect.bisect_left(self.ends, time - 4 * PATIENCE_HALF_LIFE)
        last = bisect.bisect_left(self.ends, time)
        delays = ((end - next_tick(start), end) for start, end in zip(self.starts[first:last], self.ends[first:last]))
        return max((late * 0.5 ** ((time - end) / PATIENCE_HALF_LIFE) for late, end in delays if 0 < late < SECOND), default=0)


def next_tick(time: float) -> float:
    return math.ceil(time / SECOND - 0.5) * SECOND + SECOND / 2


def draw_machine(rng: random.Random, rate: float, closes: int) -> Machine:
    stalls, time = [], 0.0
    while rate > 0 and (time := time + rng.expovariate(rate) * SECOND) < closes * SECOND:
        stalls.append((time, min(MOST_STALL, LEAST_STALL / (1 - rng.random()))))
    return Machine(stalls)


@dataclass(frozen=True)
class Stalled:
    """A close that finds a member of a site stalled. Times count from when it is due."""
    since: float
    until: float
    is_owner: bool
    others_wake: float
    worst_delay: float
    line: float
    spare_sync: Callable[[], float]

    def missed_at(self) -> float:
        """A word is due from each member at mid-second, and at the close."""
        return min(0, next_tick(self.since))


@dataclass(frozen=True)
class Design:
    """`commit` says when the close is committed, and whether the spare has become a member for it."""
    commit: Callable[[Stalled], tuple[float, bool]]
    swap_back: float = 300  # from a member's return until a slow spare has given its place back


def through_the_catalog(stall: Stalled, least_patience: float = 100, most_patience: float = 1000) -> tuple[float, bool]:
    """The spare adopts the log, the catalog changes the pair, and the two reconcile."""
    patience = min(most_patience, max(least_patience, 3 * stall.worst_delay))
    silent = max(stall.missed_at() + LEEWAY + patience, stall.others_wake)
    sync = stall.spare_sync()
    if stall.until <= silent + sync:
        return stall.until, False  # a slow spare is given up
    leads = silent + 10 + sync + 2 * stall.line + 25 + stall.spare_sync()
    if leads > 0 and not stall.is_owner:
        return leads, True  # the close was in the log
    # The calls that were held are committed first.
    return max(0, leads + GRACE + stall.spare_sync()) + stall.spare_sync(), True


def within_the_site(stall: Stalled) -> tuple[float, bool]:
    """The spare grants the next pair after 60 ms, and the flows stand ready. It syncs the log, and then the close."""
    silent = max(stall.missed_at() + 60, stall.others_wake)
    sync = stall.spare_sync()
    if stall.until <= silent + sync:
        return stall.until, False
    leads = silent + 10 + sync
    return (leads if leads > 0 and not stall.is_owner else max(0, leads + GRACE) + stall.spare_sync()), True


def by_any_two(stall: Stalled) -> tuple[float, bool]:
    """A bound for every such protocol: no patience and no grace, and one sync at the third machine."""
    return min(stall.until, max(0, stall.others_wake) + stall.spare_sync()), False


DESIGNS = {
    "as it ran": Design(through_the_catalog, 2800),
    "swaps back at once": Design(through_the_catalog),
    "and patience stays 100": Design(lambda stall: through_the_catalog(stall, 100, 100)),
    "or is 700 beside a slow spare": Design(lambda stall: through_the_catalog(stall, 700 if stall.spare_sync() else 100)),
    "a failover within the site": Design(within_the_site),
    "any two close": Design(by_any_two),
}


def at_the_sites(hosts: Hosts, design: Design, closes: int, seed: int) -> tuple[list[float], list[float]]:
    """For each close: when the last site has committed it, and when the last seal reaches the centre."""
    rng = random.Random(seed)
    zone = hosts.machines // 3
    machines = [draw_machine(rng, hosts.site_stalls, closes) for _ in range(hosts.machines)]
    sites = [rng.sample([z * zone + (n if zone == SITES else rng.randrange(zone)) for z in range(3)], 3) for n in range(SITES)]
    stalls = [(site, role, start, end) for site, nodes in enumerate(sites) for role in range(2)
              for start, end in zip(machines[nodes[role]].starts, machines[nodes[role]].ends)]
    for minute in range(closes * SECOND // PAUSE_EVERY):
        start, site, role = (minute + rng.random()) * PAUSE_EVERY, rng.randrange(SITES), rng.randrange(3)
        stalls += [(site, role, start, start + PAUSE)] if role < 2 else []
    committed = [hosts.commit] * (closes + 10)
    arrived = [hosts.commit + max(LINES)] * (closes + 10)
    usual = hosts.commit / 3

    def slow_sync() -> float:
        return max(rng.uniform(*SLOW_SYNC), rng.uniform(*SLOW_SYNC))  # of the log and of its mark

    for site, role, start, end in stalls:
        first = math.ceil((start - usual) / SECOND)
        if first * SECOND >= end and next_tick(start) + LEEWAY + 100 >= end:
            continue
        partner, spare = machines[sites[site][1 - role]], machines[sites[site][2]]
        line = LINES[site % len(LINES)]
        sync = slow_sync if site < hosts.slow_spares * SITES else lambda: 0.0
        due = first * SECOND
        others = max(partner.wakes(due), spare.wakes(due)) - due
        stall = Stalled(start - due, end - due, role == 0, others or -math.inf, partner.worst_delay(start), line, sync)
        done, swapped = design.commit(stall)
        # Later closes wait for the same failover, and for a slow spare while that is a member.
        slow_until = max(end, due + done) + design.swap_back if swapped else end
        for close in range(first, max(first + 1, math.ceil(max(slow_until, due + done) / SECOND))):
            wait = max(0, done if close == first else max(sync(), due + done - close * SECOND)) + usual
            committed[close], arrived[close] = max(committed[close], wait), max(arrived[close], wait + line)
    return committed[:closes], arrived[:closes]


def at_the_subscriber(hosts: Hosts, arrived: list[float], seed: int) -> list[float]:
    """Every shard is needed, from either twin. The subscriber takes the first of two nodes."""
    rng = random.Random(-seed - 1)
    client, *twins = (draw_machine(rng, hosts.centre_stalls, len(arrived)) for _ in range(1 + 2 * SHARDS))
    waits = []
    for close, seals in enumerate(arrived):
        due = close * SECOND
        decided = max(min(twins[n].wakes(due + seals), twins[n + 1].wakes(due + seals)) for n in range(0, 2 * SHARDS, 2))
        served = min(twins[0].wakes(decided + hosts.centre), twins[2].wakes(decided + hosts.centre))
        waits.append(client.wakes(served) - due)
    return waits


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * len(values))]


def fit(measure: Callable[[float], float], wanted: float, high: float) -> float:
    """The rate of stalls at which a figure is as wanted."""
    low = high / 1000
    for _ in range(7):
        middle = math.sqrt(low * high)
        low, high = (middle, high) if measure(middle) < wanted else (low, middle)
    return math.sqrt(low * high)


# The median and the p99 of the last site's commit, and of the subscriber's wait.
RUNS = {"first": (98, 959, 145, 2033), "second": (59, 609, 72, 577), "third": (63, 328, 163, 1432), "fourth": (108, 425, 184, 665)}


def fitted(run: str, closes: int, seed: int) -> Hosts:
    commit, commit_p99, wait, wait_p99 = RUNS[run]
    hosts = Hosts(commit, max(4, wait - commit - max(LINES)))

    def as_it_ran(rate: float) -> tuple[list[float], list[float]]:
        return at_the_sites(replace(hosts, site_stalls=rate), DESIGNS["as it ran"], closes, seed)

    sites = fit(lambda rate: quantile(as_it_ran(rate)[0], 0.99), commit_p99, 0.2)
    arrived = as_it_ran(sites)[1]
    centre = fit(lambda rate: quantile(at_the_subscriber(replace(hosts, centre_stalls=rate), arrived, seed), 0.99), wait_p99, 2)
    # The centre's hosts were no quieter than the sites' in any run.
    return replace(hosts, site_stalls=sites, centre_stalls=max(centre, sites))


def report(name: str, hosts: Hosts, closes: int, seed: int) -> None:
    arrivals = [at_the_sites(hosts, design, closes, seed)[1] for design in DESIGNS.values()] + [[hosts.commit + max(LINES)] * closes]
    cells = (at_the_subscriber(hosts, arrived, seed) for arrived in arrivals)
    print(f"| {name} | {60 * hosts.site_stalls:.2g}, {60 * hosts.centre_stalls:.2g} |",
          " | ".join(f"{quantile(cell, 0.99):.0f} ({100 * sum(wait > TARGET for wait in cell) / closes:.2f})" for cell in cells), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["runs", "sweep"])
    parser.add_argument("--closes", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print("| p99 (% of closes over the target) | stalls a minute at a site's machine, and at the centre's |", " | ".join(DESIGNS), "| no site stalls |")
    if options.what == "runs":
        for run in RUNS:
            hosts = fitted(run, options.closes, options.seed)
            report(run, hosts, options.closes, options.seed)
            report(run + ", no slow spares", replace(hosts, slow_spares=0), options.closes, options.seed)
    else:
        for rate in (0, 0.1 / 3600, 1 / 3600, 10 / 3600):
            report("1,800 machines", Hosts(15, 4, rate, rate, machines=3 * SITES), options.closes, options.seed)


if __name__ == "__main__":
    main()
