import { useMutation, useQuery } from "@tanstack/react-query";
import { Lock, LockOpen } from "lucide-react";
import { useState } from "react";
import { pathOfTag, Problem, programPath, request, tagOf, text } from "../api/http";
import { cache, useGrants, useMe } from "../api/queries";
import type { Program } from "../api/types";
import { groupsText, parseGroups } from "../typed";
import { Dialog } from "../ui/Bits";
import { Notice } from "../ui/States";
import { useMayChange } from "./Actions";

export function Readers({ program }: { program: Program }) {
  return (
    <Restriction
      name={program.name}
      path={`${programPath(program.name)}/readers`}
      groups={program.readers ?? null}
      always="Its author and admins"
      mayChange={useMayChange(program)}
    />
  );
}

export function Grant({ relation }: { relation: string }) {
  const grants = useGrants().data;
  return (
    <Restriction
      name={relation}
      path={`grants/${encodeURIComponent(relation)}`}
      groups={grants?.find((one) => one.name === relation)?.groups ?? null}
      always="Admins"
      mayChange={useMe().data?.role === "admin"}
    />
  );
}

/** With null for `groups`, everybody may read it. */
type Props = { name: string; path: string; groups: string[] | null; always: string };

function Restriction(props: Props & { mayChange: boolean }) {
  const { name, groups, mayChange } = props;
  const [asking, setAsking] = useState(false);
  if (!mayChange && !groups) return null;
  return (
    <>
      <button
        aria-label={`Who may read ${name}`}
        title={`Who may read ${name}`}
        disabled={!mayChange}
        onClick={() => setAsking(true)}
      >
        {groups ? <Lock /> : <LockOpen />} {groups?.join(", ")}
      </button>
      {asking && <ChooseGroups {...props} onClose={() => setAsking(false)} />}
    </>
  );
}

/** It reads the groups once, with their tag, so that saving is refused if they have changed since. */
function ChooseGroups({ name, path, always, onClose }: Props & { onClose: () => void }) {
  const read = useQuery({
    queryKey: ["restriction", path],
    queryFn: async ({ signal }) => {
      const reply = await request(pathOfTag(path)!, { signal });
      const body: { groups?: string[] | null; readers?: string[] | null } = await reply.json();
      return { groups: body.groups ?? body.readers, tag: tagOf(reply) ?? "" };
    },
    staleTime: Infinity,
    gcTime: 0,
  });
  const groups = read.data?.groups;
  const [restricted = !!groups, setRestricted] = useState<boolean>();
  const [typed = groupsText(groups ?? [], "\n"), setTyped] = useState<string>();
  const save = useMutation({
    mutationFn: () =>
      text(path, {
        method: "PUT",
        headers: { "If-Match": read.data!.tag },
        body: JSON.stringify({ groups: restricted ? parseGroups(typed) : null }),
      }),
    onError: async (error) => {
      if (!(error instanceof Problem && error.status === 412)) return;
      await read.refetch();
      setRestricted(undefined);
      setTyped(undefined);
    },
    onSuccess: () =>
      Promise.all(
        ["fleet/programs", "grants"].map((key) => cache.refetchQueries({ queryKey: [key] })),
      ).then(onClose),
  });
  return (
    <Dialog title={`Who may read ${name}?`} onClose={onClose} onSubmit={save.mutate}>
      <label className="choice">
        <input
          type="checkbox"
          disabled={!read.data}
          checked={restricted}
          onChange={(event) => setRestricted(event.target.checked)}
        />
        Restrict it
      </label>
      {restricted && (
        <label>
          Groups, one on each line
          <textarea rows={3} value={typed} onChange={(event) => setTyped(event.target.value)} />
          <small>{always} need not be in one. Put a name that has a comma in quotes.</small>
        </label>
      )}
      {read.error && <Notice tone="bad">{read.error.message}</Notice>}
      {save.error && <Notice tone="bad">{save.error.message}</Notice>}
      <footer>
        <button type="button" onClick={onClose}>
          Cancel
        </button>
        <button className="primary" disabled={save.isPending || !read.data}>
          Save
        </button>
      </footer>
    </Dialog>
  );
}
