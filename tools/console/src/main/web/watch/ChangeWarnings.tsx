import { Notice, Prose } from "../ui/States";
import { store, useStored } from "../ui/useStored";

/** Only the reply to a deploy or a change has its warnings, so they are kept until dismissed. */
export const keepWarnings = (program: string, { warnings = [] }: { warnings?: string[] }) =>
  store(`warnings.${program}`, warnings.length > 0 ? JSON.stringify(warnings) : "");

export function ChangeWarnings({ program }: { program: string }) {
  const kept = useStored(`warnings.${program}`);
  if (!kept) return null;
  return (
    <Notice tone="warn">
      <b>It was accepted with warnings.</b>{" "}
      <button type="button" onClick={() => keepWarnings(program, {})}>
        Dismiss
      </button>
      {(JSON.parse(kept) as string[]).map((warning, i) => (
        <p key={i}>
          <Prose text={warning} />
        </p>
      ))}
    </Notice>
  );
}
