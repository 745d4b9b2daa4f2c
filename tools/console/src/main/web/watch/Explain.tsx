import { ListTree } from "lucide-react";
import { useMutation } from "@tanstack/react-query";
import { useEffect, useState } from "react";
import { parseExactly } from "../api/exact";
import { programPath, request } from "../api/http";
import type { Explanation, Reason, Relation, Row } from "../api/types";
import { cell, listed, need, time } from "../format";
import { parseSymbol, timeParameter } from "../typed";
import { Badge, Dialog } from "../ui/Bits";
import { Loading, Notice, type Tone } from "../ui/States";
import { useIsReader } from "../api/queries";

const VERDICTS: Record<Explanation["verdict"], [Tone, string]> = {
  derived: ["good", "These rules and facts give it."],
  refuted: ["bad", "No candidate for this row can become an answer."],
  waiting: ["warn", "It is not decided yet."],
  "no candidate": ["plain", "No facts so far satisfy the positive part of a rule for it."],
};

const LABELS: Record<Reason["kind"], [Tone, string]> = {
  rule: ["info", "derived"],
  fact: ["good", "fact"],
  static: ["plain", "static"],
  absent: ["plain", "holds"],
  aggregate: ["info", "aggregate"],
  candidate: ["warn", "candidate"],
  refutation: ["bad", "fails"],
};

/** Numbers go as they were typed, since parsing would round large ones. */
function valueOf(text: string, type: string): string {
  if (type === "symbol") return JSON.stringify(text);
  const typed = type === "time" ? timeParameter(text) : text;
  return /^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/.test(typed) ? typed : JSON.stringify(typed);
}

/** A reader may not ask why. */
export const ExplainButton = (props: { onClick: () => void; children: string }) =>
  !useIsReader() && (
    <button onClick={props.onClick}>
      <ListTree /> {props.children}
    </button>
  );

/** Explains `row`, or with none, a row that the reader describes. */
export function Explain(props: {
  program: string;
  relation: Relation;
  row?: Row;
  onClose: () => void;
}) {
  const { program, relation, row, onClose } = props;
  const [typed, setTyped] = useState<Record<string, string>>({});
  const [leaving] = useState(() => new AbortController());
  const why = useMutation({
    mutationFn: async () => {
      const given = relation.columns
        .filter(({ name }) => row || typed[name]?.trim())
        .map(({ name, type }) => {
          const text = row ? String(row[name]) : parseSymbol(typed[name]!);
          return `${JSON.stringify(name)}:${valueOf(text, type)}`;
        });
      const body = `{"relation":${JSON.stringify(relation.name)},"row":{${given.join(",")}}}`;
      // An answer's times are milliseconds, in whatever year. The node judges those that are typed.
      const unit = row ? "?time_unit=ms" : "";
      const init = { method: "POST", body, signal: leaving.signal };
      const reply = await request(`${programPath(program)}/why${unit}`, init);
      return parseExactly<Explanation>(await reply.text());
    },
  });
  const { mutate } = why;
  useEffect(() => void (row && mutate()), [row, mutate]);
  useEffect(() => () => leaving.abort(), [leaving]);
  return (
    <Dialog title={row ? "Why this answer?" : "Why not?"} onClose={onClose} onSubmit={mutate}>
      <div className="explain">
        {!row && (
          <div className="given">
            {relation.columns.map(({ name, type }) => (
              <label key={name}>
                {name}
                <input
                  placeholder={`any ${type}`}
                  value={typed[name] ?? ""}
                  onChange={(event) => {
                    why.reset();
                    setTyped({ ...typed, [name]: event.target.value });
                  }}
                />
              </label>
            ))}
          </div>
        )}
        {!row && relation.columns.some(({ type }) => type === "time") && (
          <small>A time is one instant here, so a date alone is its midnight in UTC.</small>
        )}
        {why.isPending && (
          <>
            <Loading />
            <small>The rules run again over the facts, which can take a minute.</small>
          </>
        )}
        {why.error && <Notice tone="bad">{why.error.message}</Notice>}
        {why.data && <Verdict explanation={why.data} />}
      </div>
      <footer>
        <button type="button" onClick={onClose}>
          Close
        </button>
        {!row && (
          <button className="primary" disabled={why.isPending}>
            Explain
          </button>
        )}
      </footer>
    </Dialog>
  );
}

function Verdict({ explanation }: { explanation: Explanation }) {
  const { verdict, awaits, tree, more, unreached, written_off: lost, start, since } = explanation;
  const [tone, words] = VERDICTS[verdict];
  return (
    <>
      <p role="status">
        <Badge tone={tone}>{verdict}</Badge> {words}
        {awaits.length > 0 && ` It awaits ${listed(awaits, 8)}.`}
      </p>
      {unreached && (
        <Notice tone="warn">The facts of {listed(unreached, 8)} could not be read.</Notice>
      )}
      {lost && <Notice tone="warn">This leaves out what was lost at {listed(lost, 8)}.</Notice>}
      {(start ?? since) !== undefined && (
        <Notice tone="info">This is about the time from {time(start ?? since ?? null)}.</Notice>
      )}
      <ul className="reasons" aria-label="Reasons">
        {tree.map((reason, i) => (
          <Node key={i} reason={reason} />
        ))}
        {more && <li className="muted">Others match too. Give more columns to see them.</li>}
      </ul>
      {explanation.too_late && (
        <>
          <Notice tone="warn">These facts came too late to count.</Notice>
          <ul className="reasons" aria-label="Too late">
            {explanation.too_late.map((fact, i) => (
              <Node key={i} reason={fact} />
            ))}
          </ul>
        </>
      )}
    </>
  );
}

function Node({ reason }: { reason: Reason }) {
  const { kind, relation, row, times = [], text, value, needs = [], because = [] } = reason;
  const [tone, label] = LABELS[kind];
  return (
    <li>
      <div className="reason">
        <Badge tone={tone}>{label}</Badge>
        {relation ? <b>{relation}</b> : <code>{text}</code>}
        {value !== undefined && <b>is {String(value)}</b>}
        {Object.entries(row).map(([name, one]) => (
          <span key={name}>
            <span className="muted">{name}</span> {cell(one, times.includes(name) ? "time" : "")}
          </span>
        ))}
      </div>
      <ul>
        {relation && text && (
          <li>
            <code className="muted">{text}</code>
          </li>
        )}
        {because.map((child, i) => (
          <Node key={i} reason={child} />
        ))}
        {needs.map((one, i) => (
          <li key={i} className="reason">
            <Badge tone="warn">awaits</Badge> {need(one)}
          </li>
        ))}
        {reason.more && <li className="muted">This is a sample.</li>}
        {reason.incomplete && <li className="muted">The rest could not be found.</li>}
      </ul>
    </li>
  );
}
