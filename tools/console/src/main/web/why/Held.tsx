import { useState } from "react";
import { useHeld, useOutputs } from "../api/queries";
import type { Program, Row } from "../api/types";
import { cell, count, listed } from "../format";
import { Badge } from "../ui/Bits";
import { Loaded } from "../ui/States";

const MOST_SHOWN = 50;

/** What would be answers but for the depots that are behind. It is never shown among the answers. */
export function Held({ program }: { program: Program }) {
  const [open, setOpen] = useState(false);
  return open ? (
    <HeldRows program={program} />
  ) : (
    <button onClick={() => setOpen(true)}>Show what is held back</button>
  );
}

function HeldRows({ program }: { program: Program }) {
  const { name } = program;
  const outputs = useOutputs(program).data?.relations;
  const valuesOf = (relation: string, row: Row) => {
    const columns = outputs?.find((one) => one.name === relation)?.columns;
    return Object.entries(row).map(([column, value]) =>
      cell(value, columns?.find((one) => one.name === column)?.type ?? ""),
    );
  };
  return (
    <Loaded query={useHeld(name)}>
      {({ held, incomplete }) => (
        <section aria-label="Held back, and not final">
          <p className="muted">
            These are not answers. A fact at a depot that they await may still cancel or change
            them.
          </p>
          {held.slice(0, MOST_SHOWN).map(({ relation, row, awaits }, i) => (
            <p key={i}>
              <Badge tone="warn">not final</Badge>{" "}
              <code>
                {relation}({valuesOf(relation, row).join(", ")})
              </code>{" "}
              <span className="muted">awaits {listed(awaits, 3)}</span>
            </p>
          ))}
          <p className="muted">
            {count(held.length)} in all{incomplete && ", and perhaps more"}.{" "}
            <code>tallymark held {name}</code> lists them.
          </p>
        </section>
      )}
    </Loaded>
  );
}
