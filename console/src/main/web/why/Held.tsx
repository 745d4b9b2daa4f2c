import { useState } from "react";
import { useHeld } from "../api/queries";
import { count, listed } from "../format";
import { Badge } from "../ui/Bits";
import { Loaded } from "../ui/States";

const MOST_SHOWN = 50;

/** What would be answers but for the depots that are behind. It is never shown among the answers. */
export function Held({ name }: { name: string }) {
  const [open, setOpen] = useState(false);
  return open ? (
    <HeldRows name={name} />
  ) : (
    <button onClick={() => setOpen(true)}>Show what is held back</button>
  );
}

function HeldRows({ name }: { name: string }) {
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
                {relation}({Object.values(row).map(String).join(", ")})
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
