import { Link } from "wouter";
import { useFleet, useSchema, useWaiting } from "../api/queries";
import { duration, listed } from "../format";
import { useSettled } from "../ui/Bits";
import { Notice } from "../ui/States";
import { type Holder, holdersOf, isBehind, SILENT_MS } from "./lag";

export const namesOf = (holders: Pick<Holder, "depot">[], most: number) =>
  listed([...new Set(holders.map((holder) => holder.depot))], most);

/** Each call is a question to every shard, so it is made only while some depot is behind. */
function useHolders(name: string, ask: boolean, pollMs?: number) {
  const fleet = useFleet().data;
  const schema = useSchema().data;
  const waiting = useWaiting(name, ask, pollMs);
  if (!ask || !fleet || !schema || !waiting.data) return { failed: waiting.isError };
  const holders = holdersOf(waiting.data, fleet, schema);
  const since = holders[0]?.since;
  return {
    holders,
    failed: waiting.isError,
    howLong: since === undefined ? "" : `, for ${duration(fleet.now - since)}`,
  };
}

export function HeldBackCell({ name, ask }: { name: string; ask: boolean }) {
  // Rows that only scroll past do not ask.
  const { holders, howLong, failed } = useHolders(name, useSettled(ask, 400, false), 10_000);
  if (ask && (failed || !holders))
    return <span className="muted">{failed ? "not known" : "…"}</span>;
  return holders?.length ? (
    <span className="late">
      {namesOf(holders, 1)}
      {howLong}
    </span>
  ) : (
    <span className="muted">no depot</span>
  );
}

export function HeldBackNotice({ name }: { name: string }) {
  const schema = useSchema().data;
  const anyBehind = useFleet().data?.depots.some((depot) => schema && isBehind(depot, schema));
  const { holders, howLong } = useHolders(name, !!anyBehind);
  if (!holders?.length) return null;
  return (
    <Notice tone="warn">
      Answers are held back by <b>{namesOf(holders, 3)}</b>
      {howLong}. <Link href={`/why/${name}`}>See why</Link>
    </Notice>
  );
}

/** For a reader, who may not see the fleet. */
export function SilenceNotice({ name }: { name: string }) {
  const silent = useWaiting(name, true, 10_000, "?silence=true").data?.filter(
    (one) => (one.silent_ms ?? 0) > SILENT_MS,
  );
  if (!silent?.length) return null;
  return (
    <Notice tone="warn">
      Answers are held back by <b>{namesOf(silent, 3)}</b>, from which nothing is heard.
    </Notice>
  );
}
