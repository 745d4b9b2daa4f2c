import { ChartColumn, Hourglass, Pause, Play, Stamp, Zap } from "lucide-react";
import { useDeferredValue, useEffect, useMemo, useState } from "react";
import { Link } from "wouter";
import { programPath, request } from "../api/http";
import { useSchema } from "../api/queries";
import type { Program, Relation, Row } from "../api/types";
import { count, duration, need, some, time } from "../format";
import { Badge, Filter, Tabs, useSettled } from "../ui/Bits";
import { Chart } from "../ui/Chart";
import { rowColumns } from "../ui/rowColumns";
import { Empty, Loading, Notice, Prose } from "../ui/States";
import { Table, type TableColumn } from "../ui/Table";
import { store, useStored } from "../ui/useStored";
import { HoldUpNotice, useHoldUp } from "../why/Holders";
import { Current, isState } from "./Current";
import { Explain, ExplainButton } from "./Explain";
import { Feed, type Kept, NOTHING, type Snapshot } from "./feed";
import { rowFilter } from "./filter";
import { Seal, VersionOf } from "./Seal";
import { useExport } from "./useExport";

const LINKS = {
  connecting: <Badge tone="plain">connecting</Badge>,
  loading: <Badge tone="plain">loading</Badge>,
  live: <Badge tone="good">live</Badge>,
  waiting: <Badge tone="warn">waiting</Badge>,
  lost: <Badge tone="warn">reconnecting</Badge>,
  refused: <Badge tone="bad">stopped</Badge>,
};

const CHANGES: string = "Changes";
const HOLDING = "Holding now";

const NO_MATCH =
  "Nothing matches the filter. It compares whole values: put one with spaces in quotes, or write `column~text` for a part.";

const NONE_KEPT =
  "There is none among the answers that this page keeps. The export also has the older ones.";

const SEAL: TableColumn<Kept> = {
  title: "Final because",
  width: 390,
  cell: ({ seal }) =>
    seal.id ? (
      <span className="muted">
        {seal.written_off && <Badge tone="warn">without {seal.written_off.join(", ")}</Badge>}{" "}
        <Stamp className="sealed" /> {seal.needs.map(need).join("; ")}
      </span>
    ) : (
      <span className="muted">
        <Zap className="streams" /> no later fact can undo it
      </span>
    ),
};

const VERSION: TableColumn<Kept> = {
  title: "Version",
  width: 130,
  cell: (answer) => <VersionOf answer={answer} />,
  sortBy: ({ version }) => version ?? 0,
};

function useFeed(name: string): Snapshot {
  const [snapshot, setSnapshot] = useState(NOTHING);
  useEffect(() => {
    const feed = new Feed((init) => request(`${programPath(name)}/answers`, init), setSnapshot);
    return () => feed.stop();
  }, [name]);
  return snapshot;
}

const STANDSTILL_MS = 20_000;

/** On a wall clock every progress moves with the closes, so this shows a stop of any cause. */
function useStandstill(through: Snapshot["through"]): boolean {
  const isDue = useSchema().data?.clock === "wall";
  const settled = useSettled<typeof through | "unseen">(through, STANDSTILL_MS, "unseen");
  return isDue && settled === through && (through ?? -Infinity) < Date.now();
}

/** Whether the feed lacks answers that the program already had when the page was opened. */
function isLoading({ answers, dropped, through, expired }: Snapshot, atOpening: Program) {
  const [reached, goal] = [through ?? -Infinity, atOpening.through ?? -Infinity];
  if (expired !== undefined) return reached < goal;
  return reached <= goal && answers.length + dropped < atOpening.answers;
}

export function Answers({ program, relations }: { program: Program; relations: Relation[] }) {
  const outputs = relations.map((one) => one.name);
  const [output, setOutput] = useState("");
  const [view, setView] = useState(CHANGES);
  const relation = relations.find((one) => one.name === output) ?? relations[0];
  if (!relation) return <Empty icon={Hourglass} title="This program has no output" />;
  return (
    <>
      {outputs.length > 1 && <Tabs tabs={outputs} chosen={relation.name} onChoose={setOutput} />}
      {isState(relation) && <Tabs tabs={[CHANGES, HOLDING]} chosen={view} onChoose={setView} />}
      {isState(relation) && view === HOLDING ? (
        <Current key={relation.name} program={program} changes={relation} />
      ) : (
        <Output program={program} relation={relation} />
      )}
    </>
  );
}

function Output({ program, relation }: { program: Program; relation: Relation }) {
  const { name } = program;
  const holdUp = useHoldUp(name);
  const live = useFeed(name);
  const standsStill = useStandstill(live.through);
  const [atOpening] = useState(program);
  const whenLive = isLoading(live, atOpening)
    ? "loading"
    : holdUp || standsStill || program.suspended
      ? "waiting"
      : "live";
  const link = live.link === "live" ? whenLive : live.link;
  const [paused, setPaused] = useState<Snapshot>();
  const { answers, through, dropped } = paused ?? live;
  const filterKey = `filter.${name}.${relation.name}`;
  const filter = useStored(filterKey);
  const setFilter = (text: string) => store(filterKey, text);
  const [open, setOpen] = useState<Kept>();
  const [explained, setExplained] = useState<{ row?: Row }>();
  const [charted, setCharted] = useState(false);
  const typed = useMemo(() => rowFilter(filter, relation), [filter, relation]);
  const wanted = useDeferredValue(typed);
  const rows = useMemo(
    () => answers.filter((one) => one.relation === relation.name && wanted.passes(one.row)),
    [answers, relation, wanted],
  );
  const exporting = useExport(name, relation, typed, paused && rows.length);
  const own = useMemo(() => {
    const changed = answers.some(({ version = 1, catch_up }) => version > 1 || catch_up);
    return [...rowColumns<Kept>(relation, rows), ...(changed ? [VERSION] : [])];
  }, [answers, relation, rows]);
  const sealed = open?.relation === relation.name ? open : undefined;
  const unseen = live.answers.length + live.dropped - answers.length - dropped;
  const extent =
    dropped > 0
      ? ` among the newest ${count(answers.length)}`
      : through === null
        ? ""
        : ` · complete through ${time(through)}`;
  const nothing =
    link === "connecting" || link === "loading" ? (
      <Loading />
    ) : filter.trim() || dropped > 0 ? (
      <p className="none">
        <Prose text={wanted.problem ?? (dropped > 0 ? NONE_KEPT : NO_MATCH)} />
      </p>
    ) : (
      <NoAnswers name={name} />
    );
  return (
    <>
      {live.link === "refused" && <Notice tone="bad">{live.trouble}</Notice>}
      {dropped > 0 && (
        <Notice tone="info">
          This page keeps the newest {count(answers.length)} answers, and leaves out{" "}
          {count(dropped)} older ones. The export has them too.
        </Notice>
      )}
      {live.expired !== undefined && (
        <Notice tone="info">
          Answers up to {time(live.expired)} have expired, and may be missing here.
        </Notice>
      )}
      {live.writtenOff && (
        <Notice tone="info">
          These answers are complete only without what was lost at {live.writtenOff.join(", ")}.
        </Notice>
      )}
      {exporting.notice}
      {!program.suspended && <HoldUpNotice name={name} holdUp={holdUp} />}
      {standsStill && link === "waiting" && !holdUp && !program.suspended && (
        <Notice tone="warn">
          Its progress has stood still for over {duration(STANDSTILL_MS)}, although no depot is
          known to hold it back.
        </Notice>
      )}
      <div className="toolbar">
        <Filter label="Filter, as in depot=d007" value={filter} onChange={setFilter} />
        {paused ? <Badge tone="plain">paused, {count(unseen)} new</Badge> : LINKS[link]}
        <span className="muted grow whole">
          {wanted.problem ? "The filter is not understood" : some(rows.length, "answer") + extent}
        </span>
        <ExplainButton onClick={() => setExplained({})}>Why not…?</ExplainButton>
        {relation.columns.some(({ type }) => type === "time") && (
          <button aria-pressed={charted} onClick={() => setCharted(!charted)}>
            <ChartColumn /> Chart
          </button>
        )}
        <button onClick={() => setPaused(paused ? undefined : live)}>
          {paused ? (
            <>
              <Play /> Go on
            </>
          ) : (
            <>
              <Pause /> Pause
            </>
          )}
        </button>
        {exporting.button}
      </div>
      {charted && <Chart key={relation.name} relation={relation} rows={rows} />}
      {explained && (
        <Explain
          program={name}
          relation={relation}
          row={explained.row}
          onClose={() => setExplained(undefined)}
        />
      )}
      <div className="beside">
        <Table
          label="Answers"
          rows={rows}
          columns={sealed ? own : [...own, SEAL]}
          keyOf={(one) => one.key}
          onOpen={setOpen}
          isOpen={(one) => one.key === open?.key}
          empty={nothing}
        />
        {sealed && (
          <Seal
            answer={sealed}
            relation={relation}
            onExplain={() => setExplained(sealed)}
            onClose={() => setOpen(undefined)}
          />
        )}
      </div>
    </>
  );
}

const NoAnswers = ({ name }: { name: string }) => (
  <Empty icon={Hourglass} title="No answer is final yet">
    <p>Each appears here as soon as no depot can send a fact that would undo it.</p>
    <Link className="button" href={`/why/${name}`}>
      See what it waits for
    </Link>
  </Empty>
);
