import { json } from "../api/http";
import type { Fleet, Relation } from "../api/types";

/** A question that lists a reference's rows as of just after a time. */
export function listing({ name, columns }: Relation, through: number): string {
  const shown = columns.filter((column) => !column.name.startsWith("_"));
  const declared = shown.map((column) => `${column.name}: ${column.type}`);
  const bound = shown.map((column, i) => `${column.name}: v${i}`);
  const key = shown.find((column) => column.key)!;
  return [
    `// The rows of ${name}. To look one up, add a test such as \`v${shown.indexOf(key)} = ...\`.`,
    `.decl ${name}_rows(${declared.join(", ")})`,
    `.output ${name}_rows`,
    `${name}_rows(${shown.map((_, i) => `v${i}`).join(", ")}) :-`,
    `    ${name}{${bound.join(", ")}} @ "${new Date(through + 1).toISOString()}".`,
    "",
  ].join("\n");
}

/** The same, as of the office's close. */
export async function latestListing(reference: Relation): Promise<string> {
  const { depots } = await json<Fleet>("fleet");
  const through = depots.find(({ depot }) => depot === "office")?.closes?.[reference.name]?.through;
  if (through == null || !Number.isSafeInteger(through)) {
    throw new Error(`The office has not closed ${reference.name} through any date yet.`);
  }
  return listing(reference, through);
}
