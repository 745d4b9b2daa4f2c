import { Stamp, X } from "lucide-react";
import { Fragment, useState } from "react";
import { useSeal } from "../api/queries";
import type { Answer, Mark, Relation } from "../api/types";
import { cell, count, need, some, time } from "../format";
import { Badge, Filter, matcher } from "../ui/Bits";
import { Loaded } from "../ui/States";
import { NoMatch, Table, type TableColumn } from "../ui/Table";
import { ExplainButton } from "./Explain";

const COLUMNS: TableColumn<Mark>[] = [
  { title: "Depot", width: 75, cell: (mark) => mark.depot, sortBy: (mark) => mark.depot },
  { title: "Stream", width: 85, cell: (mark) => mark.stream, sortBy: (mark) => mark.stream },
  {
    title: "Closed through",
    width: 190,
    cell: (mark) => time(mark.through),
    sortBy: (mark) => mark.through,
  },
  {
    title: "Facts",
    width: 95,
    numeric: true,
    cell: (mark) => count(mark.count),
    sortBy: (mark) => mark.count,
  },
];

const CATCH_UP =
  "It was final before its version or table began, and the one before could still have been waiting on it.";

export const VersionOf = ({ answer: { version, catch_up } }: { answer: Answer }) => (
  <>
    {version}{" "}
    {catch_up && (
      <Badge tone="info" title={CATCH_UP}>
        catch-up
      </Badge>
    )}
  </>
);

export function Seal({
  answer,
  relation,
  onExplain,
  onClose,
}: {
  answer: Answer;
  relation: Relation;
  onExplain: () => void;
  onClose: () => void;
}) {
  const { id, needs } = answer.seal;
  return (
    <aside className="pane seal" aria-label="Seal">
      <div className="toolbar">
        <Stamp className="sealed" />
        <h2>Seal</h2>
        <span className="grow">
          <Badge tone="good">final</Badge>
        </span>
        <ExplainButton onClick={onExplain}>Why?</ExplainButton>
        <button className="quiet" aria-label="Close the seal" onClick={onClose}>
          <X />
        </button>
      </div>
      <dl>
        {relation.columns.map(({ name, type }) => (
          <Fragment key={name}>
            <dt>{name}</dt>
            <dd>{cell(answer.row[name], type)}</dd>
          </Fragment>
        ))}
      </dl>
      <dl>
        {answer.seal.written_off && (
          <>
            <dt>Written off</dt>
            <dd className="late">
              {answer.seal.written_off.join(", ")}. This answer may be untrue of the facts that were
              lost there.
            </dd>
          </>
        )}
        {answer.version !== undefined && (
          <>
            <dt>Version</dt>
            <dd>
              <VersionOf answer={answer} /> {answer.catch_up && CATCH_UP}
            </dd>
          </>
        )}
        <dt>Waited for</dt>
        <dd>
          {id
            ? needs.map((one, i) => <div key={i}>{need(one)}</div>)
            : "Nothing: no later fact can undo this answer."}
        </dd>
        {id && (
          <>
            <dt>Id</dt>
            <dd>
              <code>{id}</code>
            </dd>
          </>
        )}
      </dl>
      {id && <Evidence id={id} />}
    </aside>
  );
}

function Evidence({ id }: { id: string }) {
  const [filter, setFilter] = useState("");
  const matches = matcher(filter);
  return (
    <Loaded query={useSeal(id)}>
      {({ marks }) => (
        <>
          <div className="toolbar">
            <span className="grow">
              {some(new Set(marks.map((mark) => mark.depot)).size, "depot")},{" "}
              {some(
                marks.reduce((sum, mark) => sum + mark.count, 0),
                "fact",
              )}
            </span>
            <Filter label="Find a depot" value={filter} onChange={setFilter} />
          </div>
          <Table
            label="Evidence"
            rows={marks.filter((mark) => matches(`${mark.depot} ${mark.stream}`))}
            columns={COLUMNS}
            empty={<NoMatch />}
          />
          <p className="muted foot">
            Each depot has promised to take no more facts up to its close, and held exactly this
            many. An audit on site can confirm the count.
          </p>
        </>
      )}
    </Loaded>
  );
}
