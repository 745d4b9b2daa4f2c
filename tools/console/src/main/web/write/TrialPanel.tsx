import { useMutation } from "@tanstack/react-query";
import { FlaskConical, Play } from "lucide-react";
import { useState } from "react";
import { parseExactly } from "../api/exact";
import { text } from "../api/http";
import type { Accepted, Schema, Trial } from "../api/types";
import { some, time } from "../format";
import { timeParameter } from "../typed";
import { Badge, Tabs } from "../ui/Bits";
import { rowColumns } from "../ui/rowColumns";
import { Empty, Notice } from "../ui/States";
import { Table, type TableColumn } from "../ui/Table";
import { useRemembered } from "../ui/useRemembered";
import { SAMPLE_SINCE, SAMPLE_THROUGH, sampleFacts } from "./examples";

type Answer = Trial["answers"][number];

const FINAL_AT: TableColumn<Answer> = {
  title: "Final at the close of",
  width: 195,
  cell: ({ needs }) =>
    needs.length
      ? time(needs.map((need) => need.through).reduce((a, b) => (a > b ? a : b)))
      : "at once",
};

/** The lines go as they were typed, since parsing would round large numbers. */
function listOf(stream: string, lines: string): string {
  const facts = lines.split("\n").filter((line) => line.trim());
  facts.forEach((fact, i) => {
    try {
      JSON.parse(fact);
    } catch {
      throw new Error(`Fact ${i + 1} of ${stream} is not JSON.`);
    }
  });
  return `${JSON.stringify(stream)}:[${facts.join(",")}]`;
}

const timeOf = (typed: string) =>
  /^\s*-?\d+\s*$/.test(typed) ? String(BigInt(typed)) : JSON.stringify(timeParameter(typed));

export function TrialPanel({
  source,
  analysis,
  schema,
  ready,
}: {
  source: string;
  analysis: Accepted;
  schema: Schema;
  ready: boolean;
}) {
  const [edited, setEdited] = useRemembered("trial.facts", new Map<string, string>());
  const [since, setSince] = useRemembered("trial.since", SAMPLE_SINCE);
  const [through, setThrough] = useRemembered("trial.through", SAMPLE_THROUGH);
  const streams = [...schema.streams, ...schema.references]
    .filter(({ name }) => analysis.relations.some(({ reads }) => reads.includes(name)))
    .map((stream) => ({
      name: stream.name,
      lines: edited.get(stream.name) ?? sampleFacts(stream),
    }));
  const inputs = JSON.stringify([source, streams, since, through]);
  const trial = useMutation({
    mutationFn: async () => {
      const facts = streams.map(({ name, lines }) => listOf(name, lines)).join(",");
      const body = `{"source":${JSON.stringify(source)},"facts":{${facts}},"since":${timeOf(since)},"through":${timeOf(through)}}`;
      return {
        ...parseExactly<Trial>(await text("drafts/trial", { method: "POST", body })),
        analysis,
        inputs,
      };
    },
  });
  return (
    <>
      <form
        className="trial"
        onSubmit={(event) => {
          event.preventDefault();
          trial.mutate();
        }}
      >
        {streams.map(({ name, lines }) => (
          <label key={name}>
            <span>
              Sample facts of <code>{name}</code>, one on each line
            </span>
            <textarea
              wrap="off"
              spellCheck={false}
              rows={Math.min(8, lines.split("\n").length + 1)}
              value={lines}
              onChange={(event) => setEdited(new Map(edited).set(name, event.target.value))}
            />
          </label>
        ))}
        <div>
          <label>
            Since
            <input required value={since} onChange={(event) => setSince(event.target.value)} />
          </label>
          <label>
            Every depot has closed through
            <input required value={through} onChange={(event) => setThrough(event.target.value)} />
          </label>
          <button className="primary" disabled={!ready || trial.isPending}>
            <Play /> {trial.isPending ? "Running…" : "Run trial"}
          </button>
        </div>
      </form>
      {trial.error && <Notice tone="bad">{trial.error.message}</Notice>}
      {trial.data ? (
        <Outcome
          trial={trial.data}
          analysis={trial.data.analysis}
          old={trial.data.inputs !== inputs}
        />
      ) : (
        !trial.error && (
          <Empty icon={FlaskConical} title="Try the draft before you deploy it">
            <p>
              It runs on these facts and the fleet's static relations. No depot is read, and nothing
              is kept.
            </p>
          </Empty>
        )
      )}
    </>
  );
}

function Outcome({ trial, analysis, old }: { trial: Trial; analysis: Accepted; old: boolean }) {
  const outputs = Object.keys(analysis.outputs);
  const [chosen, setChosen] = useState("");
  const output = outputs.includes(chosen) ? chosen : outputs[0]!;
  const relation = analysis.relations.find(({ name }) => name === output)!;
  const rows = trial.answers.filter((answer) => answer.relation === output);
  return (
    <>
      {trial.stopped && (
        <Notice tone="warn">
          The trial was cut short: {trial.stopped}. These answers are right, but not all.
        </Notice>
      )}
      <div className="toolbar">
        <h2 className="grow">{some(trial.answers.length, "final answer")}</h2>
        {trial.undefined_results > 0 && (
          <Badge tone="warn">{some(trial.undefined_results, "functor result")} had no value</Badge>
        )}
        {old && <Badge tone="warn">changed since this run</Badge>}
      </div>
      {outputs.length > 1 && <Tabs tabs={outputs} chosen={output} onChoose={setChosen} />}
      <Table
        label="Answers of the trial"
        rows={rows}
        columns={[...rowColumns(relation, rows), FINAL_AT]}
        empty={
          <p className="none">
            None. Either these facts give none, or the depots have to close further.
          </p>
        }
      />
    </>
  );
}
