import type { Relation, Row } from "../api/types";
import { cell } from "../format";
import type { TableColumn } from "./Table";

const PIXELS_A_LETTER = 8.5;
const SAMPLED = 200;

/** A table's columns for the tuples of a relation, about as wide as the first of them need. */
export function rowColumns<T extends { row: Row }>(
  relation: Relation,
  rows: readonly T[],
): TableColumn<T>[] {
  const sample = rows.slice(-SAMPLED);
  return relation.columns.map(({ name, type }) => {
    const letters = Math.max(
      8,
      name.length + 2,
      ...sample.map(({ row }) => cell(row[name], type).length),
    );
    return {
      title: name,
      width: 22 + Math.ceil(Math.min(letters, 36) * (type === "time" ? 7.8 : PIXELS_A_LETTER)),
      numeric: type !== "time" && type !== "symbol",
      cell: ({ row }) => cell(row[name], type),
      sortBy: ({ row }) => row[name] ?? "",
    };
  });
}
