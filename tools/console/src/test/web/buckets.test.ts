import { expect, test } from "vitest";
import { buckets } from "../../main/web/ui/buckets";

const HOUR = 3_600_000;
const rows = (...pairs: [number | bigint, number][]) =>
  pairs.map(([at, n]) => ({ row: { at, n } }));

test("hourly rows get hourly bars, with gaps where there are none", () => {
  const hourly = rows([HOUR, 2], [HOUR, 3], [4 * HOUR, 7]);
  expect(buckets(hourly, "at")).toEqual({ from: HOUR, width: HOUR, totals: [2, 0, 0, 1] });
  expect(buckets(hourly, "at", "n")?.totals).toEqual([5, 0, 0, 7]);
});

test("any span of time has few bars, and for ever is left out", () => {
  const wide = buckets(rows([-8e15, 1], [8e15, 1], [2n ** 63n - 1n, 1]), "at")!;
  expect(wide.totals.length).toBeLessThanOrEqual(73);
  expect(wide.totals.reduce((a, b) => a + b)).toBe(2);
  expect(buckets([], "at")).toBeUndefined();
});
