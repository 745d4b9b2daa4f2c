import { useMemo, useState } from "react";
import type { Relation, Row } from "../api/types";
import { amount, duration, time } from "../format";
import { buckets } from "./buckets";

/** Answers over time. It shows nothing for a relation that has no column of times. */
export function Chart({ relation, rows }: { relation: Relation; rows: readonly { row: Row }[] }) {
  const named = (...types: string[]) =>
    relation.columns.filter(({ type }) => types.includes(type)).map(({ name }) => name);
  const times = named("time");
  const [by, setBy] = useState(times[0]);
  const [summed, setSummed] = useState("");
  const bars = useMemo(() => by && buckets(rows, by, summed || undefined), [rows, by, summed]);
  if (!bars) return null;
  const top = Math.max(0, ...bars.totals);
  const bottom = Math.min(0, ...bars.totals);
  const heightOf = (value: number) => (100 * value) / (top - bottom || 1);
  return (
    <figure className="chart" aria-label="Answers over time">
      <figcaption>
        <select aria-label="Show" value={summed} onChange={(e) => setSummed(e.target.value)}>
          <option value="">answers</option>
          {named("number", "unsigned", "float").map((name) => (
            <option key={name} value={name}>
              sum of {name}
            </option>
          ))}
        </select>
        for each {duration(bars.width)} of
        <select aria-label="Time column" value={by} onChange={(e) => setBy(e.target.value)}>
          {times.map((name) => (
            <option key={name}>{name}</option>
          ))}
        </select>
        <span className="grow" />
        at most {amount(top)}
      </figcaption>
      <svg viewBox={`0 0 ${bars.totals.length} 100`} preserveAspectRatio="none">
        {bars.totals.map((total, i) => (
          <rect
            key={i}
            x={i + 0.08}
            width={0.84}
            y={heightOf(top - Math.max(total, 0))}
            height={heightOf(Math.abs(total))}
          >
            <title>{`${time(bars.from + i * bars.width)}: ${amount(total)}`}</title>
          </rect>
        ))}
      </svg>
      <div>
        <span>{time(bars.from)}</span>
        <span>{time(bars.from + bars.totals.length * bars.width)}</span>
      </div>
    </figure>
  );
}
