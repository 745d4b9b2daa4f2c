import { text } from "../api/http";
import type { Relation } from "../api/types";

const NO_FACTS = ".decl one(n: number) .output one one(1).";

/** A question that lists a reference's rows as of just after a time. */
function listing({ name, columns }: Relation, through: number): string {
  // The clock of a first snapshot's rows is no date.
  const shown = columns.filter((column) => column.role !== "clock" && !column.name.startsWith("_"));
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

/** The same, as of what every depot has closed. Only a question has the depots say that. */
export async function latestListing(reference: Relation): Promise<string> {
  const reply = await text("ask?progress=true", { method: "POST", body: NO_FACTS });
  const { through } = JSON.parse(reply.split("\n")[0]!).question;
  if (!Number.isSafeInteger(through)) {
    throw new Error(
      `The depots have not all closed through a date, as of which to read ${reference.name}.`,
    );
  }
  return listing(reference, through);
}
