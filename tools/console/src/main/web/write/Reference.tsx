import type { ReactNode } from "react";
import type { Accepted, Relation, Schema } from "../api/types";
import { duration, some } from "../format";
import { Badge } from "../ui/Bits";
import { Grant } from "../watch/Readers";
import { moduleOf, placeOf, rulesOf, verdictOf } from "./verdicts";

const ROLES = {
  owner: "the depot that holds the fact",
  clock: "the time that depots close",
  private: "never leaves its depot",
  blinded: "leaves its depot only as a token",
};

export function RulesPanel({ analysis }: { analysis: Accepted }) {
  return (
    <div className="scroll reference of-plan">
      {rulesOf(analysis).map((rule, i) => {
        const { waits, text } = verdictOf(rule, analysis);
        return (
          <article key={i} className="card">
            <h4>
              <code>{rule.relation}</code>{" "}
              <span className="muted grow">{placeOf(rule.line, moduleOf(rule.relation))}</span>{" "}
              <Badge tone={waits ? "warn" : "good"}>{waits ? "waits" : "streams"}</Badge>
            </h4>
            <p>It {text}.</p>
            {rule.points.map((point, i) => (
              <p key={i} className="muted">
                <code>{point.text}</code>: {point.why}.
              </p>
            ))}
            <p className="muted">
              {rule.runs.length > 0
                ? `It runs ${rule.runs.join(", then ")}.`
                : "No output needs it, so it does not run."}
            </p>
          </article>
        );
      })}
      {analysis.state.length > 0 && (
        <article className="card">
          <h4>What is kept</h4>
          {analysis.state.map((kept, i) => (
            <p key={i}>
              <code>
                {kept.relation}({kept.columns.join(", ")})
              </code>
              <br />
              <span className={kept.forEver ? "late" : "muted"}>
                {kept.where}, {kept.until}
              </span>
            </p>
          ))}
        </article>
      )}
      {analysis.offsite.length > 0 && (
        <article className="card">
          <h4>How long rows for single facts stay away from their depots</h4>
          {analysis.offsite.map(({ stream, kept, unbounded }) => (
            <p key={stream}>
              <code>{stream}</code> <span className={unbounded ? "late" : "muted"}>{kept}</span>
            </p>
          ))}
        </article>
      )}
    </div>
  );
}

export function SchemaPanel({
  schema,
  onList,
}: {
  schema: Schema;
  onList: (reference: Relation) => void;
}) {
  return (
    <div className="scroll reference">
      {schema.streams
        .filter((stream) => !stream.late)
        .map((stream) => (
          <Declared
            key={stream.name}
            relation={stream}
            kind={stream.late_ms ? `stream, late ${duration(stream.late_ms)}` : "stream"}
          />
        ))}
      {schema.references.map((one) => (
        <Declared
          key={one.name}
          relation={one}
          kind={`reference, by ${one.columns.flatMap(({ key, name }) => (key ? [name] : [])).join(" and ")}`}
        >
          <p className="muted">
            Read it as of a time, as in <code>{`${one.name}{…} @ t`}</code>.{" "}
            <button onClick={() => onList(one)}>Ask for the rows of {one.name}</button>
          </p>
        </Declared>
      ))}
      {schema.statics.map((one) => (
        <Declared
          key={one.name}
          relation={one}
          kind={one.rows === undefined ? "static" : `static, ${some(one.rows, "row")}`}
        />
      ))}
      <p className="muted">
        Each stream has a companion whose name ends in <code>_late</code>, with the facts that came
        after their time was closed. Its clock is one more column, <code>recorded</code>.
      </p>
      <p className="muted">
        A line such as <code>.late scan 15m</code> has your rules count those that came within that
        time. A stream that is marked late has its own default.
      </p>
    </div>
  );
}

function Declared({
  relation,
  kind,
  children,
}: {
  relation: Relation;
  kind: string;
  children?: ReactNode;
}) {
  return (
    <article className="card">
      <h4>
        <code className="grow">{relation.name}</code> <Badge tone="plain">{kind}</Badge>
        <Grant relation={relation.name} />
      </h4>
      {relation.columns.map(({ name, type, role }) => (
        <div key={name} className="column">
          <code>{name}</code>
          <span className="muted">{type}</span>
          {role !== "plain" && role !== "change" && (
            <span className="muted">
              <Badge tone={role === "private" ? "bad" : "info"}>{role}</Badge> {ROLES[role]}
            </span>
          )}
        </div>
      ))}
      {children}
    </article>
  );
}
