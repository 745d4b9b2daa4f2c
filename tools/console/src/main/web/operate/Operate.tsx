import { useMemo, useState } from "react";
import { useFleet, usePrograms, useQuorumTrouble } from "../api/queries";
import type { Depot, Fleet, TallyNode, Twin } from "../api/types";
import { bytes, count, listed, roughly, some } from "../format";
import { Badge, Bar, Filter, matcher, Stat } from "../ui/Bits";
import { Loaded, Notice } from "../ui/States";
import { NoMatch, Table, type TableColumn } from "../ui/Table";
import { LinkBadge } from "../why/DepotMap";
import { isSilent, lagOf, lagText, takesNoFacts } from "../why/lag";
import { lostShards } from "../why/stall";
import { Troubles } from "../why/Troubles";

const TONES = {
  serving: "good",
  current: "good",
  "catching up": "warn",
  "not ready": "warn",
  unreachable: "bad",
} as const;

const factsOf = (depot: Depot) =>
  Object.values(depot.closes ?? {}).reduce((sum, close) => sum + (close.count ?? 0), 0);
const lateOf = (depot: Depot) => depot.late_facts ?? 0;

const NOT_KNOWN = <span className="muted">not known</span>;

const DEPOTS: TableColumn<Depot>[] = [
  { title: "Depot", width: 80, cell: (depot) => depot.depot, sortBy: (depot) => depot.depot },
  {
    title: "Link",
    width: 160,
    cell: (depot) => <LinkBadge depot={depot} />,
    sortBy: (depot) => depot.silent_ms ?? 0,
  },
  { title: "Owner", width: 90, cell: (depot) => depot.owner },
  { title: "Replica", width: 90, cell: (depot) => depot.replica },
  {
    title: "Spares",
    width: 100,
    cell: ({ spares }) => spares.join(", ") || <span className="muted">none</span>,
    sortBy: ({ spares }) => spares.length,
  },
  {
    title: "Pair changes",
    width: 110,
    numeric: true,
    cell: (depot) => count(depot.epoch),
    sortBy: (depot) => depot.epoch,
  },
  {
    title: "Behind",
    width: 110,
    numeric: true,
    cell: (depot) => (lagOf(depot) ? lagText(lagOf(depot)) : "–"),
    sortBy: lagOf,
  },
  {
    title: "Backfilling",
    width: 110,
    numeric: true,
    cell: ({ backfilling }) => (backfilling ? some(backfilling, "program") : "–"),
    sortBy: (depot) => depot.backfilling ?? 0,
  },
  {
    title: "Closed facts",
    width: 120,
    numeric: true,
    cell: (depot) => (depot.closes ? count(factsOf(depot)) : NOT_KNOWN),
    sortBy: factsOf,
  },
  {
    title: "Late facts",
    width: 100,
    numeric: true,
    cell: (depot) =>
      lateOf(depot) ? (
        <span className="late">{count(lateOf(depot))}</span>
      ) : depot.closes ? (
        "0"
      ) : (
        NOT_KNOWN
      ),
    sortBy: lateOf,
  },
];

export function Operate() {
  return (
    <Loaded query={useFleet()}>
      {(fleet) => (
        <div className="page">
          <Troubles />
          <Summary fleet={fleet} />
          <div className="nodes">
            {fleet.tallies.map((node) => (
              <NodeCard
                key={node.node}
                node={node}
                twins={fleet.twins.filter((twin) => twin.node === node.node)}
              />
            ))}
          </div>
          <Depots depots={fleet.depots} />
        </div>
      )}
    </Loaded>
  );
}

function Summary({ fleet }: { fleet: Fleet }) {
  const { tallies, twins } = fleet;
  const depots = fleet.depots.filter((depot) => !depot.write_off);
  const unknown = depots.length > 0 && depots.every((depot) => !depot.closes);
  const serving = tallies.filter((node) => node.state === "serving");
  const current = twins.filter((twin) => twin.state === "current");
  const shards = [...new Set(twins.map((twin) => twin.shard))];
  const lost = lostShards(fleet);
  const working = depots.filter(
    (depot) => depot.closes && !isSilent(depot) && !takesNoFacts(depot),
  );
  const refusing = depots.filter(takesNoFacts).map((depot) => depot.depot);
  const silent = depots.filter(isSilent).map((depot) => depot.depot);
  const spared = depots.filter(
    (depot) => depot.spares.length > 0 && depot.one_fault_away === false && working.includes(depot),
  );
  const exposed = depots
    .filter((depot) => depot.spares.length > 0 && depot.one_fault_away)
    .map((depot) => depot.depot);
  const down = tallies.filter((node) => node.state === "unreachable").map((node) => node.node);
  const noQuorum = useQuorumTrouble(down.length > 0);
  const suspended =
    usePrograms()
      .data?.filter((one) => one.suspended)
      .map((one) => one.name) ?? [];
  const late = depots.filter(lateOf);
  const part = (some: unknown[], all: unknown[]) => ({
    value: `${count(some.length)} of ${count(all.length)}`,
    tone: some.length < all.length ? ("warn" as const) : undefined,
  });
  return (
    <>
      {lost.length > 0 && (
        <Notice tone="bad">
          No twin of shard {lost.join(", ")} replies to this node. Answers wait until one is back.
        </Notice>
      )}
      {refusing.length > 0 && (
        <Notice tone="bad">
          Scans are refused at <b>{listed(refusing, 5)}</b>. A depot takes no facts until both its
          members reply, or a spare has taken over.
        </Notice>
      )}
      {down.length > 0 && (
        <Notice tone={noQuorum ? "bad" : "warn"}>
          No reply comes from <b>{listed(down, 5)}</b>.
          {noQuorum && " The catalog has no quorum, so nothing can be deployed or changed."}
        </Notice>
      )}
      {exposed.length > 0 && (
        <Notice tone="warn">
          No spare is ready at <b>{listed(exposed, 5)}</b>. One more fault stops the scans there.
        </Notice>
      )}
      {suspended.length > 0 && (
        <Notice tone="warn">
          Suspended: <b>{listed(suspended, 5)}</b>.
        </Notice>
      )}
      <div className="stats">
        <Stat label="Tally nodes serving" {...part(serving, tallies)} />
        <Stat label="Twins current" {...part(current, twins)}>
          for {some(shards.length, "shard")}
        </Stat>
        <Stat
          label="Depots serving"
          {...part(working, depots)}
          {...(unknown && { value: "not known" })}
        >
          {silent.length > 0 && `silent: ${listed(silent, 2)}`}
        </Stat>
        <Stat
          label="Depots with a spare"
          value={unknown ? "not known" : part(spared, depots).value}
        >
          {!unknown && spared.length < depots.length && "the rest stop if a member does"}
        </Stat>
        <Stat
          label="Late facts kept"
          value={unknown ? "not known" : count(late.reduce((sum, depot) => sum + lateOf(depot), 0))}
        >
          {late.length > 0 && `at ${some(late.length, "depot")}`}
        </Stat>
      </div>
    </>
  );
}

function NodeCard({ node, twins }: { node: TallyNode; twins: Twin[] }) {
  return (
    <section className="card node" aria-label={node.node}>
      <header>
        <h2>{node.node}</h2>
        <Badge tone={TONES[node.state]}>{node.state}</Badge>
      </header>
      {node.reason && (
        <p className="muted">{node.reason.replace(/^./, (first) => first.toUpperCase())}.</p>
      )}
      {twins.length === 0 && node.state === "serving" && (
        <p className="muted">It runs no twin, and can take one over.</p>
      )}
      {twins.map((twin) => (
        <TwinLine key={twin.shard} twin={twin} />
      ))}
    </section>
  );
}

function TwinLine({ twin }: { twin: Twin }) {
  return (
    <div className="twin">
      <header>
        <span>Twin of shard {twin.shard}</span>
        <Badge tone={TONES[twin.state]}>{twin.state}</Badge>
      </header>
      {twin.state === "catching up" && twin.entries < twin.entries_known && (
        <>
          <Bar label="Recovery" share={twin.entries / twin.entries_known} tone="warn" />
          <small>
            {roughly(twin.entries)} of {roughly(twin.entries_known)} log entries
          </small>
        </>
      )}
      {twin.state === "not ready" && (
        <small>It is being copied or restored, or is very busy.</small>
      )}
      {"programs" in twin && (
        <small>
          {some(twin.programs, "program")} · {bytes(twin.state_bytes)} of state
          {twin.backlog > 0 && ` · ${roughly(twin.backlog)} tuples to do`}
        </small>
      )}
    </div>
  );
}

function Depots({ depots }: { depots: Depot[] }) {
  const [filter, setFilter] = useState("");
  const rows = useMemo(() => {
    const matches = matcher(filter);
    return depots
      .filter((depot) =>
        matches([depot.depot, depot.owner, depot.replica, ...depot.spares].join(" ")),
      )
      .sort((a, b) => Number(isSilent(b)) - Number(isSilent(a)));
  }, [depots, filter]);
  return (
    <section className="card fill">
      <div className="toolbar">
        <h2 className="grow">Depots</h2>
        <Filter label="Depot or node" value={filter} onChange={setFilter} />
      </div>
      <Table
        label="Depots"
        rows={rows}
        columns={DEPOTS}
        keyOf={(depot) => depot.depot}
        empty={<NoMatch />}
      />
    </section>
  );
}
