import type { Column, Relation, Row, Value } from "../api/types";
import { parseMillis, parseSymbol, parseTime, TIME } from "../typed";

type Test = (row: Row) => boolean;

/** A filter that cannot be understood passes no row, and has a `problem`. */
export type RowFilter = { passes: Test; problem?: string };

const OPERATOR = "!=|<>|<=|>=|==|[=<>~]";
const VALUE = String.raw`"(?:[^"\\]|\\.)*"|'[^']*'(?!\S)|${TIME.source}(?!\S)|\S+`;
const NAME = String.raw`[\w?]+`;
const TERM = new RegExp(
  String.raw`(?<name>${NAME})\s*(?<operator>${OPERATOR})` +
    String.raw`(?:(?:\s+(?!${NAME}\s*(?:${OPERATOR})))?(?<value>${VALUE}))?|(?<word>${VALUE})`,
  "gi",
);

const SPELLINGS: Record<string, string> = { "==": "=", "<>": "!=" };
const DAY = 86_400_000;

// Loose equality compares a number and a bigint exactly.
const COMPARISONS: Record<string, (value: Value, wanted: Value) => boolean> = {
  "=": (value, wanted) => value == wanted,
  "!=": (value, wanted) => value != wanted,
  "<": (value, wanted) => value < wanted,
  "<=": (value, wanted) => value <= wanted,
  ">": (value, wanted) => value > wanted,
  ">=": (value, wanted) => value >= wanted,
  "~": (value, wanted) => String(value).toLowerCase().includes(String(wanted).toLowerCase()),
};

/**
 * Reads conditions such as `depot=d007 scans>=20`, which must all hold. A value with no column must
 * be that of some column. Only `~` matches a part of a value.
 */
export function rowFilter(text: string, relation: Relation): RowFilter {
  try {
    const tests = [...text.matchAll(TERM)].map(({ groups }) => {
      const { name, operator, value, word } = groups!;
      if (/^(and|or|not|&&?|\|\|?)$/i.test(word ?? "") || /^[^"']*,/.test(word ?? value ?? "")) {
        throw new Error(
          "Put only spaces between conditions, which must all hold. If that is part of a value, put the value in quotes.",
        );
      }
      if (/^\d?\d:\d\d/.test(word ?? "")) {
        throw new Error(
          "Write a time as in 2026-03-02 08:00. If that is a symbol, put it in quotes.",
        );
      }
      if (isMistyped(value, word, relation)) {
        throw new Error(
          "Write a condition as in `depot=d007`, with `=`, `!=`, `<`, `<=`, `>`, `>=` or `~`. If that is a value, put it in quotes.",
        );
      }
      return word === undefined
        ? condition(columnOf(name!, relation), SPELLINGS[operator!] ?? operator!, value ?? "")
        : inAnyColumn(word, relation);
    });
    return { passes: (row) => tests.every((test) => test(row)) };
  } catch (error) {
    return { passes: () => false, problem: (error as Error).message };
  }
}

/** An unknown operator, a quote that is not closed, or a column's name with no operator. */
function isMistyped(value: string | undefined, word: string | undefined, { columns }: Relation) {
  const text = value ?? word ?? "";
  if (/^["']/.test(text)) return !/^(["']).*\1$/s.test(text);
  if (word === undefined) return /^[=<>~!]/.test(text);
  const before = word.split(":")[0]!.toLowerCase();
  return /[=<>~!≠≤≥]/.test(word) || columns.some(({ name }) => name.toLowerCase() === before);
}

function columnOf(name: string, { columns }: Relation): Column {
  const column =
    columns.find((one) => one.name === name) ??
    columns.find((one) => one.name.toLowerCase() === name.toLowerCase());
  if (column) return column;
  const names = columns.map((one) => one.name).join(", ");
  throw new Error(`There is no column \`${name}\`. The columns are ${names}.`);
}

function condition({ name, type }: Column, operator: string, text: string): Test {
  if (operator === "~" && type !== "symbol") {
    throw new Error(`\`~\` is for symbols. Give \`${name}\` a range with \`>=\` and \`<\`.`);
  }
  const wanted = valueOf(text, type);
  if (wanted === undefined) {
    const example = type === "time" ? "a time such as 2026-03-02 08:00" : "a number";
    throw new Error(`\`${name}\` takes ${example}.`);
  }
  const unit = type === "time" ? unitOf(parseSymbol(text), operator) : 1;
  if (unit > 1) {
    const inUnits = (time: Value) => Math.floor((Number(time) - Number(wanted)) / unit);
    return (row) => COMPARISONS[operator]!(inUnits(row[name]!), 0);
  }
  return (row) => COMPARISONS[operator]!(comparable(row[name]!, type), wanted);
}

/** A date is its whole day. A time of day equals all of the minute or the second that it names. */
function unitOf(time: string, operator: string): number {
  if (parseTime(time) === undefined) return 1;
  const clock = TIME.exec(time.toUpperCase())![2];
  if (clock === undefined) return DAY;
  if (operator !== "=" && operator !== "!=") return 1;
  return clock.length === "08:00".length ? 60_000 : clock.includes(".") ? 1 : 1_000;
}

function inAnyColumn(text: string, { columns }: Relation): Test {
  const tests = columns
    .filter(({ type }) => valueOf(text, type) !== undefined)
    .map((column) => condition(column, "=", text));
  return (row) => tests.some((test) => test(row));
}

/** A float that is not finite comes as a string. */
const comparable = (value: Value, type: string) => (type === "float" ? Number(value) : value);

function valueOf(typed: string, type: string): Value | undefined {
  const text = parseSymbol(typed);
  if (type === "symbol") return text;
  if (type === "time") return parseTime(text) ?? parseMillis(text);
  if (type !== "float" && /^-?\d+$/.test(text)) return BigInt(text);
  return text.trim() === "" || Number.isNaN(Number(text)) ? undefined : Number(text);
}
