import { readFileSync } from "node:fs";
import type { Page } from "playwright-core";
import type { Depot, Fleet, Program, Twin } from "../../main/web/api/types";

// Made-up replies for a fleet of Northgate's size. The pages, the schema and drafts are a real node's.

export const ANSWERS = 50_000;
const NOW = Date.parse("2026-03-03T14:20:00Z");
const HOUR = 3_600_000;
const STREAMS = ["scan", "dispatch", "packed", "customs"].flatMap((name) => [name, `${name}_late`]);
const many = <T>(length: number, make: (i: number) => T) =>
  Array.from({ length }, (_, i) => make(i));
const depotName = (i: number) => `d${String(i).padStart(3, "0")}`;
const MINUTES_BEHIND = new Map([
  [417, 144],
  [88, 72],
  [245, 31],
  [246, 28],
  [531, 12],
  [19, 6],
  [160, 4],
  [372, 2.5],
  [488, 1.5],
  [53, 0.7],
  [204, 0.5],
  [311, 0.4],
  [575, 0.3],
]);
const lagOf = (i: number) => (MINUTES_BEHIND.get(i) ?? 0) * 60_000;

const depots = many(600, (i): Depot => {
  const depot = depotName(i);
  const close = (name: string) => ({
    through: NOW - lagOf(i),
    since: NOW - lagOf(i),
    count: name.endsWith("_late") ? 0 : 400_000 + ((i * 7919) % 900_000),
  });
  return {
    depot,
    epoch: i % 97 === 3 ? 1 : 0,
    owner: `${depot}-a`,
    replica: `${depot}-b`,
    spares: i % 97 === 3 ? [] : [`${depot}-c`],
    admitted: true,
    closes: Object.fromEntries(STREAMS.map((name) => [name, close(name)])),
    behind_ms: lagOf(i),
    silent_ms: i === 417 ? lagOf(i) : 200,
    late_facts: i % 59 === 4 ? i : 0,
    backfilling: 0,
  };
});

const twins = many(8, (i): Twin => ({
  shard: i >> 1,
  node: `t${i % 4}`,
  state: i % 4 === 3 ? "catching up" : "current",
  programs: 3000,
  state_bytes: 2.1e9,
  backlog: i % 4 === 3 ? 84_000 : 0,
  entries: i % 4 === 3 ? 1.3e9 : 2e9,
  entries_known: 2e9,
}));

const fleet: Fleet = {
  now: NOW,
  leading: Object.fromEntries(STREAMS.map((name) => [name, NOW])),
  depots,
  tallies: many(4, (i) =>
    i < 3
      ? { node: `t${i}`, state: "serving" }
      : { node: "t3", state: "catching up", reason: "catching up with shard 1" },
  ),
  twins,
  troubles: [],
};

const programs = many(3000, (i): Program => ({
  name:
    i === 0
      ? "missing"
      : `${["missing_on_route", "no_deliveries", "not_received", "page_once"][Math.floor(i / 750)]}_${i}`,
  id: i,
  author: ["ann", "bob", "chidi", "dana"][i % 4]!,
  priority: i === 0 ? "critical" : "normal",
  start: NOW - 30 * 24 * HOUR - 20 * 60_000,
  first_start: NOW - 30 * 24 * HOUR - 20 * 60_000,
  since: 0,
  through: NOW - lagOf(417),
  answers: i === 0 ? ANSWERS : (i * 7919) % 4000,
  ...(i === 1234
    ? { suspended: "it worked for 4000000000 steps more than its input accounts for" }
    : {
        cost: {
          work: 9e6 + i * 31337,
          state_bytes: 4e5 + ((i * 104729) % 9e6),
          work_owed: i % 5 === 3 ? ((i * 17) % 40) * 1e8 : 0,
          work_quota: 4e9,
          output_owed: 0,
          output_quota: 2 ** 27,
        },
      }),
}));

const answers =
  many(ANSWERS, (i) => {
    const last_seen = NOW - 27 * HOUR - (ANSWERS - i) * 7_000;
    const row = {
      parcel: `NG${(i * 104729) % 1e9}`,
      depot: depotName((i * 7919) % 600),
      last_seen,
    };
    const seal = {
      id: "AwEA0P-yUgBzhIvz",
      needs: [{ stream: "scan", through: last_seen + 24 * HOUR, depots: "all" }],
    };
    return `event: answer\ndata: ${JSON.stringify({ relation: "missing", row, seal })}\n\n`;
  }).join("") + `event: progress\ndata: {"through":${NOW - lagOf(417)}}\n\n`;

export async function pretendLarge(page: Page) {
  const source = readFileSync("../../examples/northgate/programs/missing.dl", "utf8");
  const replies = {
    fleet,
    "fleet/programs": { programs },
    "programs/*": { source, stopped_twins: [], meters: { bytes_from_depots: 3.4e9 } },
    "programs/*/rows?limit=1": {
      outputs: {
        missing: [
          { name: "parcel", type: "symbol" },
          { name: "depot", type: "symbol" },
          { name: "last_seen", type: "time" },
        ],
      },
    },
    "programs/*/waiting": {
      depots: [...MINUTES_BEHIND.keys()].slice(0, 2).map((i) => ({
        depot: depotName(i),
        stream: "scan",
        through: NOW - lagOf(i),
        needed: NOW - lagOf(i) + 4_000,
      })),
    },
    "seals/*": {
      marks: depots.map(({ depot, closes }) => ({
        depot,
        stream: "scan",
        through: NOW - 3 * HOUR,
        count: closes!.scan!.count,
      })),
    },
  };
  for (const [path, json] of Object.entries(replies)) {
    await page.route(`**/v1/${path}`, (route) => route.fulfill({ json }));
  }
  // A reply that is routed must end, and a stream of answers must not.
  await page.addInitScript((answers) => {
    const real = fetch;
    const body = () =>
      new ReadableStream({ start: (stream) => stream.enqueue(new TextEncoder().encode(answers)) });
    window.fetch = async (url, init) =>
      String(url).endsWith("/answers") ? new Response(body()) : real(url, init);
  }, answers);
}
