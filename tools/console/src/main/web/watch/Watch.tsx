import { Eye, Hourglass, Lock, PenLine, SearchX } from "lucide-react";
import { useMemo, useState } from "react";
import { Link, Redirect, useLocation } from "wouter";
import { useIsReader, useMe, useOutputs, usePrograms, useWithheld } from "../api/queries";
import type { Program } from "../api/types";
import { roughly, time } from "../format";
import { Badge, Filter, matcher } from "../ui/Bits";
import { Empty, Loaded, Notice } from "../ui/States";
import { NoMatch, Table, type TableColumn } from "../ui/Table";
import { ChangePriority, Remove, Suspension } from "./Actions";
import { Answers } from "./Answers";
import { ChangeWarnings } from "./ChangeWarnings";
import { Readers } from "./Readers";
import { Versions } from "./Versions";

const COLUMNS: TableColumn<Program>[] = [
  { title: "Program", width: 170, cell: (one) => one.name, sortBy: (one) => one.name },
  {
    title: "Answers",
    width: 100,
    numeric: true,
    cell: (one) => (one.suspended ? <Badge tone="bad">suspended</Badge> : roughly(one.answers)),
    sortBy: (one) => one.answers,
  },
];

export function Watch({ name }: { name?: string }) {
  const withheld = useWithheld(name ?? "");
  return (
    <Loaded query={usePrograms()}>
      {(programs) => {
        const program = programs.find((one) => one.name === name);
        if (programs.length === 0 && !withheld) return <NoPrograms />;
        if (!name) return <Redirect to={`/watch/${programs[0]!.name}`} replace />;
        return (
          <div className="watch">
            <ProgramList programs={programs} name={name} />
            {program ? (
              <Watched key={program.name} program={program} />
            ) : (
              <NoSuchProgram name={name} />
            )}
          </div>
        );
      }}
    </Loaded>
  );
}

export const NoPrograms = () =>
  useIsReader() ? (
    <Empty icon={Eye} title="No program runs that you may read" />
  ) : (
    <Empty icon={Eye} title="No program runs yet">
      <p>Deploy one, and its answers appear here as they become final.</p>
      <Link className="button primary" href="/write">
        Write a program
      </Link>
    </Empty>
  );

export function NoSuchProgram({ name }: { name: string }) {
  const withheld = useWithheld(name);
  const me = useMe().data;
  return withheld ? (
    <Empty icon={Lock} title={`“${name}” is restricted`}>
      {withheld.author === me?.name ? (
        <>
          <p>
            It has read a relation that is not granted to your groups. It runs on until you delete
            it.
          </p>
          <Remove program={withheld} />
        </>
      ) : (
        <p>Ask {withheld.author}, or the admin.</p>
      )}
    </Empty>
  ) : (
    <Empty icon={SearchX} title={`There is no program “${name}”`}>
      <p>It may have been deleted.</p>
    </Empty>
  );
}

function ProgramList({ programs, name }: { programs: Program[]; name: string }) {
  const [filter, setFilter] = useState("");
  const [, go] = useLocation();
  const rows = useMemo(() => {
    const matches = matcher(filter);
    return programs.filter((one) => matches(`${one.name} ${one.author}`));
  }, [programs, filter]);
  return (
    <aside className="pane list">
      <div className="toolbar">
        <Filter label="Program or author" value={filter} onChange={setFilter} />
      </div>
      <Table
        label="Programs"
        rows={rows}
        columns={COLUMNS}
        keyOf={(one) => one.id}
        onOpen={(one) => go(`/watch/${one.name}`)}
        isOpen={(one) => one.name === name}
        empty={<NoMatch />}
      />
    </aside>
  );
}

function Watched({ program }: { program: Program }) {
  const outputs = useOutputs(program);
  const isReader = useIsReader();
  return (
    <section className="pane">
      <div className="toolbar title" key={program.name}>
        <h1>{program.name}</h1>
        <span className="muted grow whole">
          by {program.author},{" "}
          {program.first_start === null
            ? "all answers"
            : `answers after ${time(program.first_start)}`}
          {program.since !== 0 && ` on facts since ${time(program.since)}`}
        </span>
        <ChangePriority key={`priority ${program.id}`} program={program} />
        {!isReader && (
          <>
            <Link className="button" href={`/why/${program.name}`}>
              <Hourglass /> Why not yet?
            </Link>
            <Link className="button" href={`/write/${program.name}`}>
              <PenLine /> Open a copy
            </Link>
          </>
        )}
        <Readers key={`readers ${program.id}`} program={program} />
        <Versions program={program} />
        <Remove key={`remove ${program.id}`} program={program} />
      </div>
      <Suspension program={program} />
      <ChangeWarnings program={program.name} />
      {program.gave_up_before !== undefined && (
        <Notice tone="info">
          Its last change gave up any wait on a fact before {time(program.gave_up_before)}, since
          those have expired.
        </Notice>
      )}
      <Loaded query={outputs}>
        {({ origin, relations }) => (
          <Answers key={origin} program={program} relations={relations} />
        )}
      </Loaded>
    </section>
  );
}
