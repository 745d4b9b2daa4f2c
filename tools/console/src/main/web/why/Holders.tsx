import type { UseQueryResult } from "@tanstack/react-query";
import { Link } from "wouter";
import { useFleet, useIsReader, useSchema, useWaiting } from "../api/queries";
import { duration, listed } from "../format";
import { useSettled } from "../ui/Bits";
import { Notice } from "../ui/States";
import { graceOf, type Holder, holdersOf, isBehind, SILENT_MS } from "./lag";
import { lostShards, stallOf } from "./stall";

export const namesOf = (holders: Pick<Holder, "depot">[], most: number) =>
  listed([...new Set(holders.map((holder) => holder.depot))], most);

/** Unlike `isError`, it stays true while the next call is under way. */
const hasFailed = (query: UseQueryResult) => query.errorUpdatedAt > query.dataUpdatedAt;

/** The depots for which a pending answer waits, or else what stops all progress. */
type HoldUp = { holders: Pick<Holder, "depot">[]; detail: string } | { stall: string } | "unknown";

/**
 * Undefined if nothing holds the program up, and "asking" until that is known. Each call of
 * `waiting` is a question to every shard, so it is made only while some depot is behind.
 */
function useFleetHoldUp(
  name: string,
  enabled: boolean,
  pollMs?: number,
): HoldUp | "asking" | undefined {
  const view = useFleet(enabled);
  const [fleet, schema] = [view.data, useSchema(enabled).data];
  const lost = !!fleet && lostShards(fleet).length > 0;
  const ask = !!schema && !lost && !!fleet?.depots.some((depot) => isBehind(depot, schema));
  const waiting = useWaiting(name, enabled && ask, pollMs);
  if (hasFailed(view)) return "unknown";
  if (!fleet || !schema) return "asking";
  const failed = ask && hasFailed(waiting);
  const holders = ask && !failed ? holdersOf(waiting.data ?? [], fleet, schema) : [];
  const since = holders[0]?.since;
  if (holders.length > 0) {
    // Under a manual clock nothing says when the wait began.
    const what = schema.clock === "wall" ? "for" : "whose close has stood still for";
    const detail = since === undefined ? "" : `, ${what} ${duration(fleet.now - since)}`;
    return { holders, detail };
  }
  const stall = stallOf(fleet);
  if (stall) return { stall };
  return failed ? "unknown" : ask && !waiting.data ? "asking" : undefined;
}

/** A reader may not see the fleet, and learns only of the depots for which an answer waits too long. */
export function useHoldUp(name: string): HoldUp | undefined {
  const isReader = useIsReader();
  const ofFleet = useFleetHoldUp(name, !isReader);
  const waiting = useWaiting(name, isReader, 10_000, "?silence=true");
  const schema = useSchema(isReader).data;
  if (!isReader) return ofFleet === "asking" ? undefined : ofFleet;
  if (hasFailed(waiting)) return "unknown";
  const holders = waiting.data?.filter((one) => (one.silent_ms ?? 0) > SILENT_MS);
  if (holders?.length) return { holders, detail: ", from which nothing is heard" };
  const behind = waiting.data?.filter(
    ({ needed, due }) => !!schema && needed <= (due ?? -Infinity) - graceOf(schema),
  );
  return behind?.length ? { holders: behind, detail: "" } : undefined;
}

export function HeldBackCell({ name }: { name: string }) {
  // Rows that only scroll past do not ask.
  const holdUp = useFleetHoldUp(name, useSettled(true, 400, false), 10_000);
  if (holdUp === undefined) return <span className="muted">no depot</span>;
  if (holdUp === "asking") return <span className="muted">…</span>;
  if (holdUp === "unknown") return <span className="muted">not known</span>;
  return (
    <span className="late">
      {"stall" in holdUp ? holdUp.stall : namesOf(holdUp.holders, 1) + holdUp.detail}
    </span>
  );
}

export function HoldUpNotice({ name, holdUp }: { name: string; holdUp?: HoldUp }) {
  const isReader = useIsReader();
  if (!holdUp) return null;
  return (
    <Notice tone="warn">
      {holdUp === "unknown" ? (
        "The fleet does not say whether answers are held back."
      ) : "stall" in holdUp ? (
        `Its progress may stand still, since ${holdUp.stall}.`
      ) : (
        <>
          Answers are held back by <b>{namesOf(holdUp.holders, 3)}</b>
          {holdUp.detail}.
        </>
      )}{" "}
      {!isReader && <Link href={`/why/${name}`}>See why</Link>}
    </Notice>
  );
}
