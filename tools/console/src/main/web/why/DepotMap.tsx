import { CircleCheck } from "lucide-react";
import { useMemo, useState } from "react";
import type { Depot, Fleet, Schema } from "../api/types";
import { count, duration, moment, some, time } from "../format";
import { Badge } from "../ui/Bits";
import { Empty } from "../ui/States";
import { Table, type TableColumn } from "../ui/Table";
import {
  type Band,
  bandOf,
  BANDS,
  isBehind,
  isSilent,
  lagOf,
  lagText,
  takesNoFacts,
  worstFirst,
} from "./lag";

/** With no more than this, each square has room for its name. */
const NAMED = 60;

const COLUMNS: TableColumn<Depot>[] = [
  { title: "Furthest behind", width: 130, cell: (depot) => depot.depot },
  { title: "By", width: 110, cell: (depot) => (lagOf(depot) ? lagText(lagOf(depot)) : "–") },
  { title: "Link", width: 150, cell: (depot) => <LinkBadge depot={depot} /> },
];

export function LinkBadge({ depot }: { depot: Depot }) {
  if (depot.write_off)
    return (
      <Badge tone="warn" title={depot.write_off.reason}>
        written off
      </Badge>
    );
  if (depot.closed_ahead_through !== undefined) return <Badge tone="plain">closed ahead</Badge>;
  if (depot.silent_ms === undefined)
    return <Badge tone="plain">{depot.admitted ? "not known" : "joining"}</Badge>;
  if (takesNoFacts(depot)) return <Badge tone="bad">takes no facts</Badge>;
  return isSilent(depot) ? (
    <Badge tone="bad">silent for {duration(depot.silent_ms)}</Badge>
  ) : (
    <Badge tone="good">heard</Badge>
  );
}

export function DepotMap({ fleet, schema }: { fleet: Fleet; schema: Schema }) {
  const [chosen, setChosen] = useState<string>();
  const behind = useMemo(
    () => fleet.depots.filter((depot) => isBehind(depot, schema)).sort(worstFirst),
    [fleet, schema],
  );
  const bands = Object.groupBy(fleet.depots, (depot) => bandOf(depot, schema));
  const open = fleet.depots.find((depot) => depot.depot === chosen);
  const named = fleet.depots.length <= NAMED;
  return (
    <section className={`card depots ${named ? "few" : ""}`}>
      <div className="pane">
        <div className="toolbar">
          <h2>Depots</h2>
          <span className="muted grow">
            {count(fleet.depots.length)}, by how far behind their closes are
          </span>
        </div>
        <div className="map" role="group" aria-label="Depots">
          {fleet.depots.map((depot) => {
            const band = bandOf(depot, schema);
            const label = `${depot.depot}: ${BANDS[band]}${lagOf(depot) ? `, ${lagText(lagOf(depot))} behind` : ""}`;
            return (
              <button
                key={depot.depot}
                className={`square ${band}`}
                title={label}
                aria-label={label}
                aria-pressed={depot.depot === chosen}
                tabIndex={named ? 0 : -1}
                onClick={() => setChosen(depot.depot === chosen ? undefined : depot.depot)}
              >
                {named && depot.depot}
              </button>
            );
          })}
        </div>
        <div className="legend">
          {(Object.keys(BANDS) as Band[])
            .filter((band) => bands[band] || !["refusing", "unknown", "retired"].includes(band))
            .map((band) => (
              <span key={band}>
                <i className={`square ${band}`} /> {BANDS[band]}{" "}
                <b>{count(bands[band]?.length ?? 0)}</b>
              </span>
            ))}
        </div>
      </div>
      <aside className="pane">
        {open ? (
          <Closes depot={open} onClose={() => setChosen(undefined)} />
        ) : behind.length > 0 ? (
          <Table
            label="Furthest behind"
            rows={behind}
            columns={COLUMNS}
            onOpen={(depot) => setChosen(depot.depot)}
            empty={null}
          />
        ) : (
          <Empty
            icon={CircleCheck}
            title={
              bands.unknown
                ? `Nothing is known of ${some(bands.unknown.length, "depot")}`
                : "No depot is behind"
            }
          >
            <p>Click one to see its closes.</p>
          </Empty>
        )}
      </aside>
    </section>
  );
}

function Closes({ depot, onClose }: { depot: Depot; onClose: () => void }) {
  const closes = Object.entries(depot.closes ?? {}).map(([stream, close]) => ({
    stream,
    ...close,
  }));
  const columns: TableColumn<(typeof closes)[number]>[] = [
    { title: "Stream", width: 120, cell: (close) => close.stream },
    {
      title: "Closed through",
      width: 190,
      cell: (close) => <span title={`Since ${moment(close.since)}`}>{time(close.through)}</span>,
    },
    {
      title: "Facts",
      width: 95,
      numeric: true,
      cell: (close) => (close.count === undefined ? "restricted" : count(close.count)),
    },
  ];
  return (
    <>
      <div className="toolbar">
        <h2>{depot.depot}</h2>
        <span className="grow">
          <LinkBadge depot={depot} />
        </span>
        <button className="quiet" onClick={onClose}>
          Back
        </button>
      </div>
      {depot.allowance_needed_ms !== undefined && (
        <p className="muted">
          It closes {duration(depot.allowance_ms ?? 0)} behind its clock. An allowance of{" "}
          {duration(depot.allowance_needed_ms)} would keep 99.9% of its recent facts.
        </p>
      )}
      <Table
        label="Closes"
        rows={closes}
        columns={columns}
        empty={<p className="none">No twin has reported on it.</p>}
      />
    </>
  );
}
