import { expect, test } from "vitest";
import type { Fleet, Schema } from "../../main/web/api/types";
import { holdersOf } from "../../main/web/why/lag";

const HOUR = 3_600_000;
const manual: Schema = { clock: "manual", streams: [], statics: [], references: [], types: {} };
const wall: Schema = { ...manual, clock: "wall", close_allowance_ms: 1_000 };
const fleet: Fleet = {
  now: 30 * HOUR,
  leading: { scan: 25 * HOUR },
  depots: [],
  troubles: [],
  tallies: [],
  twins: [],
};
const waiting = [
  { depot: "behind", stream: "scan", through: HOUR, needed: 24 * HOUR },
  { depot: "first", stream: "scan", through: 25 * HOUR, needed: 26 * HOUR },
];

test("a depot is not blamed for a time that none has closed", () => {
  expect(holdersOf(waiting, fleet, manual).map(({ depot }) => depot)).toEqual(["behind"]);
});

test("but under a wall clock it is, once that time has passed", () => {
  expect(holdersOf(waiting, fleet, wall).map(({ depot }) => depot)).toEqual(["behind", "first"]);
});

test("the office is blamed for a time that the fleet says is due", () => {
  const office = [{ depot: "office", stream: "account", through: HOUR, needed: 24 * HOUR }];
  const view = { ...fleet, leading: { account: HOUR }, due: { account: 25 * HOUR } };
  expect(holdersOf(office, view, manual).map(({ depot }) => depot)).toEqual(["office"]);
});

test("a silent depot stands still, even for a program that has never heard from it", () => {
  const closes = { scan: { through: HOUR, count: 0, since: 2 * HOUR } };
  const depot = {
    depot: "behind",
    epoch: 0,
    owner: "",
    replica: "",
    spares: [],
    admitted: true,
    closes,
  };
  const stillSince = (silent_ms: number) =>
    holdersOf(
      [{ ...waiting[0]!, through: -1 }],
      { ...fleet, depots: [{ ...depot, silent_ms }] },
      manual,
    )[0]!.stillSince;
  expect([stillSince(HOUR), stillSince(0)]).toEqual([2 * HOUR, undefined]);
});

test("a depot that has closed far enough, and is reading its log, is not blamed", () => {
  const closes = { scan: { through: 25 * HOUR, count: 0, since: 0 } };
  const depot = { depot: "behind", epoch: 0, owner: "", replica: "", spares: [], admitted: true };
  expect(holdersOf(waiting, { ...fleet, depots: [{ ...depot, closes }] }, manual)).toEqual([]);
});
