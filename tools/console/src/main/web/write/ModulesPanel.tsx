import { useMutation } from "@tanstack/react-query";
import { useState } from "react";
import { json, modulePath } from "../api/http";
import { refreshModules, useModule, useModules } from "../api/queries";
import type { Module } from "../api/types";
import { some } from "../format";
import { Badge } from "../ui/Bits";
import { Loaded, Notice } from "../ui/States";

export function ModulesPanel({
  draft,
  onOpen,
}: {
  draft: string;
  onOpen: (source: string) => void;
}) {
  const [name, setName] = useState("");
  const [shown, setShown] = useState("");
  // Saving an edit is refused if somebody else has changed the module since it was opened.
  const [opened, setOpened] = useState<Module>();
  const modules = useModules();
  const save = useMutation({
    mutationFn: () =>
      json<Module>(modulePath(name), {
        method: "PUT",
        body: draft,
        headers: opened?.name === name ? { "If-Match": opened.etag } : {},
      }),
    onSuccess: setOpened,
    onSettled: refreshModules,
  });
  function edit(module: Module) {
    setOpened(module);
    setName(module.name);
    onOpen(module.source);
  }
  return (
    <div className="scroll reference">
      <form
        className="card"
        onSubmit={(event) => {
          event.preventDefault();
          save.mutate();
        }}
      >
        <input
          required
          aria-label="Module"
          placeholder="parcels"
          value={name}
          onChange={(event) => setName(event.target.value)}
        />{" "}
        <button disabled={save.isPending}>Save the draft as a module</button>
        <p className="muted">
          A module has rules and no <code>.output</code>. After <code>.import parcels</code>, a
          program reads its relations as <code>parcels.valid_scan</code>.
        </p>
        {opened?.name !== name && modules.data?.some((one) => one.name === name) && (
          <Notice tone="warn">
            There is a module of that name. Saving makes this draft its next version.
          </Notice>
        )}
        {save.error && <Notice tone="bad">{save.error.message}</Notice>}
      </form>
      <Loaded query={modules}>
        {(all) =>
          all.map((one) => (
            <article key={one.name} className="card">
              <h4>
                <button className="link" onClick={() => setShown(one.name)}>
                  {one.name}
                </button>{" "}
                <span className="muted grow">by {one.author}</span>{" "}
                <Badge tone="plain">version {one.version}</Badge>
              </h4>
              {shown === one.name && <Details name={one.name} onEdit={edit} />}
            </article>
          ))
        }
      </Loaded>
    </div>
  );
}

function Details({ name, onEdit }: { name: string; onEdit: (module: Module) => void }) {
  return (
    <Loaded query={useModule(name)}>
      {(module) => (
        <>
          <pre>{module.source}</pre>
          <p className="muted">
            It is imported by {some(module.dependents.length, "program")}.
            {module.outdated.length > 0 &&
              ` These keep an earlier version until they are replaced: ${module.outdated.join(", ")}.`}
          </p>
          <button onClick={() => onEdit(module)}>Edit</button>
        </>
      )}
    </Loaded>
  );
}
