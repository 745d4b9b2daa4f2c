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

/** Only a question has the sites say how far they have closed. */
async function endOf(question: string, trouble: string): Promise<number> {
  const reply = await text("ask?progress=true&waiting=false", { method: "POST", body: question });
  const { through } = JSON.parse(reply.split("\n")[0]!).question;
  if (!Number.isSafeInteger(through)) throw new Error(trouble);
  return through;
}

/** The same, as of what every depot and the office have closed. */
export async function latestListing(reference: Relation): Promise<string> {
  const { name } = reference;
  const date = `through a date, as of which to read ${name}.`;
  const depots = await endOf(NO_FACTS, `The depots have not all closed ${date}`);
  const office = await endOf(
    `.decl any(n: number) .output any any(1) :- ${name}{} @ "${new Date(depots + 1).toISOString()}".`,
    `The office has not closed ${date}`,
  );
  return listing(reference, Math.min(depots, office));
}
