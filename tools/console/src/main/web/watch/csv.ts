import type { Answer, Relation, Value } from "../api/types";

/** RFC 4180, with times in ISO 8601 and each answer's seal in the last column. */
export function csv(relation: Relation, answers: readonly Answer[]): string {
  // An answer that may be untrue must not lose its label on the way to a spreadsheet.
  const labeled = answers.some(({ seal }) => seal.written_off);
  const caughtUp = answers.some(({ catch_up }) => catch_up);
  const head = [
    ...relation.columns.map(({ name }) => name),
    ...(labeled ? ["written_off"] : []),
    ...(caughtUp ? ["catch_up"] : []),
    "seal",
  ];
  const lines = answers.map(({ row, seal, catch_up }) => [
    ...relation.columns.map(({ name, type }) => field(row[name] ?? "", type)),
    ...(labeled ? [seal.written_off?.join(" ") ?? ""] : []),
    ...(caughtUp ? [String(!!catch_up)] : []),
    seal.id ?? "",
  ]);
  return [head, ...lines].map((line) => line.join(",") + "\r\n").join("");
}

function field(value: Value, type: string): string {
  if (typeof value !== "string") {
    const date = new Date(Number(value));
    return type === "time" && !Number.isNaN(date.getTime()) ? date.toISOString() : String(value);
  }
  // A spreadsheet would run a symbol that looks like a formula, and anyone can label a parcel.
  const inert = type === "symbol" && /^\s*[=+\-@]|^[\t\r]/.test(value) ? `'${value}` : value;
  return /[",;\r\n\t]/.test(inert) ? `"${inert.replaceAll('"', '""')}"` : inert;
}

export function download(name: string, text: string) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([text], { type: "text/csv" }));
  link.download = name;
  link.click();
  URL.revokeObjectURL(link.href);
}
