import { useMe } from "../api/queries";
import type { Priority } from "../api/types";

const PRIORITIES: Priority[] = ["critical", "normal", "background"];

/** Only the admin may move a program into or out of the critical lane. */
export function PrioritySelect(props: {
  value: Priority;
  disabled?: boolean;
  onChange: (priority: Priority) => void;
}) {
  const isAdmin = useMe().data?.role === "admin";
  return (
    <select
      aria-label="Priority"
      value={props.value}
      disabled={props.disabled || (props.value === "critical" && !isAdmin)}
      onChange={(event) => props.onChange(event.target.value as Priority)}
    >
      {PRIORITIES.map((one) => (
        <option key={one} disabled={one === "critical" && !isAdmin}>
          {one}
        </option>
      ))}
    </select>
  );
}
