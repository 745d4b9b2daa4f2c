import type { Asked } from "../api/ask";
import { json } from "../api/http";
import type { Fleet, Schema } from "../api/types";
import { surelyDue } from "../why/lag";

export type Span = {
  start?: number;
  /** It is there if the span ends now, which the slowest depot may not have reached. */
  end?: number;
  /** Twins hear of closes only while some program runs, so a manual clock may have no known now. */
  hasNoNow?: boolean;
};

/** The span ends at `through`, or else now. Under a manual clock, now is the furthest close. */
export async function spanOf(
  length: number,
  through: string,
  streams: string[],
  schema: Schema,
): Promise<Span> {
  if (length === 0) return {};
  if (/^\d+(ms)?$/.test(through)) {
    return parseInt(through) < length ? {} : { start: parseInt(through) - length };
  }
  if (through) throw new Error("`through` takes a time in UTC, such as 2026-03-02 08:00.");
  const fleet = await json<Fleet>("fleet");
  const end = Math.max(...streams.map((stream) => surelyDue(stream, fleet, schema)));
  if (end === -Infinity) return { hasNoNow: true };
  return { start: (schema.clock === "wall" ? fleet.now : end) - length, end };
}

/** How much of its span a question that has ended covers. */
export function coverage({ start, through }: Asked, { end }: Span): "none" | "part" | "all" {
  if (through == null || (start != null && through <= start)) return "none";
  return end !== undefined && through < end ? "part" : "all";
}
