import { useMutation } from "@tanstack/react-query";
import { Trash2 } from "lucide-react";
import { useState } from "react";
import { useLocation } from "wouter";
import { programPath, text } from "../api/http";
import { refreshPrograms, useMe } from "../api/queries";
import type { Priority, Program, Withheld } from "../api/types";
import { some } from "../format";
import { Dialog } from "../ui/Bits";
import { PrioritySelect } from "../ui/PrioritySelect";
import { Notice } from "../ui/States";
import { keepWarnings } from "./ChangeWarnings";

export function useMayChange(program: { author: string }) {
  const me = useMe().data;
  return me?.role === "admin" || me?.name === program.author;
}

export function Remove({ program }: { program: Program | Withheld }) {
  const [asking, setAsking] = useState(false);
  const [, go] = useLocation();
  const remove = useMutation({
    mutationFn: () => text(programPath(program.name), { method: "DELETE" }),
    onSuccess: () => {
      keepWarnings(program.name, {});
      return refreshPrograms().then(() => go("/watch"));
    },
  });
  if (!useMayChange(program)) return null;
  return (
    <>
      <button onClick={() => setAsking(true)}>
        <Trash2 /> Delete
      </button>
      {asking && (
        <Dialog
          title={`Delete ${program.name}?`}
          onClose={() => setAsking(false)}
          onSubmit={remove.mutate}
        >
          <p>
            Its {"answers" in program ? some(program.answers, "answer") : "answers"} and their
            evidence go with it, and its subscriptions end. This cannot be undone.
          </p>
          {remove.error && <Notice tone="bad">{remove.error.message}</Notice>}
          <footer>
            <button type="button" onClick={() => setAsking(false)}>
              Keep it
            </button>
            <button className="danger" disabled={remove.isPending}>
              Delete
            </button>
          </footer>
        </Dialog>
      )}
    </>
  );
}

export function ChangePriority({ program }: { program: Program }) {
  const mayChange = useMayChange(program);
  const change = useMutation({
    mutationFn: (priority: Priority) =>
      text(`${programPath(program.name)}/priority`, {
        method: "PUT",
        body: JSON.stringify({ priority }),
      }),
    onSuccess: refreshPrograms,
  });
  return (
    <>
      {change.error && <Notice tone="bad">{change.error.message}</Notice>}
      <PrioritySelect
        value={program.priority}
        disabled={!mayChange || change.isPending}
        onChange={change.mutate}
      />
    </>
  );
}

export function Suspension({ program }: { program: Program }) {
  const mayChange = useMayChange(program);
  const resume = useMutation({
    mutationFn: () => text(`${programPath(program.name)}/resume`, { method: "POST" }),
    onSuccess: refreshPrograms,
  });
  if (!program.suspended) return null;
  return (
    <Notice tone="bad">
      <b>Suspended:</b> {program.suspended}. The answers so far stay right. {resume.error?.message}{" "}
      {mayChange && (
        <button disabled={resume.isPending} onClick={() => resume.mutate()}>
          Resume
        </button>
      )}
    </Notice>
  );
}
