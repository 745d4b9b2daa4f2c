import type { Fleet } from "../api/types";
import { listed } from "../format";
import { isSilent, takesNoFacts } from "./lag";

/** The shards of which no twin replies. */
export const lostShards = ({ twins }: Fleet) =>
  [...new Set(twins.map((twin) => twin.shard))].filter((shard) =>
    twins.every((twin) => twin.shard !== shard || !("programs" in twin)),
  );

/** What stops the progress of programs, whether or not they have an answer pending. */
export function stallOf(fleet: Fleet): string | undefined {
  const depots = (which: typeof isSilent) => fleet.depots.filter(which).map(({ depot }) => depot);
  const [lost, silent, refusing] = [lostShards(fleet), depots(isSilent), depots(takesNoFacts)];
  if (lost.length > 0) return `no twin of shard ${lost.join(", ")} replies`;
  if (silent.length > 0) return `nothing is heard from ${listed(silent, 3)}`;
  if (refusing.length > 0) return `scans are refused at ${listed(refusing, 3)}`;
  const standing = depots((one) => !!one.overdue && one.depot !== "office");
  return standing.length > 0 ? `closes stand still at ${listed(standing, 3)}` : undefined;
}
