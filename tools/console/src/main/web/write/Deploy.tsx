import { useMutation, useQuery } from "@tanstack/react-query";
import { useState } from "react";
import { useLocation } from "wouter";
import { json, programPath, text } from "../api/http";
import { cache, refreshPrograms, usePrograms } from "../api/queries";
import type { Accepted, Priority, ProgramDetail, Schema } from "../api/types";
import { groupsText, parseGroups, timeParameter } from "../typed";
import { Dialog } from "../ui/Bits";
import { PrioritySelect } from "../ui/PrioritySelect";
import { Notice } from "../ui/States";
import { useMayChange } from "../watch/Actions";
import { keepWarnings } from "../watch/ChangeWarnings";
import { CostEstimate } from "./CostEstimate";
import { DeployOptions, type Options } from "./DeployOptions";
import type { Original } from "./drafts";
import { COORDINATION } from "./verdicts";

export function Deploy({
  original,
  readers: inherited,
  atDepots,
  source,
  analysis,
  schema,
  onClose,
  onDeployed,
}: {
  original?: Original;
  readers: string[] | null;
  atDepots: boolean;
  source: string;
  analysis: Accepted;
  schema: Schema;
  onClose: () => void;
  onDeployed: (name: string, readers: string[] | null) => void;
}) {
  const [name, setName] = useState(original?.name ?? Object.keys(analysis.outputs)[0] ?? "");
  const [start, setStart] = useState("");
  const [typedReaders, setReaders] = useState<string>();
  const readers =
    typedReaders === undefined ? inherited : typedReaders.trim() ? parseGroups(typedReaders) : null;
  const [staysLocal, setStaysLocal] = useState(atDepots);
  const [options, setOptions] = useState<Options>({});
  const programs = usePrograms();
  const running = programs.data?.find((one) => one.name === name);
  const isAnothers = !useMayChange(running ?? { author: "" }) && !!running;
  // It is read once, so that a replacement is refused if another has come between.
  const replaced = useQuery({
    queryKey: ["replaced", name],
    queryFn: ({ signal }) => json<ProgramDetail>(programPath(name), { signal }),
    enabled: !!running,
    staleTime: Infinity,
    gcTime: 0,
  });
  const [chosen, setPriority] = useState<Priority>();
  const priority = chosen ?? running?.priority ?? "normal";
  const query = new URLSearchParams(
    Object.entries({
      ...options,
      start: timeParameter(start),
      since: timeParameter(options.since ?? ""),
      priority: running || priority === "normal" ? "" : priority,
    }).filter(([, value]) => value),
  );
  if (readers && !running) query.set("readers", readers.join(","));
  // The original's own replacement keeps its place without being told.
  const offersLocal = atDepots && !(running && name === original?.name);
  if (offersLocal && staysLocal) query.set("local_work", "depots");
  const [, go] = useLocation();
  const deploy = useMutation({
    mutationFn: async () => {
      const path = programPath(name);
      if (!running && readers?.some((group) => group.includes(","))) {
        throw new Error(
          "A group with a comma in its name can be added only after the deploy, with the lock. Until then, give a lone comma as the readers, which admits no group.",
        );
      }
      const put = { method: "PUT", body: source };
      if (!running) {
        return keepWarnings(name, await json(`${path}${query.size > 0 ? "?" : ""}${query}`, put));
      }
      const etag = replaced.data?.etag;
      const headers: HeadersInit = etag ? { "If-Match": etag } : {};
      keepWarnings(name, await json(`${path}?replace=true&${query}`, { ...put, headers }));
      if (priority === running.priority) return;
      await text(`${path}/priority`, { method: "PUT", body: JSON.stringify({ priority }) }).catch(
        (error: Error) => {
          throw new Error(`It has these rules now, but not that priority. ${error.message}`);
        },
      );
    },
    onError: () => Promise.all([refreshPrograms(), running && replaced.refetch()]),
    onSuccess: () => {
      onDeployed(name, running ? (running.readers ?? null) : readers);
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
    <Dialog title="Deploy to the fleet" onClose={onClose} onSubmit={() => deploy.mutate()}>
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
      {isAnothers && (
        <Notice tone="warn">
          <b>{name}</b> is {running.author}’s program, and only they or the admin can replace it.
          Choose another name.
        </Notice>
      )}
      {running && !isAnothers && (
        <Notice tone="warn">
          <b>{name}</b> by {running.author} is running. Replace it, and this draft becomes its next
          version: its answers and subscribers stay. For a separate program, choose another name.
          {replaced.data &&
            original?.name === name &&
            ![original.source, source].includes(replaced.data.source) &&
            " Its rules have changed since you opened this copy, and replacing them undoes that."}
          {replaced.error && ` ${replaced.error.message}`}
        </Notice>
      )}
      <label>
        Give answers from
        <input
          placeholder={
            running ? "as soon as possible" : schema.clock === "wall" ? "now" : "the beginning"
          }
          value={start}
          onChange={(event) => setStart(event.target.value)}
        />
        <small>
          Its <code>start</code>: a time in UTC, such as 2026-03-02 08:00. The depots read as far
          back as those answers need.
        </small>
      </label>
      <label>
        Priority
        <PrioritySelect value={priority} onChange={setPriority} />
      </label>
      {!running && (
        <label>
          Readers
          <input
            placeholder={readers ? "no group" : "everybody"}
            value={typedReaders ?? groupsText(inherited ?? [], ", ")}
            onChange={(event) => setReaders(event.target.value)}
          />
          <small>
            The groups that may read it besides you and admins, with commas between them.
          </small>
        </label>
      )}
      {offersLocal && (
        <label className="choice">
          <input
            type="checkbox"
            checked={staysLocal}
            onChange={(event) => setStaysLocal(event.target.checked)}
          />
          Work at the depots, as the original does (<code>local_work=depots</code>)
        </label>
      )}
      <DeployOptions advice={deploy.error?.message ?? ""} options={options} onChange={setOptions} />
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
        <button
          className="primary"
          disabled={deploy.isPending || programs.isPending || replaced.isLoading || isAnothers}
        >
          {deploy.isPending ? "Deploying…" : running && !isAnothers ? "Replace" : "Deploy"}
        </button>
      </footer>
    </Dialog>
  );
}
