import { Download, History, Play, Square } from "lucide-react";
import { type ReactNode, useEffect, useRef, useState } from "react";
import { ask, type Asked, MOST_ANSWERS } from "../api/ask";
import { useFleet } from "../api/queries";
import type { Accepted, Schema } from "../api/types";
import { count, listed, some, time } from "../format";
import { timeParameter } from "../typed";
import { Badge, Tabs } from "../ui/Bits";
import { Chart } from "../ui/Chart";
import { rowColumns } from "../ui/rowColumns";
import { Empty, Notice } from "../ui/States";
import { Table } from "../ui/Table";
import { useRemembered } from "../ui/useRemembered";
import { csv, download } from "../watch/csv";
import { notClosed } from "../why/lag";
import { coverage, type Span, spanOf } from "./span";

const HOUR = 3_600_000;
const SPANS = [
  ["the last hour", HOUR],
  ["the last 6 hours", 6 * HOUR],
  ["the last 24 hours", 24 * HOUR],
  ["all history", 0],
] as const;

/** A question with what it was asked for. */
type Run = Asked & { inputs: string; span: Span; streams: string[] };

export function AskPanel(props: {
  source: string;
  atDepots: boolean;
  schema: Schema;
  ready?: Accepted;
}) {
  const { source, atDepots, schema, ready } = props;
  const [length, setLength] = useRemembered<number>("ask.span", schema.clock === "wall" ? HOUR : 0);
  const [asked, setAsked] = useRemembered<Run | undefined>("ask.outcome", undefined);
  const [through, setThrough] = useRemembered("ask.through", "");
  const [since, setSince] = useRemembered<string | undefined>("ask.since", undefined);
  const [asOf, setAsOf] = useRemembered("ask.asOf", false);
  const [partial, setPartial] = useRemembered("ask.partial", false);
  const inputs = JSON.stringify([source, length, through, since ?? "", atDepots, asOf, partial]);
  const running = useRef<AbortController>(undefined);
  useEffect(() => () => running.current?.abort(), []);

  async function run() {
    const relations = ready?.relations ?? [];
    running.current?.abort();
    const own = (running.current = new AbortController());
    const all = schema.streams.map(({ name }) => name);
    const read = all.filter((name) => relations.some(({ reads }) => reads.includes(name)));
    const streams = read.length > 0 ? read : all;
    let span: Span = {};
    const show = (news: Asked) =>
      running.current === own && setAsked({ ...news, inputs, span, streams });
    show({ state: "running", answers: [], outputs: [] });
    try {
      const times = { since: timeParameter(since ?? ""), through: timeParameter(through) };
      span = await spanOf(length, times.through, streams, schema);
      await ask(source, { ...times, start: span.start, atDepots, asOf, partial }, own.signal, show);
    } catch (error) {
      show({ state: "failed", answers: [], outputs: [], trouble: (error as Error).message });
    }
  }

  return (
    <>
      <div className="toolbar">
        <label htmlFor="ask-span">The answers of</label>
        <select id="ask-span" value={length} onChange={(event) => setLength(+event.target.value)}>
          {SPANS.map(([words, millis]) => (
            <option key={millis} value={millis}>
              {words}
            </option>
          ))}
        </select>
        <label htmlFor="ask-through">through</label>
        <input
          id="ask-through"
          size={22}
          placeholder="the last close"
          title="A time in UTC, such as 2026-03-02 08:00. The question waits until every depot has closed that far."
          value={through}
          onChange={(event) => setThrough(event.target.value)}
        />
        <label
          className="choice"
          title="Asks what was true then. A negation or an aggregate needs no bound of its own."
        >
          <input type="checkbox" checked={asOf} onChange={(it) => setAsOf(it.target.checked)} /> As
          of then
        </label>
        <label
          className="choice"
          title="Gives the answers that are final without the depots that do not reply."
        >
          <input
            type="checkbox"
            checked={partial}
            onChange={(it) => setPartial(it.target.checked)}
          />{" "}
          Skip silent depots
        </label>
        {(since !== undefined || asked?.trouble?.includes("`since`")) && (
          <>
            <label htmlFor="ask-since">on facts since</label>
            <input
              id="ask-since"
              size={22}
              title="A time in UTC. It hides all earlier facts, so answers may differ."
              value={since ?? ""}
              onChange={(event) => setSince(event.target.value)}
            />
          </>
        )}
        <span className="grow" />
        {asked?.state === "running" ? (
          // The second half of a double click on Run lands here.
          <button onClick={(click) => click.detail < 2 && running.current?.abort()}>
            <Square /> Cancel
          </button>
        ) : (
          // The editor refuses a draft that has no bound, but the node takes it as of a time.
          <button className="primary" disabled={!ready && !asOf} onClick={run}>
            <Play /> Run on real facts
          </button>
        )}
      </div>
      {asked ? (
        <Outcome asked={asked} old={asked.inputs !== inputs} />
      ) : (
        <Empty icon={History} title="Ask the depots">
          <p>
            The draft runs once over the stored facts, behind all deployed programs. Nothing stays
            deployed.
          </p>
        </Empty>
      )}
    </>
  );
}

function Outcome({ asked, old }: { asked: Run; old: boolean }) {
  const [chosen, setChosen] = useState("");
  const relation = asked.outputs.find(({ name }) => name === chosen) ?? asked.outputs[0];
  const rows = asked.answers.filter((answer) => answer.relation === relation?.name);
  const covered = asked.state === "complete" ? coverage(asked, asked.span) : undefined;
  const complete = (covered === "all" || covered === "part") && !asked.unreached;
  return (
    <>
      {old && (
        <Notice tone="warn">
          The draft or its times have changed since this run. Run it again to see what they give.
        </Notice>
      )}
      {asked.state === "running" && asked.through != null && (
        <Unclosed through={asked.through} streams={asked.streams}>
          It waits for a close through {time(asked.through)}.
        </Unclosed>
      )}
      {covered === "none" && (
        <Unclosed through={Number(asked.start ?? -1) + 1} streams={asked.streams} always>
          Nothing in this span was final yet.
        </Unclosed>
      )}
      {covered === "part" && (
        <Unclosed through={asked.span.end!} streams={asked.streams} always>
          The span was not final to its end.
        </Unclosed>
      )}
      {asked.unreached && (
        <Notice tone="warn">
          These answers are final, but there may be more. No reply came from{" "}
          {listed(asked.unreached, 5)}.
        </Notice>
      )}
      {asked.span.hasNoNow && (
        <Notice tone="warn">
          These answers are of all history, since the tally nodes knew of no close at which to end
          the span. Give a time under “through”.
        </Notice>
      )}
      {asked.warnings?.map((warning, i) => (
        <Notice key={i} tone="warn">
          {warning}
        </Notice>
      ))}
      {!!asked.undefinedResults && (
        <Notice tone="warn">
          An expression had no value {some(asked.undefinedResults, "time")}, as in a division by
          zero. Nothing was derived from those.
        </Notice>
      )}
      {asked.trouble && <Notice tone="bad">{asked.trouble}</Notice>}
      {asked.state === "too many" && (
        <Notice tone="warn">
          This page stops at about {count(MOST_ANSWERS)} answers. The command line gives them all.
        </Notice>
      )}
      <div className="toolbar">
        <h2>{some(rows.length, "final answer")}</h2>
        <span className="grow whole" role="status">
          {old ? <Badge tone="warn">out of date</Badge> : <Standing asked={asked} />}
        </span>
        <button
          disabled={!relation || !complete || old}
          onClick={() => download(`${relation!.name}.csv`, csv(relation!, rows))}
        >
          <Download /> Export CSV
        </button>
      </div>
      {asked.outputs.length > 1 && (
        <Tabs
          tabs={asked.outputs.map(({ name }) => name)}
          chosen={relation!.name}
          onChoose={setChosen}
        />
      )}
      {relation && (
        <>
          <Chart key={relation.name} relation={relation} rows={rows} />
          <Table
            label="Answers of the question"
            rows={rows}
            columns={rowColumns(relation, rows)}
            empty={complete && <p className="none">None, up to what every depot has closed.</p>}
          />
        </>
      )}
      {!!asked.waiting && (
        <p className="muted foot">
          {some(asked.waiting, "more row")} would come later, unless a later fact refutes them.
        </p>
      )}
      {(asked.start != null || asked.since != null) && (
        <p className="muted foot">
          {asked.start != null && `These are the answers after ${time(asked.start)}. `}
          {asked.since != null && `Facts before ${time(asked.since)} are left out.`}
        </p>
      )}
    </>
  );
}

/** Names the depots that have not closed that far. Without `always`, it is silent if all have. */
function Unclosed(props: {
  through: number | bigint;
  streams: string[];
  always?: boolean;
  children: ReactNode;
}) {
  const fleet = useFleet().data;
  const depots = fleet ? notClosed(fleet, props.streams, props.through) : [];
  if (depots.length === 0 && !props.always) return null;
  return (
    <Notice tone="warn">
      {props.children} {depots.length > 0 && `Not closed that far: ${listed(depots, 5)}.`}
    </Notice>
  );
}

function Standing({ asked }: { asked: Run }) {
  const { state, through, percent, writtenOff } = asked;
  if (state === "running") {
    return <Badge tone="plain">reading{percent === undefined ? "…" : `, ${percent}%`}</Badge>;
  }
  const covered = state === "complete" ? coverage(asked, asked.span) : "none";
  if (covered === "none" || asked.unreached) return <Badge tone="warn">not complete</Badge>;
  return (
    <Badge tone={writtenOff || covered === "part" ? "warn" : "good"}>
      complete {covered === "part" && "only "}through {time(through ?? null)}
      {writtenOff && `, without ${writtenOff.join(", ")}`}
    </Badge>
  );
}
