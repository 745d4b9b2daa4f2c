import type { Cost, Depot, Fleet, Schema, Waiting } from "../api/types";
import { duration, isForEver } from "../format";

/** Depots are heard about once a second. */
export const SILENT_MS = 5_000;

/** Under a wall clock, depots close at slightly different moments. */
export const graceOf = (schema: Schema) => (schema.clock === "wall" || schema.live ? 15_000 : 0);

export const BANDS = {
  "on-time": "on time",
  minute: "under 1 min",
  minutes: "under 10 min",
  hour: "under 1 h",
  hours: "1 h or more",
  silent: "silent",
  refusing: "takes no facts",
  unknown: "not known",
  retired: "closed ahead, left or written off",
};
export type Band = keyof typeof BANDS;

export const isSilent = (depot: Depot) => (depot.silent_ms ?? 0) > SILENT_MS && !isRetired(depot);
export const takesNoFacts = (depot: Depot) =>
  depot.takes_facts === false && !isRetired(depot) && !isSilent(depot);
/** No answer waits for such a depot, so it may be switched off. */
const isRetired = ({ closes, closed_ahead_through, write_off }: Depot) =>
  !!write_off ||
  closed_ahead_through !== undefined ||
  (!!closes && Object.values(closes).every((close) => isForEver(close.through)));

/** One that has never closed what others have is furthest behind of all. */
export const lagOf = (depot: Depot) =>
  depot.behind_ms === null ? Infinity : (depot.behind_ms ?? 0);
export const lagText = (lag: number) => (lag === Infinity ? "never closed" : duration(lag));

export function bandOf(depot: Depot, schema: Schema): Band {
  const lag = lagOf(depot);
  if (isRetired(depot)) return "retired";
  if (!depot.closes) return "unknown";
  if (isSilent(depot)) return "silent";
  if (takesNoFacts(depot)) return "refusing";
  if (lag <= graceOf(schema)) return "on-time";
  return lag < 60_000 ? "minute" : lag < 600_000 ? "minutes" : lag < 3_600_000 ? "hour" : "hours";
}

export const isBehind = (depot: Depot, schema: Schema) =>
  isSilent(depot) || takesNoFacts(depot) || lagOf(depot) > graceOf(schema);

export const worstFirst = (a: Depot, b: Depot) =>
  lagOf(a) === lagOf(b) ? Number(isSilent(b)) - Number(isSilent(a)) : lagOf(b) - lagOf(a);

/** How far a depot could have closed a stream by now, even if all of them are stuck. */
export function dueOf(stream: string, fleet: Fleet, schema: Schema): number {
  const byClock =
    schema.clock === "wall" ? fleet.now - (schema.close_allowance_ms ?? 0) : -Infinity;
  return Math.max(fleet.due?.[stream] ?? fleet.leading[stream] ?? -Infinity, byClock);
}

/** A depot that has not closed this far is behind. */
export const surelyDue = (stream: string, fleet: Fleet, schema: Schema) =>
  dueOf(stream, fleet, schema) - graceOf(schema);

/** The depots that are known not to have closed all these streams that far. */
export function notClosed(fleet: Fleet, streams: string[], through: number | bigint): string[] {
  const known = streams.filter((stream) => fleet.leading[stream] != null);
  return fleet.depots
    .filter(
      ({ closes }) => closes && known.some((one) => (closes[one]?.through ?? -Infinity) < through),
    )
    .sort(worstFirst)
    .map(({ depot }) => depot);
}

export type Holder = Waiting & {
  /** When its close last moved, unless it is on the move. */
  stillSince?: number;
  /** Since when an answer has waited for it, if that is known. */
  since?: number;
  silent: boolean;
};

export const isOverdue = ({ stream, needed }: Waiting, fleet: Fleet, schema: Schema) =>
  needed <= surelyDue(stream, fleet, schema);

/** It has made the close that is needed, and is still reading its log for this program. */
const isOnlyReading = ({ stream, needed }: Waiting, depot?: Depot) =>
  !!depot && !isSilent(depot) && (depot.closes?.[stream]?.through ?? -Infinity) >= needed;

/**
 * A program that looks a day ahead always waits for every depot, which is nobody's fault. A depot
 * holds it back only if the time that is needed has come, and it has not closed that far or is silent.
 */
export function holdersOf(waiting: Waiting[], fleet: Fleet, schema: Schema): Holder[] {
  const depots = new Map(fleet.depots.map((depot) => [depot.depot, depot]));
  return waiting
    .filter((one) => isOverdue(one, fleet, schema) && !isOnlyReading(one, depots.get(one.depot)))
    .map((one) => {
      const depot = depots.get(one.depot);
      const close = depot?.closes?.[one.stream];
      const silent = !!depot && isSilent(depot);
      // One that has closed further than this program has heard is reading its log for it.
      const stands =
        close && (close.through ?? -1) <= one.through && fleet.now - close.since >= graceOf(schema);
      const stillSince = silent || stands ? close?.since : undefined;
      const since =
        schema.clock === "wall" ? one.needed + (schema.close_allowance_ms ?? 0) : stillSince;
      return { ...one, stillSince, since, silent };
    });
}

export const workUsed = (cost: Cost) => cost.work_owed / Math.max(1, cost.work_quota);
export const outputUsed = (cost: Cost) => cost.output_owed / Math.max(1, cost.output_quota);
export const quotaUsed = (cost?: Cost) => (cost ? Math.max(workUsed(cost), outputUsed(cost)) : 0);
export const quotaTone = (share: number) => (share >= 0.8 ? "bad" : share >= 0.4 ? "warn" : "info");
