import { useState } from "react";
import { useMe } from "../api/queries";

/** The rarer parameters of a deploy, as they were typed. */
export type Options = { since?: string; force?: string; handover?: string };

/** Offers each parameter once the fleet's `advice` has named it. */
export function DeployOptions(props: {
  advice: string;
  options: Options;
  onChange: (options: Options) => void;
}) {
  const { advice, options, onChange } = props;
  const isAdmin = useMe().data?.role === "admin";
  const [advised, setAdvised] = useState("");
  if (!advised.includes(advice)) setAdvised(advised + advice);
  const choice = (name: "force" | "handover", value: string, words: string) =>
    advised.includes(`${name}=${value}`) && (
      <label className="choice">
        <input
          type="checkbox"
          checked={!!options[name]}
          onChange={(event) => onChange({ ...options, [name]: event.target.checked ? value : "" })}
        />
        {words} (<code>{`${name}=${value}`}</code>)
      </label>
    );
  return (
    <>
      {advised.includes("`since`") && (
        <label>
          Use only the facts since
          <input
            value={options.since ?? ""}
            onChange={(event) => onChange({ ...options, since: event.target.value })}
          />
          <small>
            Its <code>since</code>. That hides all earlier facts, so answers may differ.
          </small>
        </label>
      )}
      {isAdmin && choice("force", "true", "Deploy it anyway")}
      {choice("handover", "false", "Do not catch up on what the old rules were waiting on")}
    </>
  );
}
