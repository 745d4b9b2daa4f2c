import { CircleAlert, Rocket, Workflow } from "lucide-react";
import { useEffect, useMemo, useRef, useState } from "react";
import { useLocation } from "wouter";
import { json, programPath } from "../api/http";
import { useAnalysis, useMe, useSchema } from "../api/queries";
import type { Accepted, Analysis, ProgramDetail, Relation, Schema } from "../api/types";
import { some } from "../format";
import { Badge, Tabs, useSettled } from "../ui/Bits";
import { Empty, Loaded, Loading, Notice } from "../ui/States";
import { AskPanel } from "./AskPanel";
import { Deploy } from "./Deploy";
import { type Draft, useDrafts } from "./drafts";
import { Editor, type EditorHandle } from "./Editor";
import { examplesFor } from "./examples";
import { ModulesPanel } from "./ModulesPanel";
import { Plan } from "./Plan";
import { Problems } from "./Problems";
import { RulesPanel, SchemaPanel } from "./Reference";
import { forget } from "../ui/useRemembered";
import { latestListing } from "./referenceRows";
import { TrialPanel } from "./TrialPanel";

const TYPING_MS = 300;
const TABS = ["Plan", "Rules", "Trial", "Ask", "Schema", "Modules"] as const;

export default function Write({ from }: { from?: string }) {
  return <Loaded query={useSchema()}>{(schema) => <Desk schema={schema} from={from} />}</Loaded>;
}

function Desk({ schema, from }: { schema: Schema; from?: string }) {
  const examples = useMemo(() => examplesFor(schema), [schema]);
  const { drafts, open: draft, aside } = useDrafts(useMe().data!.name, examples[0]?.source ?? "");
  const { source, original, atDepots = false } = draft;
  const [tab, setTab] = useState<(typeof TABS)[number]>("Plan");
  const [deploying, setDeploying] = useState(false);
  const [trouble, setTrouble] = useState("");
  const [listings, setListings] = useState(0);
  const [, go] = useLocation();
  const editor = useRef<EditorHandle>(null);
  const query = useAnalysis(useSettled(source, TYPING_MS));
  const current = query.data?.source === source ? query.data.analysis : undefined;
  const latest = query.data?.analysis;

  // The last plan that there was stays in sight while an error is being mended.
  const [accepted, setAccepted] = useState<Accepted>();
  if (latest?.accepted && latest !== accepted) setAccepted(latest);
  const ready = current?.accepted && Object.keys(current.outputs).length > 0 ? current : undefined;
  const refused = latest?.accepted === false;

  function show(next: Draft) {
    drafts.open(next);
    editor.current!.replace(next.source);
  }
  function open(text: string, copied?: Omit<Draft, "source" | "pristine">) {
    const asInEditor = text.replace(/\r\n?/g, "\n");
    show({ source: asInEditor, pristine: asInEditor, ...copied });
  }
  function list(reference: Relation) {
    latestListing(reference).then(
      (text) => {
        open(text);
        setTrouble("");
        // An earlier question's times would hide the rows.
        forget("ask.through", "ask.since", "ask.outcome");
        setListings(listings + 1);
        setTab("Ask");
      },
      (error: Error) => setTrouble(error.message),
    );
  }
  useEffect(() => {
    if (!from) return;
    json<ProgramDetail>(programPath(from)).then(
      (program) => {
        if (!editor.current) return;
        open(program.source, {
          original: { name: from, source: program.source },
          readers: program.readers,
          atDepots: program.local_work === "depots",
        });
        go("/write", { replace: true });
      },
      (error: Error) => setTrouble(error.message),
    );
  }, [from, go]);

  const nothing = refused ? (
    <Empty icon={CircleAlert} title="There is no plan yet">
      <p>It appears when the errors are mended.</p>
    </Empty>
  ) : accepted || query.error ? (
    <Empty icon={Workflow} title="There is no plan yet">
      <p>
        Declare a relation, give it a rule, and mark it <code>.output</code>.
      </p>
    </Empty>
  ) : (
    <Loading />
  );
  const shown =
    accepted && !query.error && Object.keys(accepted.outputs).length > 0 ? accepted : undefined;

  return (
    <div className={`write ${refused ? "refused" : ""}`}>
      <section className="pane">
        <div className="toolbar">
          <select
            aria-label="Examples"
            value=""
            title="Undo brings your draft back"
            onChange={(event) => open(examples[Number(event.target.value)]!.source)}
          >
            <option value="" disabled>
              Start from an example…
            </option>
            {examples.map(({ name }, i) => (
              <option key={name} value={i}>
                {name}
              </option>
            ))}
          </select>
          <span className="grow whole" role="status">
            <Standing analysis={current} failed={query.isError} />
          </span>
          <button className="primary" disabled={!ready} onClick={() => setDeploying(true)}>
            <Rocket /> Deploy…
          </button>
        </div>
        <div className="set-aside">
          {aside.map((one) => (
            <Notice key={one.source} tone="info">
              Your earlier draft has been set aside: <code>{one.source.trim().slice(0, 50)}</code>{" "}
              <button onClick={() => show(one)}>Bring it back</button>{" "}
              <button onClick={() => drafts.discard(one)}>Discard it</button>
            </Notice>
          ))}
        </div>
        {trouble && <Notice tone="bad">{trouble}</Notice>}
        {query.error && (
          <Notice tone="warn">
            The draft could not be checked. {query.error.message}{" "}
            <button onClick={() => query.refetch()}>Try again</button>
          </Notice>
        )}
        <Editor
          ref={editor}
          schema={schema}
          initial={source}
          onChange={(text) => drafts.typed(text)}
          analysis={current}
        />
        <Problems
          diagnostics={latest?.diagnostics ?? []}
          onOpen={({ start = 0, end = 0 }) => editor.current?.select(start, end)}
        />
      </section>
      <section className="pane side">
        <Tabs tabs={TABS} chosen={tab} onChoose={setTab} />
        {tab === "Plan" && (shown ? <Plan analysis={shown} schema={schema} /> : nothing)}
        {tab === "Rules" && (shown ? <RulesPanel analysis={shown} /> : nothing)}
        {tab === "Schema" && <SchemaPanel schema={schema} onList={list} />}
        <div className="pane" hidden={tab !== "Modules"}>
          <ModulesPanel draft={source} onOpen={open} />
        </div>
        <div className="pane" hidden={tab !== "Ask"}>
          <AskPanel
            key={listings}
            source={source}
            atDepots={atDepots}
            schema={schema}
            ready={ready}
          />
        </div>
        <div className="pane" hidden={tab !== "Trial"}>
          {shown ? (
            <TrialPanel source={source} analysis={shown} schema={schema} ready={!!ready} />
          ) : (
            nothing
          )}
        </div>
      </section>
      {deploying && ready && (
        <Deploy
          original={original}
          readers={draft.readers ?? null}
          atDepots={atDepots}
          onDeployed={(name, readers) =>
            drafts.change({
              pristine: source,
              original: name === original?.name ? { name, source } : undefined,
              readers,
            })
          }
          source={source}
          analysis={ready}
          schema={schema}
          onClose={() => setDeploying(false)}
        />
      )}
    </div>
  );
}

function Standing({ analysis, failed }: { analysis?: Analysis; failed: boolean }) {
  if (!analysis) return <Badge tone="plain">{failed ? "not checked" : "checking…"}</Badge>;
  const errors = analysis.diagnostics.filter((one) => one.severity === "error").length;
  const warnings = analysis.diagnostics.length - errors;
  if (errors > 0) return <Badge tone="bad">{some(errors, "error")}</Badge>;
  return warnings > 0 ? (
    <Badge tone="warn">{some(warnings, "warning")}</Badge>
  ) : (
    <Badge tone="good">no problems</Badge>
  );
}
