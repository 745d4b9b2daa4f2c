import { useQuery } from "@tanstack/react-query";
import { Download, RefreshCw } from "lucide-react";
import { useMemo, useState } from "react";
import { parseExactly } from "../api/exact";
import { programPath, text } from "../api/http";
import type { Answer, Program, Relation } from "../api/types";
import { count, some, time } from "../format";
import { Filter } from "../ui/Bits";
import { rowColumns } from "../ui/rowColumns";
import { Loaded, Notice, Prose } from "../ui/States";
import { Table } from "../ui/Table";
import { csv, download } from "./csv";
import { rowFilter } from "./filter";

const MOST_SHOWN = 100_000;

type Page = {
  answers: Answer[];
  more: boolean;
  next: string;
  through?: number;
  written_off?: string[];
  suspended?: string;
  cut_off?: boolean;
};

export const isState = ({ columns }: Relation) => columns.at(-1)?.role === "change";

async function read(program: string, relation: string, signal: AbortSignal): Promise<Page> {
  const query = new URLSearchParams({ relation, current: "true", limit: "10000" });
  const answers: Answer[] = [];
  for (;;) {
    const page = parseExactly<Page>(
      await text(`${programPath(program)}/rows?${query}`, { signal }),
    );
    answers.push(...page.answers);
    if (!page.more || answers.length >= MOST_SHOWN) return { ...page, answers };
    query.set("after", page.next);
  }
}

/** The tuples of a state that hold. A reading passes over all of them, so none is made unasked. */
export function Current({ program, changes }: { program: Program; changes: Relation }) {
  const reading = useQuery({
    queryKey: ["current", program.id, changes.name],
    queryFn: ({ signal }) => read(program.name, changes.name, signal),
    refetchOnWindowFocus: false,
    gcTime: 0,
  });
  const state = useMemo(() => ({ ...changes, columns: changes.columns.slice(0, -2) }), [changes]);
  return (
    <Loaded query={reading}>
      {(page) => <Tuples state={state} page={page} onRefresh={() => reading.refetch()} />}
    </Loaded>
  );
}

function Tuples({
  state,
  page,
  onRefresh,
}: {
  state: Relation;
  page: Page;
  onRefresh: () => void;
}) {
  const [filter, setFilter] = useState("");
  const wanted = useMemo(() => rowFilter(filter, state), [filter, state]);
  const rows = useMemo(() => page.answers.filter(({ row }) => wanted.passes(row)), [page, wanted]);
  const columns = useMemo(() => rowColumns<Answer>(state, rows), [state, rows]);
  return (
    <>
      {page.more && (
        <Notice tone="warn">
          These are only the first {count(page.answers.length)}.{" "}
          <code>tallymark export --current</code> gives all.
        </Notice>
      )}
      {page.cut_off && (
        <Notice tone="warn">
          This tally node is cut off, so these may be stale. Try again, or at another one.
        </Notice>
      )}
      {page.suspended && (
        <Notice tone="warn">The program is suspended, so later changes are missing.</Notice>
      )}
      {page.written_off && (
        <Notice tone="info">
          These hold only without what was lost at {page.written_off.join(", ")}.
        </Notice>
      )}
      <div className="toolbar">
        <Filter label="Filter, as in depot=d007" value={filter} onChange={setFilter} />
        <span className="muted grow whole">
          {page.through === undefined
            ? "Nothing is closed yet"
            : `${some(rows.length, "tuple")} as of ${time(page.through)}`}
        </span>
        <button onClick={onRefresh}>
          <RefreshCw /> Read again
        </button>
        <button
          disabled={page.more || page.cut_off || !!wanted.problem}
          onClick={() => download(`${state.name}_now.csv`, csv(state, rows))}
        >
          <Download /> Export CSV
        </button>
      </div>
      <Table
        label="Tuples that hold"
        rows={rows}
        columns={columns}
        empty={
          <p className="none">
            <Prose text={wanted.problem ?? (filter.trim() ? "None matches." : "None holds.")} />
          </p>
        }
      />
    </>
  );
}
