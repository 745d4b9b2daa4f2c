import { useMutation, useQuery } from "@tanstack/react-query";
import { History } from "lucide-react";
import { useState } from "react";
import { json, programPath } from "../api/http";
import { refreshPrograms } from "../api/queries";
import type { Program } from "../api/types";
import { time } from "../format";
import { Badge, Dialog } from "../ui/Bits";
import { Loaded, Notice } from "../ui/States";
import { useMayChange } from "./Actions";
import { keepWarnings } from "./ChangeWarnings";

interface Version {
  version: number;
  cause: "deployed" | "replaced" | "new_table";
  author: string;
  from: Program["start"];
  running: boolean;
  source: string;
  diff: string;
}

const CAUSES = { deployed: "deployed", replaced: "replaced", new_table: "given a new table" };

export function Versions({ program }: { program: Program }) {
  const [open, setOpen] = useState(false);
  return (
    <>
      <button onClick={() => setOpen(true)}>
        <History /> Versions
      </button>
      {open && <VersionList program={program} onClose={() => setOpen(false)} />}
    </>
  );
}

function VersionList({ program, onClose }: { program: Program; onClose: () => void }) {
  const path = `${programPath(program.name)}/versions`;
  const mayChange = useMayChange(program);
  const list = useQuery({
    queryKey: [path, program.id],
    queryFn: ({ signal }) => json<{ versions: Version[] }>(path, { signal }),
  });
  const restore = useMutation({
    mutationFn: async (version: number) =>
      keepWarnings(program.name, await json(`${path}/${version}/restore`, { method: "POST" })),
    onSuccess: () => refreshPrograms().then(onClose),
  });
  return (
    <Dialog title={`Versions of ${program.name}`} onClose={onClose} onSubmit={onClose}>
      <Loaded query={list}>
        {({ versions }) =>
          [...versions].reverse().map((one) => (
            <div key={one.version}>
              <p>
                <b>Version {one.version}</b>, {CAUSES[one.cause]} by {one.author}
                {one.from !== null && `, for answers after ${time(one.from)}`}{" "}
                {one.running &&
                  (one.from !== null && (program.through ?? -Infinity) < one.from ? (
                    <Badge tone="plain">not begun</Badge>
                  ) : (
                    <Badge tone="good">running</Badge>
                  ))}{" "}
                {mayChange && one.source !== versions[versions.length - 1]!.source && (
                  <button
                    type="button"
                    disabled={restore.isPending}
                    onClick={() => restore.mutate(one.version)}
                  >
                    Go back to this
                  </button>
                )}
              </p>
              {one === versions[0] ? <pre>{one.source}</pre> : one.diff && <pre>{one.diff}</pre>}
            </div>
          ))
        }
      </Loaded>
      {restore.error && <Notice tone="bad">{restore.error.message}</Notice>}
      <footer>
        <button>Close</button>
      </footer>
    </Dialog>
  );
}
