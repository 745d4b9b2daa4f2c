import { useMutation } from "@tanstack/react-query";
import { useState } from "react";
import { useLocation } from "wouter";
import { programPath, text } from "../api/http";
import { cache } from "../api/queries";
import type { Accepted, Schema } from "../api/types";
import { Dialog } from "../ui/Bits";
import { Notice } from "../ui/States";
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
  const [since, setSince] = useState("");
  const [, go] = useLocation();
  const deploy = useMutation({
    mutationFn: () =>
      text(programPath(name) + (since.trim() && `?since=${encodeURIComponent(since.trim())}`), {
        method: "PUT",
        body: source,
      }),
    onSuccess: () => {
      // An older list would say that there is no such program.
      cache.removeQueries({ queryKey: ["fleet/programs"] });
      go(`/watch/${name}`);
    },
  });
  const leaving = [...new Set(analysis.leaves.flatMap((one) => one.columns))];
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
        Use facts since
        <input
          placeholder={schema.clock === "wall" ? "now" : "1970-01-01T00:00:00Z"}
          value={since}
          onChange={(event) => setSince(event.target.value)}
        />
        <small>
          A time such as 2026-03-02T08:00:00Z. The depots read their logs again from then.
        </small>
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
            "No column leaves the depots."
          )}
        </li>
        {analysis.state.some((kept) => kept.forEver) && (
          <li className="late">Some of its state is kept for ever.</li>
        )}
      </ul>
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
