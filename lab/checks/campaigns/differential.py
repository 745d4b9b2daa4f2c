#!/usr/bin/env python3
"""Compares a long-lived fleet's answers with a model in SQL that shares nothing with the product.

    differential.py PRODUCT_DIR [--seed N] [--perturb] [--scans N] [--clock wall] [--memory-quota 3] ...

A seed chooses the fleet, the facts, the programs and what happens meanwhile: facts and answers expire, state spills,
depots join, leave and close ahead, nodes are killed or lose their disks, and programs are added, replaced, moved
and asked. The timing of the faults is not repeatable. Every answer must be true of the acknowledged facts, and must
come before the `progress` that covers it, for a subscriber and at two tally nodes. Seals and the depots' facts are
audited too. The last line is PASS or FAIL.
"""

import argparse, bisect, collections, random, sqlite3, string, sys, urllib.request

sys.dont_write_bytecode = True
from harness import *

SCHEMA = """
.stream scan(parcel: symbol BLIND, depot: symbol owner, at: time clock, route: symbol, status: symbol, due: time, grams: number)
.stream dispatch(parcel: symbol BLIND, depot: symbol owner, at: time clock, next: symbol)
.stream customs(parcel: symbol BLIND, depot: symbol owner, at: time clock, action: symbol)
.stream packed(item: symbol BLIND, depot: symbol owner, at: time clock, container: symbol BLIND)
.static region(depot: symbol, name: symbol)
.static allowed(route: symbol, wait: number)
"""
COLUMNS = dict(
    scan="parcel depot at route status due grams", dispatch="parcel depot at next", customs="parcel depot at action", packed="item depot at container"
)
TABLES = dict(scan="p, d, t, r, s, x, g", dispatch="p, d, t, n", customs="p, d, t, a", packed="p, d, t, c")
STATUSES = ["pickup", "arrive", "depart", "out", "delivered"]
ROUTES = [f"R{i}" + "-north express" * [0, 1, 6, 22][i % 4] for i in range(12)]
NAMES = ["NG%014d", "P%d", "parcel-é-%x", "%d"] * 5 + ["%070d", "ж%0300x"]
DAMAGE = dict(delay_ms=[0, 30], reorder=0.2, duplicate=0.2, drop=0.01)
FOR_EVER, NEVER = 2**63 - 1, -(2**63)

# A family is (the types of the output's columns, rules, SQL). The SQL gives each derivation's row, and then the time
# of the first `progress` that covers it. A fourth member says how much earlier it may be final. $W is a window, $B a
# bucket, $G a weight that picks a share of the scans, $K a small count, $S a status, and $A a scan with a light weight.
FAMILIES = dict(
    missing=(
        "sst",
        "out(p, d, t) :- $A, !{ scan{parcel: p, at: u}, t < u, u <= t + $W }.",
        "SELECT p, d, t, t + $W FROM scan a WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.t > a.t AND b.t <= a.t + $W)",
    ),
    fresh=(
        "st",
        "out(p, t) :- $A, !{ scan{parcel: p, at: u}, t - $W <= u, u < t }.",
        "SELECT p, t, t FROM scan a WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.t < a.t AND b.t >= a.t - $W)",
    ),
    stuck=(
        "sst",
        "out(p, d, t) :- $A, !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + $W }.",
        "SELECT p, d, t, t + $W FROM scan a WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.d = a.d AND b.t > a.t AND b.t <= a.t + $W)",
    ),
    deadline=(
        "stt",
        'out(p, t, x) :- scan{parcel: p, at: t, due: x, grams: g}, g < $G, !{ scan{parcel: p, status: "$S", at: u}, t < u, u <= x }.',
        "SELECT p, t, x, max(t, x) FROM scan a WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.s = '$S' AND b.t > a.t AND b.t <= a.x)",
    ),
    promised=(
        "st",
        'out(p, x) :- scan{parcel: p, due: x, grams: g}, g < $G, !{ scan{parcel: p, status: "$S", at: u}, u <= x }.',
        "SELECT p, x, max(t, x) FROM scan a WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.s = '$S' AND b.t <= a.x)",
    ),
    by_route=(
        "st",
        "out(p, t) :- scan{parcel: p, at: t, route: r, grams: g}, g < $G, allowed(r, n), !{ scan{parcel: p, at: u}, t < u, u <= t + n }.",
        "SELECT p, t, t + n FROM scan a JOIN allowed USING (r) WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.t > a.t AND b.t <= a.t + n)",
    ),
    not_received=(
        "sst",
        "out(p, n, t) :- dispatch{parcel: p, next: n, at: t}, !{ scan{parcel: p, depot: n, at: u}, t < u, u <= t + $W }.",
        "SELECT p, n, t, t + $W FROM dispatch a WHERE NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.d = a.n AND b.t > a.t AND b.t <= a.t + $W)",
    ),
    first_scan=(
        "st",
        "out(p, t) :- $A, !{ scan{parcel: p, at: u}, u < t }.",
        "SELECT p, t, t FROM scan a WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.t < a.t)",
    ),
    next_scan=(
        "stt",
        "out(p, t, m) :- $A, m = min u : { scan{parcel: p, at: u}, u > t }.",
        "SELECT p, t, m, m FROM (SELECT p, t, (SELECT min(b.t) FROM scan b WHERE b.p = a.p AND b.t > a.t) m FROM scan a WHERE g < $G) WHERE m NOT NULL",
    ),
    dwell=(
        "ssn",
        "out(p, d, m - t) :- $A, m = min u : { scan{parcel: p, depot: d, at: u}, t < u, u <= t + $W }.",
        "SELECT p, d, m - t, m FROM (SELECT p, d, t, (SELECT min(b.t) FROM scan b WHERE b.p = a.p AND b.d = a.d AND b.t > a.t AND b.t <= a.t + $W) m FROM scan a WHERE g < $G) WHERE m NOT NULL",
        "W",
    ),
    previous=(
        "sts",
        "out(p, t, s) :- $A, _ = max u : { scan{parcel: p, status: s, at: u}, u < t }.",
        "SELECT a.p, a.t, c.s, a.t FROM scan a CROSS JOIN scan c WHERE a.g < $G AND c.p = a.p AND c.t = (SELECT max(b.t) FROM scan b WHERE b.p = a.p AND b.t < a.t)",
    ),
    scans_after=(
        "stn",
        "out(p, t, n) :- $A, n = count : { scan{parcel: p, at: u}, t < u, u <= t + $W }.",
        "SELECT p, t, (SELECT count(*) FROM scan b WHERE b.p = a.p AND b.t > a.t AND b.t <= a.t + $W), t + $W FROM scan a WHERE g < $G",
    ),
    last_seen=(
        "sts",
        "out(p, w, e) :- $A, w = bucket(t, $B), _ = max u : { scan{parcel: p, depot: e, at: u}, bucket(u, $B) = w }.",
        "SELECT a.p, a.t / $B * $B, c.d, a.t / $B * $B + $B - 1 FROM scan a CROSS JOIN scan c WHERE a.g < $G AND c.p = a.p AND c.t = "
        "(SELECT max(b.t) FROM scan b WHERE b.p = a.p AND b.t < a.t / $B * $B + $B)",
    ),
    depot_scans=(
        "stn",
        "out(d, w, n) :- scan{depot: d, at: t}, w = bucket(t, $B), n = count : { scan{depot: d, at: u}, bucket(u, $B) = w }.",
        "SELECT d, t / $B * $B w, count(*), t / $B * $B + $B - 1 FROM scan GROUP BY d, w",
    ),
    depot_parcels=(
        "stn",
        ".decl h(p: symbol, d: symbol, w: time)\nh(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, $B).\nout(d, w, n) :- h(_, d, w), n = count : { h(_, d, w) }.",
        "SELECT d, t / $B * $B w, count(DISTINCT p), t / $B * $B + $B - 1 FROM scan GROUP BY d, w",
    ),
    late_parcels=(
        "stn",
        ".decl h(p: symbol, r: symbol, w: time)\nh(p, r, w) :- scan{parcel: p, route: r, at: t, due: x}, t > x - $W, w = bucket(t, $B).\nout(r, w, n) :- h(_, r, w), n = count : { h(_, r, w) }.",
        "SELECT r, t / $B * $B w, count(DISTINCT p), t / $B * $B + $B - 1 FROM scan WHERE t > x - $W GROUP BY r, w",
    ),
    region_parcels=(
        "stn",
        ".decl h(p: symbol, r: symbol, w: time)\nh(p, r, w) :- scan{parcel: p, depot: d, at: t}, region(d, r), w = bucket(t, $B).\nout(r, w, n) :- h(_, r, w), n = count : { h(_, r, w) }.",
        "SELECT name, t / $B * $B w, count(DISTINCT p), t / $B * $B + $B - 1 FROM scan JOIN region USING (d) GROUP BY name, w",
    ),
    fleet_parcels=(
        "tn",
        "out(w, n) :- scan{at: t}, w = bucket(t, $B), n = count distinct p : { scan{parcel: p, at: u}, bucket(u, $B) = w }.",
        "SELECT t / $B * $B w, count(DISTINCT p), t / $B * $B + $B - 1 FROM scan GROUP BY w",
    ),
    weights=(
        "stnnn",
        "out(r, w, a, b, c) :- scan{route: r, at: t}, w = bucket(t, $B), a = sum g : { scan{route: r, at: u, grams: g}, bucket(u, $B) = w },\n"
        "b = min g : { scan{route: r, at: u, grams: g}, bucket(u, $B) = w }, c = max x : { scan{route: r, at: u, due: x}, bucket(u, $B) = w }.",
        "SELECT r, t / $B * $B w, sum(g), min(g), max(x), t / $B * $B + $B - 1 FROM scan GROUP BY r, w",
    ),
    percentile=(
        "stn",
        "out(r, w, m) :- scan{route: r, at: t}, w = bucket(t, $B), m = percentile(95) g : { scan{route: r, at: u, grams: g}, bucket(u, $B) = w }.",
        "SELECT r, w, min(g), w + $B - 1 FROM (SELECT r, t / $B * $B w, g, row_number() OVER (PARTITION BY r, t / $B ORDER BY g) i, "
        "count(*) OVER (PARTITION BY r, t / $B) n FROM scan) WHERE i * 100 >= n * 95 GROUP BY r, w",
    ),
    sliding=(
        "stn",
        "out(r, w, n) :- scan{route: r, at: t}, w = hop(t, ${B3}ms, ${B}ms), n = count : { scan{route: r, at: u}, w <= u, u < w + $B3 }.",
        "SELECT r, (t / $B - k) * $B w, count(*), (t / $B - k + 3) * $B - 1 FROM scan, (SELECT 0 k UNION SELECT 1 UNION SELECT 2) GROUP BY r, w",
    ),
    top_routes=(
        "tsnn",
        ".decl c(w: time, r: symbol, n: number)\nc(w, r, n) :- scan{route: r, at: t}, w = bucket(t, $B), n = count : { scan{route: r, at: u}, bucket(u, $B) = w }.\n"
        "out(w, r, n, k + 1) :- c(w, r, n), k = count : { c(w, _, m), m > n }, k < $K.",
        "SELECT *, w + $B - 1 FROM (SELECT w, r, n, rank() OVER (PARTITION BY w ORDER BY n DESC) k FROM (SELECT t / $B * $B w, r, count(*) n FROM scan GROUP BY w, r)) WHERE k <= $K",
    ),
    worst_depot=(
        "tsn",
        ".decl m(p: symbol, d: symbol, w: time)\nm(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, $B), !{ scan{parcel: p, at: u}, t < u, u <= t + $W }.\n"
        ".decl c(d: symbol, w: time, n: number)\nc(d, w, n) :- m(_, d, w), n = count : { m(_, d, w) }.\nout(w, d, n) :- c(d, w, n), n = max k : { c(_, w, k) }.",
        "SELECT w, d, n, w + $B - 1 + $W FROM (SELECT *, rank() OVER (PARTITION BY w ORDER BY n DESC) k FROM (SELECT t / $B * $B w, d, count(DISTINCT p) n FROM scan a WHERE NOT EXISTS "
        "(SELECT 1 FROM scan b WHERE b.p = a.p AND b.t > a.t AND b.t <= a.t + $W) GROUP BY w, d)) WHERE k = 1",
    ),
    busy_route=(
        "st",
        ".decl h(p: symbol, r: symbol, w: time)\nh(p, r, w) :- scan{parcel: p, route: r, at: t, grams: g}, g < $G, w = bucket(t, $B).\nout(r, w) :- h(_, r, w), count : { h(_, r, w) } >= $K0.",
        "SELECT r, w, f FROM (SELECT *, row_number() OVER (PARTITION BY r, w ORDER BY f) i FROM (SELECT r, t / $B * $B w, min(t) f FROM scan WHERE g < $G GROUP BY p, r, w)) WHERE i = $K0",
    ),
    handled_often=(
        "st",
        ".decl h(p: symbol, w: time, t: time)\nh(p, w, t) :- scan{parcel: p, at: t}, w = bucket(t, $B).\nout(p, w) :- h(p, w, _), count : { h(p, w, _) } >= $K + 1.",
        "SELECT p, w, t FROM (SELECT p, t / $B * $B w, t, row_number() OVER (PARTITION BY p, t / $B ORDER BY t) i FROM (SELECT DISTINCT p, t FROM scan)) WHERE i = $K + 1",
    ),
    burst=(
        "st",
        "out(p, t) :- $A, count : { scan{parcel: p, at: u}, t <= u, u <= t + $W } >= $K.",
        "SELECT * FROM (SELECT p, t, (SELECT b.t FROM scan b WHERE b.p = a.p AND b.t >= a.t AND b.t <= a.t + $W ORDER BY b.t LIMIT 1 OFFSET $K - 1) f FROM scan a WHERE g < $G) WHERE f NOT NULL",
    ),
    many_depots=(
        "s",
        "out(p) :- scan{parcel: p}, count distinct d : { scan{parcel: p, depot: d} } >= $K.",
        "SELECT p, f FROM (SELECT *, row_number() OVER (PARTITION BY p ORDER BY f) i FROM (SELECT p, min(t) f FROM scan GROUP BY p, d)) WHERE i = $K",
    ),
    seen=("ss", "out(p, d) :- $A.", "SELECT p, d, t FROM scan WHERE g < $G"),
    turned_up=(
        "ss",
        'out(p, d) :- customs{parcel: p, at: t, action: "hold"}, scan{parcel: p, depot: d, at: u}, t < u, u <= t + $W.',
        "SELECT b.p, b.d, b.t FROM customs a CROSS JOIN scan b WHERE a = 'hold' AND b.p = a.p AND b.t > a.t AND b.t <= a.t + $W",
    ),
    rescanned=(
        "sst",
        'out(p, d, t) :- $A, scan{parcel: p, depot: d, at: u, status: "$S"}, t < u, u <= t + $W.',
        "SELECT * FROM (SELECT p, d, t, (SELECT min(b.t) FROM scan b WHERE b.p = a.p AND b.d = a.d AND b.s = '$S' AND b.t > a.t AND b.t <= a.t + $W) f FROM scan a WHERE g < $G) WHERE f NOT NULL",
    ),
    reached=(
        "sss",
        "out(p, a, b) :- dispatch{parcel: p, depot: a, next: b}.\nout(p, a, c) :- out(p, a, b), out(p, b, c).",
        "WITH RECURSIVE h(p, a, b, f) AS (SELECT p, d, n, t FROM dispatch UNION SELECT h.p, a, n, max(f, t) FROM h CROSS JOIN dispatch e WHERE e.p = h.p AND e.d = b) SELECT * FROM h",
    ),
    long_haul=(
        "sts",
        ".decl h(p: symbol, t: time, b: symbol, l: time, n: number)\nh(p, t, b, t, 1) :- dispatch{parcel: p, next: b, at: t}.\n"
        "h(p, t, c, u, n + 1) :- h(p, t, b, l, n), dispatch{parcel: p, depot: b, next: c, at: u}, l < u, u <= t + $W, n < 4.\nout(p, t, b) :- h(p, t, b, _, n), n >= 2.",
        "WITH RECURSIVE h(p, o, b, l, k) AS (SELECT p, t, n, t, 1 FROM dispatch UNION SELECT h.p, o, n, t, k + 1 FROM h CROSS JOIN dispatch e "
        "WHERE e.p = h.p AND e.d = b AND t > l AND t <= o + $W AND k < 4) SELECT p, o, b, l FROM h WHERE k >= 2",
    ),
    contained=(
        "st",
        ".decl inside(i: symbol, c: symbol, f: time, l: time)\ninside(i, c, t, t) :- packed{item: i, container: c, at: t}.\n"
        "inside(i, o, t, u) :- inside(i, c, t, l), packed{item: c, container: o, at: u}, l <= u, u <= t + $W.\n"
        "out(p, t) :- $A, !{ scan{parcel: p, at: u}, t < u, u <= t + $W }, !{ inside(p, c, f, l), t <= f, scan{parcel: c, at: u}, l < u, u <= t + $W }.",
        "WITH RECURSIVE h(p, c, f, l) AS (SELECT p, c, t, t FROM packed UNION SELECT h.p, e.c, f, t FROM h CROSS JOIN packed e WHERE e.p = h.c AND t >= l AND t <= f + $W), "
        "m AS MATERIALIZED (SELECT p, t FROM scan a WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.t > a.t AND b.t <= a.t + $W)) "
        "SELECT p, t, t + $W FROM m EXCEPT SELECT m.p, m.t, m.t + $W FROM m JOIN h USING (p) WHERE m.t <= f AND EXISTS (SELECT 1 FROM scan b WHERE b.p = h.c AND b.t > l AND b.t <= m.t + $W)",
    ),
    held=(
        "sst",
        '.state h(p: symbol)\n+h(p) @ t :- customs{parcel: p, at: t, action: "hold"}.\n-h(p) @ t :- customs{parcel: p, at: t, action: "release"}.\nout(p, d, t) :- $A, h(p) @ t.',
        "SELECT p, d, t, t FROM scan s WHERE g < $G AND (SELECT a FROM customs c WHERE c.p = s.p AND c.t < s.t ORDER BY c.t DESC, a LIMIT 1) = 'hold'",
    ),
    not_here=(
        "sst",
        '.state h(p: symbol, d: symbol)\n+h(p, d) @ t :- scan{parcel: p, depot: d, at: t, status: "arrive"}.\n-h(p, d) @ t :- scan{parcel: p, depot: d, at: t, status: "depart"}.\nout(p, d, t) :- $A, !h(p, d) @ t.',
        "SELECT p, d, t, t FROM scan a WHERE g < $G AND (SELECT s FROM scan b WHERE b.p = a.p AND b.d = a.d AND b.t < a.t AND s IN ('arrive', 'depart') ORDER BY b.t DESC, s LIMIT 1) IS NOT 'arrive'",
    ),
    stock=(
        "tn",
        '.state h(p: symbol)\n+h(p) @ t :- customs{parcel: p, at: t, action: "hold"}.\n-h(p) @ t :- customs{parcel: p, at: t, action: "release"}.\nout(w, n) :- tick($B, w), v = w + 1, n = count : { h(p) @ v }.',
        "SELECT w, (SELECT count(*) FROM (SELECT 1 FROM customs WHERE t <= w GROUP BY p HAVING max(iif(a = 'hold', t, NULL)) = max(t))), w FROM tick WHERE w % $B = 0",
    ),
    sessions=(
        "stt",
        ".decl o, c(p: symbol, t: time)\no(p, t) :- customs{parcel: p, at: t}, !{ customs{parcel: p, at: u}, t - $W <= u, u < t }.\n"
        "c(p, t) :- customs{parcel: p, at: t}, !{ customs{parcel: p, at: u}, t < u, u <= t + $W }.\nout(p, s, e) :- c(p, e), s = max u : { o(p, u), u <= e }.",
        "SELECT p, min(t), max(t), max(t) + $W FROM (SELECT *, sum(gap > $W) OVER (PARTITION BY p ORDER BY t) k FROM (SELECT p, t, coalesce(t - lag(t) OVER (PARTITION BY p ORDER BY t), 0) gap FROM customs)) GROUP BY p, k",
    ),
    page_once=(
        "st",
        "out(r, t) :- scan{route: r, at: t, grams: g}, g < $G, !{ out(r, s), t - $B <= s, s < t }.",
        "WITH RECURSIVE h(r, o) AS (SELECT r, min(t) FROM scan WHERE g < $G GROUP BY r UNION SELECT r, (SELECT t FROM scan b WHERE b.r = h.r AND g < $G AND t > o + $B ORDER BY t LIMIT 1) FROM h WHERE o NOT NULL) SELECT r, o, o FROM h WHERE o NOT NULL",
    ),
    quiet_region=(
        "sst",
        "out(n, r, w) :- region(_, n), allowed(r, _), tick($B, w), !{ region(d, n), scan{depot: d, route: r, at: t, grams: g}, g < $K0, w <= t, t < w + $B }.",
        "SELECT name, r, w, w + $B - 1 FROM region, allowed, tick WHERE w % $B = 0 EXCEPT SELECT name, r, t / $B * $B, t / $B * $B + $B - 1 FROM scan JOIN region USING (d) WHERE g < $K0",
    ),
    ticked_count=(
        "stn",
        "out(d, w, n) :- region(d, _), tick($B, w), n = count : { scan{depot: d, at: t}, w <= t, t < w + $B }.",
        "SELECT d, w, coalesce(n, 0), w + $B - 1 FROM region JOIN tick LEFT JOIN (SELECT d, t / $B * $B w, count(*) n FROM scan GROUP BY 1, 2) USING (d, w) WHERE w % $B = 0",
    ),
    status=(
        "sts",
        ".state h(p: symbol, s: symbol)\n+h(p, s) @ t :- scan{parcel: p, status: s, at: t}.\n-h(p, s) @ t :- scan{parcel: p, at: t}, h(p, s) @ t.\nout(p, t, s) :- customs{parcel: p, at: t}, h(p, s) @ t.",
        "SELECT a.p, a.t, c.s, a.t FROM customs a CROSS JOIN scan c WHERE c.p = a.p AND c.t = (SELECT max(b.t) FROM scan b WHERE b.p = a.p AND b.t < a.t)",
    ),
    whereabouts=(
        "stn",
        ".state h(p: symbol, d: symbol)\n+h(p, d) @ t :- customs{parcel: p, depot: d, at: t}.\n-h(p, d) @ t :- customs{parcel: p, at: t}, h(p, d) @ t.\n"
        "out(d, w, n) :- region(d, _), tick($B, w), v = w + 1, n = count : { h(p, d) @ v }.",
        "SELECT d, w, (SELECT count(DISTINCT p) FROM customs a WHERE a.d = region.d AND t <= w AND NOT EXISTS (SELECT 1 FROM customs b WHERE b.p = a.p AND b.t > a.t AND b.t <= w)), w FROM region, tick WHERE w % $B = 0",
    ),
    lost=(
        "ss",
        "out(p, d) :- $A, !{ scan{parcel: p, at: u}, t < u, u <= t + $W }.",
        "SELECT p, d, t + $W FROM scan a WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.t > a.t AND b.t <= a.t + $W)",
    ),
    left_region=(
        "sst",
        "out(p, n, t) :- $A, region(d, n), !{ region(e, n), scan{parcel: p, depot: e, at: u}, t < u, u <= t + $W }.",
        "SELECT p, name, t, t + $W FROM scan a JOIN region m USING (d) WHERE g < $G AND NOT EXISTS (SELECT 1 FROM scan b CROSS JOIN region e USING (d) WHERE e.name = m.name AND b.p = a.p AND b.t > a.t AND b.t <= a.t + $W)",
    ),
    unreleased=(
        "st",
        'out(p, t) :- customs{parcel: p, at: t, action: "hold"}, !{ dispatch{parcel: p, at: u, next: n}, scan{parcel: p, depot: n, at: v}, t < u, u < v, v <= t + $W }.',
        "SELECT p, t, t + $W FROM customs a WHERE a = 'hold' AND NOT EXISTS (SELECT 1 FROM dispatch e CROSS JOIN scan b WHERE e.p = a.p AND b.p = a.p AND b.d = e.n AND a.t < e.t AND e.t < b.t AND b.t <= a.t + $W)",
    ),
    idle_bag=(
        "sst",
        "out(i, c, t) :- packed{item: i, container: c, at: t}, !{ scan{parcel: c, at: u}, t < u, u <= t + $W }, !{ scan{parcel: i, at: u}, t - $W <= u, u < t - 1 }.",
        "SELECT p, c, t, t + $W FROM packed a WHERE NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.c AND b.t > a.t AND b.t <= a.t + $W) AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.p = a.p AND b.t >= a.t - $W AND b.t < a.t - 1)",
    ),
    lingered=(
        "st",
        "out(p, t) :- $A, m = max u : { scan{parcel: p, at: u}, u <= t + $W }, m > t + $W / 2.",
        "SELECT * FROM (SELECT p, t, (SELECT min(b.t) FROM scan b WHERE b.p = a.p AND b.t > a.t + $W / 2 AND b.t <= a.t + $W) f FROM scan a WHERE g < $G) WHERE f NOT NULL",
    ),
    fine_counts=(
        "ssstn",
        '.decl h(p: symbol, d: symbol, r: symbol, s: symbol, w: time)\nh(p, d, r, s, w) :- scan{parcel: p, depot: d, route: r, status: s, at: t}, s != "$S", w = bucket(t, $B).\n'
        "out(d, r, s, w, n) :- h(_, d, r, s, w), n = count : { h(_, d, r, s, w) }.",
        "SELECT d, r, s, t / $B * $B w, count(DISTINCT p), t / $B * $B + $B - 1 FROM scan WHERE s != '$S' GROUP BY d, r, s, w",
    ),
    depot_weight=(
        "stn",
        "out(d, w, n) :- scan{depot: d, at: t}, w = bucket(t, $B), n = sum g : { scan{depot: d, at: u, grams: g}, bucket(u, $B) = w }.",
        "SELECT d, t / $B * $B w, sum(g), t / $B * $B + $B - 1 FROM scan GROUP BY d, w",
    ),
    cut_off=(
        "ts",
        '.decl h(w: time, a: symbol, b: symbol)\nh(w, a, b) :- dispatch{depot: a, next: b, at: t}, t % 50 = 1, w = bucket(t, $B).\nh(w, a, c) :- h(w, a, b), h(w, b, c).\nout(w, d) :- tick($B, w), region(d, _), !h(w, "d002", d).',
        "WITH RECURSIVE e AS MATERIALIZED (SELECT DISTINCT t / $B * $B w, d, n FROM dispatch WHERE t % 50 = 1), h(w, b) AS (SELECT w, n FROM e WHERE d = 'd002' UNION SELECT w, n FROM h JOIN e USING (w) WHERE d = b) "
        "SELECT w, d, w + $B - 1 FROM tick, region WHERE w % $B = 0 EXCEPT SELECT w, b, w + $B - 1 FROM h",
    ),
    one_bag=(
        "stn",
        'out(d, t, n) :- scan{parcel: "B$K0", depot: d, at: t}, n = count : { scan{parcel: "B$K0", depot: d, at: u}, t - $W <= u, u <= t }.',
        "SELECT d, t, (SELECT count(*) FROM scan b WHERE b.p = a.p AND b.d = a.d AND b.t >= a.t - $W AND b.t <= a.t), t FROM scan a WHERE p = 'B$K0'",
    ),
    lanes=("sst", "out(d, n, w) :- dispatch{depot: d, next: n, at: t}, w = bucket(t, $B).", "SELECT d, n, t / $B * $B, t FROM dispatch"),
    awaited=(
        "sst",
        'out(p, d, w) :- customs{parcel: p, depot: d, at: t, action: "hold"}, tick($B, w), t < w, w <= t + $W, !{ customs{parcel: p, depot: d, at: u}, t < u, u <= w }.',
        "SELECT p, d, w, w FROM customs h CROSS JOIN tick WHERE a = 'hold' AND w % $B = 0 AND t < w AND w <= t + $W AND NOT EXISTS (SELECT 1 FROM customs b WHERE b.p = h.p AND b.d = h.d AND b.t > h.t AND b.t <= w)",
    ),
    page_parcel=(
        "st",
        "out(p, t) :- customs{parcel: p, at: t}, !{ out(p, s), t - $W <= s, s < t }.",
        "WITH RECURSIVE h(p, o) AS (SELECT p, min(t) FROM customs GROUP BY p UNION SELECT p, (SELECT min(t) FROM customs b WHERE b.p = h.p AND t > o + $W) FROM h WHERE o NOT NULL) SELECT p, o, o FROM h WHERE o NOT NULL",
    ),
)


class Program:
    """One deployment or question, and what has been heard of it."""

    def __init__(s, run, family, start=None, since=None):
        rng, u, (types, rules, sql, *slack) = run.rng, run.unit, FAMILIES[family]
        v = dict(
            W=rng.choice([1, 2, 3, 6, 8]) * u, B=rng.choice([1, 1, 2, 4]) * u, G=rng.choice(run.shares), K=rng.randint(2, 4), S=rng.choice(STATUSES)
        )
        v.update(B3=3 * v["B"], K0=10 * v["K"], A="scan{parcel: p, depot: d, at: t, grams: g}, g < %d" % v["G"])
        columns = ", ".join(f"c{i}: " + dict(s="symbol", t="time", n="number")[k] for i, k in enumerate(types))
        s.source = f".decl out({columns})\n.output out\n" + string.Template(rules).substitute(v) + "\n"
        s.sql, s.slack = string.Template(sql).substitute(v), 1 + sum(v[k] for k in slack)
        s.name, s.start, s.since = f"{family}-{next(run.numbers)}", start, since
        if "tick(" in rules and start is None and since is None:
            s.start = run.begin - 1
        s.seen, s.through, s.expired, s.twice, s.history, s.seals, s.ended = {}, NEVER, NEVER, [], [], [], False

    def query(s):
        return "".join(f"&{k}={v}" for k, v in dict(start=s.start, since=s.since).items() if v is not None)

    def follow(s, run):
        """Subscribes, and goes on at any node. Notes for each answer the `progress` that came before it."""
        cursor = None
        while not run.over and not s.ended:
            here = set()
            for event, at, data in run.f.events(random.choice(run.f.tallies), s.name, 3600, cursor, stop=lambda: run.over, quiet=16):
                if event == "answer":
                    row = tuple(data["row"].values())
                    if row in here:
                        s.twice.append(row)
                    here.add(row)
                    s.seen.setdefault(row, s.through)
                    if data["seal"]["id"] and random.random() * len(here) < 1 and len(s.seals) < 20:
                        s.seals.append(data["seal"])
                elif event == "progress":
                    s.through = max(s.through, data["through"])
                elif event == "expired":
                    s.expired = max(s.expired, data["through"])
                cursor = at or cursor
            time.sleep(0.5)


class Depots(Fleet):
    """A fleet with this comparison's own schema."""

    def __init__(s, schema, statics, *options):
        s.root = Path(tempfile.mkdtemp(prefix="differential-"))
        s.dir = s.root / "fleet"
        s.children, s.tls = [], None
        (s.root / "schema.dl").write_text(schema)
        for name, rows in statics.items():
            (s.root / f"{name}.facts").write_text("".join(f"{a}\t{b}\n" for a, b in rows))
        atexit.register(s.down)
        s.up("--schema", s.root / "schema.dl", "--static", s.root, *options)


class Run:
    def __init__(s, o):
        s.o, s.rng, s.numbers = o, random.Random(o.seed), iter(range(10**6))
        s.wall = o.clock == "wall"
        s.unit = 2000 if s.wall else 3_600_000
        s.shares = [max(1, min(1000, n * 1000 // o.scans)) for n in (1500, 4000, o.most_answers)]
        s.everyone = [f"d{i:03}" for i in range(o.depots + 2)]
        s.statics = dict(
            region=[(d, f"N{i % 3}") for i, d in enumerate(s.everyone)], allowed=[(r, (1 + i % 7) * s.unit + i) for i, r in enumerate(ROUTES[1:])]
        )
        options = [
            "--depots",
            o.depots,
            "--tallies",
            o.tallies,
            "--shards",
            o.shards,
            "--clock",
            o.clock,
            "--tally-heap",
            o.tally_heap,
            "--memory-quota",
            o.memory_quota,
        ]
        if s.wall:
            options += ["--allowance", "2s"]
        if o.proxy:
            options += ["--proxy"]
        s.f = Depots(SCHEMA.replace("BLIND", "blinded" if o.blinded else ""), s.statics, *options)
        if o.proxy:
            urllib.request.urlopen(urllib.request.Request(s.f.c["proxy"] + "/faults", json.dumps(DAMAGE).encode(), method="PUT"), timeout=10)
        s.begin = (now() // s.unit + 5) * s.unit if s.wall else 1_800_000_000_000
        s.closed = {d: s.begin - 1 for d in s.everyone[: o.depots]}
        s.facts, s.batches = {k: set() for k in TABLES}, []
        s.programs, s.problems, s.count, s.over, s.fed = [], [], collections.Counter(), False, False

    def admin(s, method, path, body=None, seconds=40):
        return s.f.insist(s.rng.sample(s.f.tallies, len(s.f.tallies)), method, path, body, token=s.f.admin, timeout=30, seconds=seconds)

    def retain(s, facts, answers):
        assert s.admin("PUT", "/v1/retention", dict(facts_ms=facts or None, answers_ms=answers or None)).status == 200

    def floor(s):
        return now() - 3000 if s.wall else min(s.closed.values())

    # The facts.

    def journeys(s):
        """Gives, for each round, its facts with times from 0. Some are sent long before their time, and a few parcels are hot."""
        rng, u, rounds, scans = random.Random(s.o.seed), s.unit, collections.defaultdict(list), 0
        end = s.o.rounds * u

        def put(stream, p, d, t, *rest):
            ahead = rng.choice([1, 3, 12, 30]) if rng.random() < s.o.ahead else 0
            if t < end + 4 * u:
                rounds[min(max(0, t // u - ahead), s.o.rounds - 1)].append((stream, p, d, t, *rest))

        while scans < s.o.scans:
            hot, bag = scans < s.o.scans // 25, rng.random() < 0.05
            p = f"B{rng.randrange(s.o.scans // 100)}" if bag else rng.choice(NAMES) % scans
            t, d, r = rng.randrange(u if hot else end), rng.choice(s.everyone), rng.choice(ROUTES)
            due = t + rng.randrange(-u, 12 * u) * rng.choice([1] * 80 + [4] * 19 + [-(2**30), 2**30])
            if rng.random() < s.o.ahead / 20:
                rounds[t // u].append(("scan", p, d, t + 10**12, r, "out", due, 999))
            for _ in range(rng.choice([150, 600, 2000]) if hot else rng.randint(1, 9)):
                if t >= end + 4 * u:
                    break
                if rng.random() < 0.1:
                    t = -(-t // u) * u - rng.randint(0, 1)
                put("scan", p, d, max(t, 0), r, rng.choice(STATUSES), due, rng.randrange(1000))
                scans += 1
                if rng.random() < 0.08:
                    put("customs", p, d, max(t, 0), rng.choice(["hold", "release"]))
                if rng.random() < 0.08 and not hot:
                    put("packed", p, d, t + 1, f"B{rng.randrange(s.o.scans // 100)}")
                if rng.random() < 0.4:
                    there = rng.choice(s.everyone)
                    if not hot and rng.random() < 4 * s.shares[2] / 1000:
                        put("dispatch", p, d, t + 1, there)
                    d = there
                gap = rng.choice([0, 1, u, 2 * u, rng.randrange(u // 10), rng.randrange(u), rng.randrange(4 * u), rng.randrange(14 * u)])
                t += rng.randrange(u // 20) * (100 if rng.random() < 0.003 else 1) if hot else gap
        return rounds

    def at_depot(s, d, path, body, **k):
        return s.f.insist(s.f.site(d), "POST", path, body, timeout=30, seconds=90, **k)

    def post(s, d, stream, facts):
        body = lines(dict(zip(COLUMNS[stream].split(), x)) for x in facts)
        r = s.at_depot(d, f"/v1/facts/{stream}" + ("?late=keep&time_unit=ms" if s.wall else ""), body)
        if r.status != 200:
            raise RuntimeError(f"{d} did not take its facts: {r}")
        late = set(r.json.get("late", []))
        s.facts[stream].update(x for i, x in enumerate(facts) if i not in late)
        s.batches.append((d, stream, body))

    def close(s, d, through, **more):
        if through <= s.closed[d]:
            return
        r = s.at_depot(d, "/v1/close", dict(through=through, **more), token=s.f.admin)
        if r.status != 200:
            raise RuntimeError(f"{d} did not close: {r}")
        s.closed[d] = through

    def feed(s, rounds):
        rng, u, began = random.Random(s.o.seed + 1), s.unit, time.time()
        leaver, holiday = s.everyone[:2]
        stands, waiting = {}, collections.defaultdict(list)
        for i in range(s.o.rounds):
            time.sleep(max(0, (s.begin + i * u) / 1000 + 1.5 - time.time() if s.wall else began + i * s.o.seconds / s.o.rounds - time.time()))
            for stream, p, d, t, *rest in rounds[i]:
                if stream == "scan":
                    rest[2] += s.begin
                waiting[d].append((stream, (p, d, s.begin + t, *rest)))
            for d in rng.sample(list(s.closed), len(s.closed)):
                if not s.wall and rng.random() < 0.03:
                    stands[d] = i + rng.randint(1, 6)
                if stands.get(d, 0) > i and i < s.o.rounds - 1:
                    continue
                due = [(stream, x) for stream, x in waiting.pop(d, []) if x[2] > s.closed[d]]
                for stream in TABLES:
                    if facts := [x for k, x in due if k == stream]:
                        s.post(d, stream, facts)
                some = dict(streams=rng.sample(list(TABLES), 2)) if rng.random() < 0.3 else {}
                if not s.wall:
                    s.close(d, s.begin + (i + 1) * u - rng.choice([1, 1, 2, u // 2, u + 1]), **some)
            d, stream, body = rng.choice(s.batches)
            if not s.wall:
                s.at_depot(d, f"/v1/facts/{stream}", body)
            if s.o.roster and i == s.o.rounds // 3:
                s.close(holiday, s.begin + (i + 12) * u - 1, **(dict(ahead=True) if s.wall else {}))
            if s.o.roster and i == s.o.rounds * 2 // 3:
                s.close(leaver, FOR_EVER)

    # What happens meanwhile. A disk is lost only while every node is whole.

    def deploy(s, family, start=None, since=None):
        p = Program(s, family, start, since)
        options = f"local_work={s.rng.choice(['depots', 'shards'])}&priority={s.rng.choice(['normal'] * 4 + ['critical', 'background'])}"
        r = s.admin("PUT", f"/v1/programs/{p.name}?force=true&{options}{p.query()}", p.source)
        s.count[f"deploy {r.status}"] += 1
        if r.status == 422 and "expired_through" not in r.json:
            say("refused:", p.name, r)
        if r.status not in (200, 201):
            return
        p.start = r.json["start"]
        p.history.append(options)
        s.programs.append(p)
        threading.Thread(target=p.follow, args=(s,), daemon=True).start()

    def question(s, family):
        p = Program(s, family, s.rng.choice([None, s.floor() - s.rng.randrange(6 * s.unit)]))
        p.ended = True
        r = s.f.ask(s.rng.choice(s.f.tallies), "POST", f"/v1/ask?progress=true{p.query()}", p.source, timeout=30)
        said = [json.loads(x) for x in r.body.splitlines()] if r.status == 200 else [{}]
        s.count["ask " + ("done" if said[-1].get("done") else "broken off" if r.status in (0, 200) else str(r.status))] += 1
        if not said[-1].get("done"):
            return
        p.seen, asked = {tuple(a["row"].values()): NEVER for a in said if "row" in a}, said[0]["question"]
        p.start, p.since, p.through = asked.get("start"), asked.get("since"), asked.get("through") or NEVER
        s.programs.append(p)

    def analysts(s):
        while not s.fed:
            time.sleep(1)
            act, family = s.rng.choice(["add", "add", "since", "ask", "replace", "priority", "priority", "remove"]), s.rng.choice(s.o.families)
            p = s.rng.choice([p for p in s.programs if not p.ended])
            if act == "add" and not (s.o.retain or s.wall) and s.rng.random() < 0.6:
                s.deploy(family)
            elif act == "add":
                s.deploy(family, start=s.floor() + s.rng.randrange(-6 * s.unit, 2 * s.unit))
            elif act == "since":
                s.deploy(family, since=s.floor() - s.rng.randrange(8 * s.unit))
            elif act == "ask":
                s.question(family)
            elif act == "remove":
                if s.rng.random() < 0.5:
                    p.ended = True
                    s.admin("DELETE", f"/v1/programs/{p.name}")
                    s.count[act] += 1
            else:
                if act == "replace":
                    # An edit of comments would make no version.
                    r = s.admin("PUT", f"/v1/programs/{p.name}?replace=true", p.source.replace(" :- ", f" :- {next(s.numbers)} >= 0, "), 3)
                else:
                    r = s.admin("PUT", f"/v1/programs/{p.name}/priority", dict(priority=s.rng.choice(["normal", "critical", "background"])), 3)
                s.count[f"{act} {r.status}"] += 1
                p.history.append(f"{act} {r.status} near {p.through - s.begin}")

    def well(s, seconds):
        return until(lambda: s.f.dead() or not s.f.sick(whole=True), seconds, 0.5) and not s.f.dead()

    def operators(s):
        rng, f, newcomers = random.Random(s.o.seed + 2), s.f, s.everyone[-2:] if s.o.roster else []
        while not until(lambda: s.fed, rng.uniform(2, 7)):
            act = rng.choice(s.o.faults + ["join"] * 2 * bool(newcomers) or ["nothing"])
            if act == "join":
                d = newcomers.pop(0)
                tallymark("add-depot", "--dir", f.dir, d)
                f.reload()
                f.start(*f.site(d))
                listed = lambda: [x for x in s.admin("GET", "/v1/depots").json.get("depots", []) if x["depot"] == d and x["admitted"]]
                if not until(listed, 60):
                    raise RuntimeError(f"{d} was not admitted")
                s.closed = {**s.closed, d: max(listed()[0].get("joined_at") or 0, s.begin - 1)}
                say("join", d, "at", (s.closed[d] - s.begin) / s.unit)
            elif act == "pause":
                node = rng.choice(list(f.nodes))
                say(act, node)
                f.signal([node], signal.SIGSTOP)
                time.sleep(rng.uniform(1, 8))
                f.signal([node], signal.SIGCONT)
            elif act == "move":
                say(act, s.admin("PUT", f"/v1/shards/{rng.randrange(s.o.shards)}", dict(twins=rng.sample(f.tallies, 2))).status)
            elif act != "nothing":
                site, tally = f.site(rng.choice(list(s.closed))), [rng.choice(f.tallies)]
                nodes = dict(tally=tally, wipe=tally, rewind=tally, tallies=f.tallies, site=site, member=[rng.choice(site)], all=list(f.nodes))[act]
                loses_disk, data, copy = act in ("wipe", "member", "rewind"), Path(f.nodes[nodes[0]]["data"]), f.root / f"copy-{nodes[0]}"
                while loses_disk and not s.well(5):
                    if s.fed or f.dead():
                        return
                say(act, *nodes, "at", round((s.floor() - s.begin) / s.unit))
                f.kill(*nodes)
                if act == "tallies":
                    for n in nodes:
                        (f.root / f"copy-{n}").exists() or shutil.copytree(f.nodes[n]["data"], f.root / f"copy-{n}")
                if loses_disk:
                    f.wipe(nodes[0])
                if act == "rewind" and copy.exists():
                    shutil.copytree(copy, data, dirs_exist_ok=True)
                time.sleep(rng.uniform(0, 2))
                f.start(*nodes)
                until(lambda: not f.dead(), 20)
                while loses_disk and not s.well(5):
                    if s.fed or f.dead():
                        return
            s.count[act] += 1
            if not until(lambda: not f.dead(), 20):
                return
            if rng.random() < 0.7:
                until(lambda: s.fed or not f.sick(), 30, 0.5)

    def thread(s, work):
        def guarded():
            try:
                work()
            except Exception as e:
                s.problems.append(f"{work.__name__}: {e!r}")

        t = threading.Thread(target=guarded, daemon=True)
        t.start()
        return t

    def live(s):
        rounds = s.journeys()
        for family in (s.o.families * s.o.programs)[: s.o.programs]:
            s.deploy(family, start=s.begin - 1 if s.wall else None)
        s.retain(s.o.retain * s.unit, s.o.retain_answers * s.unit)
        if s.wall:
            s.begin = max(s.begin, (now() // s.unit + 1) * s.unit)
        threads = [s.thread(s.analysts), s.thread(s.operators)]
        try:
            s.feed(rounds)
        except RuntimeError as e:
            s.problems.append(str(e))
        s.fed = True
        say("the facts are in")
        for t in threads:
            t.join(45)
        s.end = s.begin + (s.o.rounds + (4 if s.wall else 16)) * s.unit
        if not s.wall and not s.f.dead():
            for d in s.closed:
                s.close(d, s.end)
        deadline = time.time() + s.o.patience
        while True:
            stopped = {p["name"]: p["suspended"] for p in s.admin("GET", "/v1/programs", seconds=5).json.get("programs", []) if p.get("suspended")}
            behind = [p for p in s.programs if not p.ended and p.through < s.end and p.name not in stopped]
            if not behind or time.time() > deadline or s.f.dead():
                break
            time.sleep(1)
        s.over = True
        s.problems += [f"{n} has ended: {s.f.grep(n, 'HALTING', 'OutOfMemory', width=1500)}" for n in s.f.dead()]
        s.problems += [f"{name} is suspended: {why}" for name, why in stopped.items()]
        if behind:
            s.problems.append(f"{len(behind)} stand still: {[(p.name, (p.through - s.begin) / s.unit) for p in behind[:6]]} {s.f.sick(True)}")
        s.count["MiB spilled"] = max(s.f.ask(n, "GET", "/v1/stats", token=s.f.admin).json.get("scratch_bytes", 0) for n in s.f.tallies) >> 20

    # The judgement.

    def stored(s, p, node):
        """What one node holds of a program, in the form of a subscriber's record."""
        rows, through, expired, after = {}, NEVER, NEVER, ""
        while True:
            r = s.f.insist(node, "GET", f"/v1/programs/{p.name}/rows?limit=10000{after}", timeout=30, seconds=2)
            page = r.json
            if r.status != 200:
                s.count[f"rows {r.status}"] += 1
                if r.status not in (0, 429, 503):
                    s.problems.append(f"a page of {p.name} was refused at {node}: {r}")
                break
            rows.update((tuple(a["row"].values()), NEVER) for a in page["answers"])
            through, expired = max(through, page.get("through", NEVER)), max(expired, page.get("expired_through", NEVER))
            if not page["more"]:
                break
            after = "&after=" + page["next"]
        return rows, through, expired

    def model(s):
        db = sqlite3.connect(":memory:")
        ticks = [(w,) for w in range(s.begin - 40 * s.unit, (now() + 60_000 if s.wall else s.end) + 1, s.unit)]
        for name, columns, rows in [
            *((f"all_{k}", c, s.facts[k]) for k, c in TABLES.items()),
            ("all_tick", "w", ticks),
            ("region", "d, name", s.statics["region"]),
            ("allowed", "r, n", s.statics["allowed"]),
        ]:
            db.execute(f"CREATE TABLE {name} ({columns})")
            db.executemany(f"INSERT INTO {name} VALUES ({','.join('?' * len(columns.split(',')))})", rows)
        for k in TABLES:
            db.execute(f"CREATE INDEX by_parcel_{k} ON all_{k} (p, t)")
        db.execute("CREATE INDEX by_route ON all_scan (r, t)")
        return db

    def expected(s, db, p):
        for k in [*TABLES, "tick"]:
            db.executescript(
                f"DROP VIEW IF EXISTS {k}; CREATE VIEW {k} AS SELECT * FROM all_{k} WHERE +{'w' if k == 'tick' else 't'} >= {p.since or 0}"
            )
        final = {}
        for row in db.execute(p.sql):
            final[row[:-1]] = min(row[-1], final.get(row[:-1], FOR_EVER))
        return final

    def audit(s):
        """Each depot holds every fact that has not expired, once. Seals name closes that cover their needs, with true counts."""
        clocks, gone = collections.defaultdict(list), s.admin("GET", "/v1/retention", seconds=3).json.get("expired_through") or NEVER
        for stream, facts in s.facts.items():
            for x in facts:
                clocks[x[1], stream].append(x[2])
            for d in s.closed:
                clocks[d, stream].sort()
                r = s.f.insist(s.f.site(d), "GET", f"/v1/facts/{stream}", timeout=30, seconds=3)
                if r.status != 200:
                    s.count[f"audit {r.status}"] += 1
                    continue
                held = collections.Counter(tuple(json.loads(x)[c] for c in COLUMNS[stream].split()) for x in r.body.splitlines())
                gone = s.admin("GET", "/v1/retention", seconds=3).json.get("expired_through") or gone
                wrong = [x for x, n in held.items() if n > 1 or x not in facts] + [x for x in facts if x[1] == d and x[2] > gone and x not in held]
                said = s.f.ask(s.f.site(d)[0], "GET", f"/v1/counts/{stream}?through={s.end}", token=s.f.analyst).json
                if (
                    said.get("held") is not None
                    and said.get("expired_through", 0) <= s.end
                    and said["held"] + said["expired"] != bisect.bisect_right(clocks[d, stream], s.end)
                ):
                    wrong.append(said)
                s.count["facts expired"] += len(clocks[d, stream]) - len(held)
                if wrong:
                    s.problems.append(f"{d} has {len(wrong)} facts of {stream} twice, falsely or not at all, as {wrong[0]}")
        for p, seal in ((p, seal) for p in s.programs if not p.ended for seal in p.seals):
            r = s.admin("GET", "/v1/seals/" + seal["id"], seconds=0)
            s.count[f"seals {r.status}"] += 1
            if r.status == 410 and s.o.retain_answers:
                continue
            marks = {(m["depot"], m["stream"]): m for m in r.json.get("marks", [])}
            wrong = [m for k, m in marks.items() if m["count"] != bisect.bisect_right(clocks[k], m["through"])]
            for need in seal["needs"]:
                for d in s.closed if need["depots"] == "all" else need["depots"]:
                    k = d, need["stream"]
                    if marks[k]["through"] < need["through"] if k in marks else bisect.bisect_right(clocks[k], need["through"]):
                        wrong.append(k)
            if wrong:
                s.problems.append(f"a seal of {p.name} is wrong in {wrong[:2]}: {seal['needs']} {r}")
            if s.count["seals 503"] > 3:
                break

    def judge(s):
        if s.o.perturb:
            s.facts["scan"].remove(min(x for x in s.facts["scan"] if x[2] > s.begin + s.unit))
        db, dead = s.model(), s.f.dead()
        for p in s.programs:
            final = s.expected(db, p)
            records = {"subscriber": (dict(p.seen), p.through, p.expired)}
            if not p.ended:
                records.update((n, s.stored(p, n)) for n in s.rng.sample(s.f.tallies, 2) if n not in dead)
            for who, (seen, through, expired) in records.items():
                owed = {r: t for r, t in final.items() if t - p.slack > max(expired, NEVER if p.start is None else p.start) and t <= through}
                faults = dict(
                    false=[r for r in seen if r not in final],
                    missing=[r for r in owed if r not in seen],
                    after_its_progress=[r for r, t in owed.items() if seen.get(r, NEVER) >= t],
                    twice=p.twice if who == "subscriber" else [],
                )
                s.count["answers"] += len(seen)
                s.count["owed"] += len(owed)
                for kind, rows in faults.items():
                    if not rows:
                        continue
                    s.problems.append(f"{p.name} at {who}: {len(rows)} {kind} of {len(owed)}, as {[(r, final.get(r)) for r in sorted(rows)[:3]]}")
                    (s.f.root / f"{p.name}.{who}.{kind}").write_text(
                        f"{p.source}{p.query()} {p.history}\n" + lines([r, final.get(r)] for r in sorted(rows))
                    )
        if not dead:
            s.audit()
        if s.problems and not s.o.perturb:
            db.commit()
            db.backup(sqlite3.connect(s.f.root / "facts.sqlite"))


def main():
    a = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    a.add_argument("product")
    a.add_argument("--seed", type=int, default=1)
    # Shows that the comparison can fail. It is off because the run then must fail. Turn it on after
    # changing the comparison. The gain was not measured, and no journal entry covers this switch.
    a.add_argument("--perturb", action="store_true", help="hides one scan from the model, so that the run must fail")
    rng = random.Random(a.parse_known_args()[0].seed)
    for name, default in dict(
        depots=rng.choice([3, 4, 5]),
        tallies=rng.choice([3, 3, 4]),
        shards=rng.choice([1, 2, 4, 5]),
        blinded=rng.choice([1, 1, 0]),
        clock="manual",
        scans=150_000,
        most_answers=12_000,
        ahead=rng.choice([0.0, 0.001, 0.02]),
        rounds=48,
        seconds=90,
        patience=50,
        retain=rng.choice([0, 10, 20]),
        retain_answers=rng.choice([0, 0, 20]),
        memory_quota=rng.choice([8, 40]),
        roster=1,
        proxy=0,
        tally_heap="1g",
        programs=len(FAMILIES),
        families=",".join(FAMILIES),
        faults="tally,tallies,tallies,wipe,rewind,site,member,move,pause,all",
    ).items():
        a.add_argument("--" + name.replace("_", "-"), type=type(default), default=default, help=f"for this seed: {default}"[:60])
    o = a.parse_args()
    say(" ".join(f"{k}={v}" for k, v in vars(o).items() if k not in ("product", "families")))
    o.families, o.faults = o.families.split(","), [x for x in o.faults.split(",") if x]
    run = Run(o)
    say("fleet", run.f.dir)
    run.live()
    say("judging")
    run.judge()
    atexit.unregister(run.f.down)
    run.f.down()
    if not run.problems or o.perturb:
        shutil.rmtree(run.f.root)
    for x in run.problems[:40]:
        say(x)
    print(
        f"{'FAIL' if run.problems else 'PASS'} seed {o.seed}: {len(run.problems)} problems, {sum(map(len, run.facts.values()))} facts, "
        f"{len(run.programs)} programs, " + ", ".join(f"{k}: {n}" for k, n in sorted(run.count.items()))
    )
    sys.exit(1 if run.problems else 0)


if __name__ == "__main__":
    main()
