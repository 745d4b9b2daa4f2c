import type { Column, Relation, Schema } from "../api/types";

export type Example = { name: string; source: string };

const NORTHGATE = import.meta.glob<string>("../../../../../../examples/northgate/programs/*.dl", {
  query: "?raw",
  import: "default",
  eager: true,
});

const named = (stream: Relation, role: Column["role"]) =>
  stream.columns.find((column) => column.role === role)!.name;

/** Northgate's, on its schema; and on any schema, three made from its first stream. The first is where to start. */
export function examplesFor(schema: Schema): Example[] {
  const isNorthgate = Object.keys(SAMPLES).every((name) =>
    schema.streams.some((stream) => stream.name === name),
  );
  const northgate = Object.entries(NORTHGATE)
    .map(([path, source]) => ({ name: /(\w+)\.dl$/.exec(path)![1]!, source }))
    .sort((a, b) => Number(b.name === "missing") - Number(a.name === "missing"));
  return [...(isNorthgate ? northgate : []), ...schema.streams.slice(0, 1).flatMap(general)];
}

function general(stream: Relation): Example[] {
  const atom = (time: string) =>
    `${stream.name}{${named(stream, "owner")}: d, ${named(stream, "clock")}: ${time}}`;
  const example = (name: string, about: string, more: string, rule: string) => ({
    name,
    source: `// ${about}\n.decl ${name}(depot: symbol, ${more})\n.output ${name}\n${name}${rule}.\n`,
  });
  return [
    example(
      "went_quiet",
      `Depots with no ${stream.name} for an hour after their last.`,
      "last: time",
      `(d, t) :- ${atom("t")},\n                    !{ ${atom("u")}, t < u, u <= t + 1h }`,
    ),
    example(
      "active",
      `The hours in which a depot had any ${stream.name}.`,
      "hour: time",
      `(d, w) :- ${atom("t")}, w = bucket(t, 1h)`,
    ),
    example(
      "hourly",
      `How many of ${stream.name} each depot had in each hour.`,
      "hour: time, facts: number",
      `(d, w, n) :- ${atom("t")}, w = bucket(t, 1h),\n                   n = count : { ${atom("u")}, bucket(u, 1h) = w }`,
    ),
  ];
}

export const SAMPLE_SINCE = "2026-03-02T00:00:00Z";
export const SAMPLE_THROUGH = "2026-03-04T00:00:00Z";
const at = (clock: string) => `2026-03-02T${clock}:00Z`;

// P1 is delivered. P2 leaves while customs hold it, and is not seen again. P3 travels in a bag.
const SAMPLES: Record<string, string[][]> = {
  scan: [
    ["P1", "d000", at("08:00"), "R1", "pickup", at("18:00"), ""],
    ["P1", "d001", at("15:30"), "R1", "delivered", at("18:00"), "A. Byron"],
    ["P2", "d000", at("09:15"), "R1", "depart", at("09:00"), ""],
    ["P3", "d001", at("10:00"), "R2", "arrive", at("20:00"), ""],
    ["BAG7", "d002", at("14:00"), "R2", "delivered", at("20:00"), "G. Hopper"],
  ],
  dispatch: [
    ["P1", "d000", "d001", at("08:30")],
    ["P2", "d000", "d002", at("09:15")],
  ],
  packed: [["P3", "BAG7", "d001", at("10:05")]],
  customs: [["P2", "d000", at("08:45"), "hold"]],
};

function madeUp({ name, type, role }: Column, row: number) {
  if (role === "owner") return `d00${row % 2}`;
  if (type === "time") return at(["08:00", "08:20", "08:40", "11:00"][row]!);
  return type === "symbol" ? `${name}${(row % 3) + 1}` : row + 1;
}

/** One fact on each line, as a depot takes them. */
export function sampleFacts({ name, columns }: Relation): string {
  const known = Object.hasOwn(SAMPLES, name) ? SAMPLES[name]! : [];
  const fits =
    known[0]?.length === columns.length &&
    columns.every(({ type }, i) => type === (known[0]![i]!.endsWith("Z") ? "time" : "symbol"));
  const rows = fits
    ? known
    : [0, 1, 2, 3].map((row) => columns.map((column) => madeUp(column, row)));
  return rows
    .map(
      (row) =>
        `{${columns.map(({ name }, i) => `"${name}": ${JSON.stringify(row[i])}`).join(", ")}}`,
    )
    .join("\n");
}
