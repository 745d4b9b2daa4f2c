import { useMemo, useState } from "react";
import { useLocation } from "wouter";
import { useFleet, usePrograms, useSchema } from "../api/queries";
import type { Fleet, Program, Schema } from "../api/types";
import { bytes, count, roughly, time } from "../format";
import { Badge, Bar, Filter, matcher } from "../ui/Bits";
import { Loaded } from "../ui/States";
import { NoMatch, Table, type TableColumn } from "../ui/Table";
import { NoPrograms, NoSuchProgram } from "../watch/Watch";
import { DepotMap } from "./DepotMap";
import { HeldBackCell } from "./Holders";
import { quotaTone, quotaUsed } from "./lag";
import { ProgramPanel } from "./ProgramPanel";
import { Troubles } from "./Troubles";

export function Why({ name }: { name?: string }) {
  const fleet = useFleet();
  return (
    <Loaded query={useSchema()}>
      {(schema) => (
        <Loaded query={fleet}>
          {(fleet) => (
            <div className="page">
              <Troubles />
              <DepotMap fleet={fleet} schema={schema} />
              <Programs name={name} fleet={fleet} schema={schema} />
            </div>
          )}
        </Loaded>
      )}
    </Loaded>
  );
}

function columnsOf(narrow: boolean): TableColumn<Program>[] {
  const always: TableColumn<Program>[] = [
    { title: "Program", width: 180, cell: (one) => one.name, sortBy: (one) => one.name },
    {
      title: "Held back by",
      width: 250,
      cell: (one) =>
        one.suspended ? (
          <Badge tone="bad" title={one.suspended}>
            suspended
          </Badge>
        ) : (
          <HeldBackCell name={one.name} />
        ),
    },
    {
      title: "Complete through",
      width: 190,
      cell: (one) => (one.through === null ? "nothing yet" : time(one.through)),
      sortBy: (one) => one.through ?? -Infinity,
    },
    {
      title: "Quota used",
      width: 130,
      cell: ({ cost }) =>
        cost ? (
          <Bar label="Quota used" share={quotaUsed(cost)} tone={quotaTone(quotaUsed(cost))} />
        ) : (
          "–"
        ),
      sortBy: ({ cost }) => quotaUsed(cost),
    },
  ];
  const wide: TableColumn<Program>[] = [
    {
      title: "Steps",
      width: 80,
      numeric: true,
      cell: ({ cost }) => (cost ? roughly(cost.work) : "–"),
      sortBy: ({ cost }) => cost?.work ?? 0,
    },
    {
      title: "State",
      width: 90,
      numeric: true,
      cell: ({ cost }) => (cost ? bytes(cost.state_bytes) : "–"),
      sortBy: ({ cost }) => cost?.state_bytes ?? 0,
    },
    {
      title: "Answers",
      width: 90,
      numeric: true,
      cell: (one) => count(one.answers),
      sortBy: (one) => one.answers,
    },
    { title: "Author", width: 100, cell: (one) => one.author, sortBy: (one) => one.author },
  ];
  return narrow ? always : [...always, ...wide];
}

function Programs({ name, fleet, schema }: { name?: string; fleet: Fleet; schema: Schema }) {
  const programs = usePrograms();
  const [filter, setFilter] = useState("");
  const [, go] = useLocation();
  const columns = useMemo(() => columnsOf(!!name), [name]);
  // By name otherwise, since rows that change places with each poll cannot be clicked.
  const rows = useMemo(() => {
    const matches = matcher(filter);
    return (programs.data ?? [])
      .filter((one) => matches(`${one.name} ${one.author}`))
      .sort((a, b) => Number(!!b.suspended) - Number(!!a.suspended));
  }, [programs.data, filter]);
  return (
    <section className="card fill">
      <Loaded query={programs}>
        {(all) => {
          const program = all.find((one) => one.name === name);
          if (all.length === 0) return <NoPrograms />;
          return (
            <div className="beside">
              <div className="pane">
                <div className="toolbar">
                  <h2>Programs</h2>
                  <span className="muted grow">{count(all.length)}</span>
                  <Filter label="Program or author" value={filter} onChange={setFilter} />
                </div>
                <Table
                  label="Programs"
                  rows={rows}
                  columns={columns}
                  keyOf={(one) => one.id}
                  onOpen={(one) => go(`/why/${one.name}`)}
                  isOpen={(one) => one.name === name}
                  empty={<NoMatch />}
                />
              </div>
              {name && (
                <aside className="pane holders" aria-label="What it waits for">
                  {program ? (
                    <ProgramPanel
                      key={program.id}
                      program={program}
                      fleet={fleet}
                      schema={schema}
                    />
                  ) : (
                    <NoSuchProgram name={name} />
                  )}
                </aside>
              )}
            </div>
          );
        }}
      </Loaded>
    </section>
  );
}
