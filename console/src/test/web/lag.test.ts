import { expect, test } from "vitest";
import type { Fleet, Schema } from "../../main/web/api/types";
import { holdersOf } from "../../main/web/why/lag";

const HOUR = 3_600_000;
const manual: Schema = { clock: "manual", streams: [], statics: [], types: {} };
const wall: Schema = { ...manual, clock: "wall", close_allowance_ms: 1_000 };
const fleet: Fleet = {
  now: 30 * HOUR,
  leading: { scan: 25 * HOUR },
  depots: [],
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
