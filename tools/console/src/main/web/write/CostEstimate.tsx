import { keepPreviousData, useQuery } from "@tanstack/react-query";
import { json } from "../api/http";
import type { Estimate } from "../api/types";
import { bytes, count, duration } from "../format";
import { Notice } from "../ui/States";

/** What a program would cost on this fleet. `query` has its start, as for a deploy. */
export function CostEstimate({ source, query }: { source: string; query: string }) {
  const { data } = useQuery({
    queryKey: ["drafts/estimate", source, query],
    queryFn: ({ signal }) =>
      json<Estimate>(`drafts/estimate${query}`, { method: "POST", body: source, signal }),
    placeholderData: keepPreviousData,
    refetchInterval: false,
    retry: false,
  });
  if (!data) return null;
  return (
    <>
      <p className="muted">
        By the fleet's own traffic, it would first read about {count(data.backfill_facts)} stored
        facts, in {duration(data.backfill_ms)}. It would keep about{" "}
        {bytes(data.memory_bytes + data.depot_bytes)} of its own and {bytes(data.shared_bytes)} that
        other programs can share, and grow by {bytes(data.growth_bytes_per_day)} a day.
      </p>
      {data.local_work === "shards" && (
        <p className="muted">
          Its state would crowd a depot, so the shards would do the depots' own joins and counts.
          The rows that it reads would then leave the depots.
        </p>
      )}
      {data.advice && <Notice tone="bad">{data.advice}</Notice>}
    </>
  );
}
