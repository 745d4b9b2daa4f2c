import { useMutation } from "@tanstack/react-query";
import { useState } from "react";
import { useLocation } from "wouter";
import { programPath, text } from "../api/http";
import { cache } from "../api/queries";
import type { Accepted, Priority, Schema } from "../api/types";
import { Dialog } from "../ui/Bits";
import { PrioritySelect } from "../ui/PrioritySelect";
import { Notice } from "../ui/States";
import { CostEstimate } from "./CostEstimate";
import { COORDINATION } from "./verdicts";

export function Deploy({
  source,
  analysis,
  schema,
  onClose,
}: {
  source: string;
  analysis: Accepted;
  schema: Schema;
  onClose: () => void;
}) {
  const [name, setName] = useState(Object.keys(analysis.outputs)[0] ?? "");
  const [start, setStart] = useState("");
  const [priority, setPriority] = useState<Priority>("normal");
  const query = new URLSearchParams();
  if (start.trim()) query.set("start", start.trim());
  if (priority !== "normal") query.set("priority", priority);
  const [, go] = useLocation();
  const deploy = useMutation({
    mutationFn: () =>
      text(programPath(name) + (query.size > 0 ? `?${query}` : ""), {
        method: "PUT",
        body: source,
      }),
    onSuccess: () => {
      // An older list would say that there is no such program.
      cache.removeQueries({ queryKey: ["fleet/programs"] });
      go(`/watch/${name}`);
    },
  });
  const inTheClear = analysis.leaves.flatMap(({ columns, tokens }) =>
    columns.filter((column) => !tokens.includes(column)),
  );
  const leaving = [...new Set(inTheClear)];
  const asTokens = [...new Set(analysis.leaves.flatMap((one) => one.tokens))];
  return (
    <Dialog title="Deploy to the fleet" onClose={onClose} onSubmit={deploy.mutate}>
      <label>
        Name
        <input
          required
          pattern="\w[\w.\-]{0,127}"
          title="Letters, digits, _ - and ."
          value={name}
          onChange={(event) => setName(event.target.value)}
        />
      </label>
      <label>
        Give answers from
        <input
          placeholder={schema.clock === "wall" ? "now" : "the beginning"}
          value={start}
          onChange={(event) => setStart(event.target.value)}
        />
        <small>
          A time such as 2026-03-02T08:00:00Z. The depots read as far back as those answers need.
        </small>
      </label>
      <label>
        Priority
        <PrioritySelect value={priority} onChange={setPriority} />
      </label>
      <ul>
        {Object.entries(analysis.outputs).map(([output, { coordination }]) => (
          <li key={output}>
            <code>{output}</code> {COORDINATION[coordination]}.
          </li>
        ))}
        <li>
          {leaving.length > 0 ? (
            <>
              These columns leave the depots: <code>{leaving.join(", ")}</code>.
            </>
          ) : (
            `No column leaves the depots${asTokens.length > 0 ? " in the clear" : ""}.`
          )}
        </li>
        {asTokens.length > 0 && (
          <li>
            These leave only as tokens, unless an answer has them:{" "}
            <code>{asTokens.join(", ")}</code>.
          </li>
        )}
        {Object.entries(analysis.guesses ?? {}).map(([column, constants]) => (
          <li key={column}>
            It compares the private <code>{column}</code> with {constants} constant
            {constants === 1 ? "" : "s"}. The audit log records that.
          </li>
        ))}
        {analysis.state.some((kept) => kept.forEver) && (
          <li className="late">Some of its state is kept for ever.</li>
        )}
      </ul>
      <CostEstimate source={source} query={`?${query}`} />
      {deploy.error && <Notice tone="bad">{deploy.error.message}</Notice>}
      <footer>
        <button type="button" onClick={onClose}>
          Cancel
        </button>
        <button className="primary" disabled={deploy.isPending}>
          {deploy.isPending ? "Deploying…" : "Deploy"}
        </button>
      </footer>
    </Dialog>
  );
}
