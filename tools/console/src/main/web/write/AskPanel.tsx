import { Download, History, Play, Square } from "lucide-react";
import { useEffect, useRef, useState } from "react";
import { ask, type Asked, MOST_ANSWERS } from "../api/ask";
import { json } from "../api/http";
import type { Fleet, Schema } from "../api/types";
import { count, some, time } from "../format";
import { timeParameter } from "../typed";
import { Badge, Tabs } from "../ui/Bits";
import { Chart } from "../ui/Chart";
import { rowColumns } from "../ui/rowColumns";
import { Empty, Notice } from "../ui/States";
import { Table } from "../ui/Table";
import { useRemembered } from "../ui/useRemembered";
import { csv, download } from "../watch/csv";

const HOUR = 3_600_000;
const SPANS = [
  ["the last hour", HOUR],
  ["the last 6 hours", 6 * HOUR],
  ["the last 24 hours", 24 * HOUR],
  ["all history", 0],
] as const;

/** The span ends at `through`, or else now. Under a manual clock, now is the furthest close. */
async function startOf(span: number, through: string, schema: Schema): Promise<number | undefined> {
  if (span === 0) return undefined;
  const end = /^\d+(ms)?$/.test(through) ? parseInt(through) : undefined;
  if (end !== undefined) return end < span ? undefined : end - span;
  if (through) throw new Error("`through` takes a time in UTC, such as 2026-03-02 08:00.");
  if (schema.clock === "wall") return Date.now() - span;
  const closes = Object.values((await json<Fleet>("fleet")).leading).filter((one) => one !== null);
  return closes.length > 0 ? Math.max(...closes) - span : undefined;
}

export function AskPanel(props: {
  source: string;
  atDepots: boolean;
  schema: Schema;
  ready: boolean;
}) {
  const { source, atDepots, schema, ready } = props;
  const [span, setSpan] = useRemembered<number>("ask.span", schema.clock === "wall" ? HOUR : 0);
  const [asked, setAsked] = useRemembered<(Asked & { source: string }) | undefined>(
    "ask.outcome",
    undefined,
  );
  const [through, setThrough] = useRemembered("ask.through", "");
  const running = useRef<AbortController>(undefined);
  useEffect(() => () => running.current?.abort(), []);

  async function run() {
    running.current?.abort();
    const own = (running.current = new AbortController());
    const show = (news: Asked) => running.current === own && setAsked({ ...news, source });
    try {
      const end = timeParameter(through);
      const times = { start: await startOf(span, end, schema), through: end };
      await ask(source, { ...times, atDepots }, own.signal, show);
    } catch (error) {
      show({ state: "failed", answers: [], outputs: [], trouble: (error as Error).message });
    }
  }

  return (
    <>
      <div className="toolbar">
        <label htmlFor="ask-span">The answers of</label>
        <select id="ask-span" value={span} onChange={(event) => setSpan(+event.target.value)}>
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
        <span className="grow" />
        {asked?.state === "running" ? (
          // The second half of a double click on Run lands here.
          <button onClick={(click) => click.detail < 2 && running.current?.abort()}>
            <Square /> Cancel
          </button>
        ) : (
          <button className="primary" disabled={!ready} onClick={run}>
            <Play /> Run on real facts
          </button>
        )}
      </div>
      {asked ? (
        <Outcome asked={asked} old={asked.source !== source} />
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

function Outcome({ asked, old }: { asked: Asked; old: boolean }) {
  const [chosen, setChosen] = useState("");
  const relation = asked.outputs.find(({ name }) => name === chosen) ?? asked.outputs[0];
  const rows = asked.answers.filter((answer) => answer.relation === relation?.name);
  const complete = asked.state === "complete";
  return (
    <>
      {asked.trouble && <Notice tone="bad">{asked.trouble}</Notice>}
      {asked.state === "too many" && (
        <Notice tone="warn">
          This page stops at about {count(MOST_ANSWERS)} answers. The command line gives them all.
        </Notice>
      )}
      <div className="toolbar">
        <h2>{some(rows.length, "final answer")}</h2>
        <span className="grow" role="status">
          <Standing asked={asked} /> {old && <Badge tone="warn">changed since this run</Badge>}
        </span>
        <button
          disabled={!relation || !complete}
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
      {(asked.start != null || asked.since != null) && (
        <p className="muted foot">
          {asked.start != null && `These are the answers after ${time(asked.start)}. `}
          {asked.since != null && `Facts before ${time(asked.since)} have expired.`}
        </p>
      )}
    </>
  );
}

function Standing({ asked: { state, through, percent, writtenOff } }: { asked: Asked }) {
  if (state === "running") {
    return <Badge tone="plain">reading{percent === undefined ? "…" : `, ${percent}%`}</Badge>;
  }
  if (state !== "complete") return <Badge tone="warn">not complete</Badge>;
  return through == null ? (
    <Badge tone="warn">some depot has closed nothing yet</Badge>
  ) : (
    <Badge tone={writtenOff ? "warn" : "good"}>
      complete through {time(through)}
      {writtenOff && `, without ${writtenOff.join(", ")}`}
    </Badge>
  );
}
