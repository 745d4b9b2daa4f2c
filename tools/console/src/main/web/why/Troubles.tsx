import { useFleet } from "../api/queries";
import { count } from "../format";
import { Notice } from "../ui/States";

const MOST_SHOWN = 3;

/** The sites that need an operator, each with the cause. */
export function Troubles() {
  const troubles = useFleet().data?.troubles ?? [];
  return (
    <>
      {troubles.slice(0, MOST_SHOWN).map(({ depot, detail }) => (
        <Notice key={depot} tone="warn">
          <b>{depot}</b>: {detail}
        </Notice>
      ))}
      {troubles.length > MOST_SHOWN && (
        <Notice tone="warn">
          And {count(troubles.length - MOST_SHOWN)} more sites, which <code>tallymark status</code>{" "}
          lists.
        </Notice>
      )}
    </>
  );
}
