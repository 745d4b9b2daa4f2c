import type { Row } from "../api/types";

const MINUTE = 60_000;
const DAY = 1_440 * MINUTE;
const WIDTHS = [
  ...[1, 10, 100, 1_000, 5_000, 15_000],
  ...[1, 5, 15, 30, 60, 180, 360, 720].map((minutes) => minutes * MINUTE),
  ...[1, 2, 7, 30, 365].map((days) => days * DAY),
];
const MOST_BARS = 72;

/** Dates end here, and some columns of times hold "for ever". */
const LAST_DATE = 8.64e15;

export type Buckets = { from: number; width: number; totals: number[] };

/** Counts the rows in each period of a round length, or adds up one of their columns. */
export function buckets(
  rows: readonly { row: Row }[],
  timeColumn: string,
  summed?: string,
): Buckets | undefined {
  const points = rows
    .map(({ row }) => [Number(row[timeColumn]), summed ? Number(row[summed]) : 1] as const)
    .filter(([at, value]) => Math.abs(at) <= LAST_DATE && Number.isFinite(value));
  if (points.length === 0) return undefined;
  const first = points.reduce((least, [at]) => Math.min(least, at), Infinity);
  const last = points.reduce((most, [at]) => Math.max(most, at), -Infinity);
  const least = (last - first) / (MOST_BARS - 1);
  // Hourly rows get hourly bars, however few there are.
  const step = WIDTHS.findLast((one) => one <= DAY && points.every(([at]) => at % one === 0)) ?? 1;
  const width = WIDTHS.find((one) => one >= Math.max(least, step)) ?? Math.ceil(least / DAY) * DAY;
  const from = Math.floor(first / width) * width;
  const totals = new Array<number>(Math.floor((last - from) / width) + 1).fill(0);
  for (const [at, value] of points) totals[Math.floor((at - from) / width)]! += value;
  return { from, width, totals };
}
