import { CircleAlert, TriangleAlert } from "lucide-react";
import type { Diagnostic } from "../api/types";
import { Prose } from "../ui/States";
import { placeOf } from "./verdicts";

export function Problems({
  diagnostics,
  onOpen,
}: {
  diagnostics: Diagnostic[];
  onOpen: (one: Diagnostic) => void;
}) {
  if (diagnostics.length === 0) return null;
  return (
    <ul className="problems" aria-label="Problems">
      {diagnostics.map((one, i) => (
        <li key={i} className={one.severity}>
          {one.severity === "error" ? <CircleAlert /> : <TriangleAlert />}
          <div>
            <b>
              <Prose text={one.message} />
            </b>{" "}
            <button className="link" onClick={() => onOpen(one)}>
              {placeOf(one.line ?? 1, one.module)}
            </button>
            {one.labels.map(
              ({ text, line, module }, i) =>
                text && (
                  <p key={i} className="muted">
                    {(line !== one.line || module !== one.module) &&
                      `At ${placeOf(line, module)}: `}
                    <Prose text={text} />
                  </p>
                ),
            )}
            {one.notes.map((note, i) => (
              <p key={i} className="muted">
                <Prose text={note} />
              </p>
            ))}
            {one.help && (
              <p>
                <span className="help">Help</span> <Prose text={one.help} />
              </p>
            )}
          </div>
        </li>
      ))}
    </ul>
  );
}
