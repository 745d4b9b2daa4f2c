import type { Need, Value } from "./api/types";

// "For ever" is 2^63 - 1, which a double rounds. No real time is near it.
export const isForEver = (time: number | bigint | null) => time !== null && time > 9e18;

export function time(value: number | bigint | null): string {
  if (value === null) return "never";
  if (isForEver(value)) return "for ever";
  // The rows of a reference's first snapshot have this clock.
  if (value <= -(2 ** 53)) return "the beginning";
  const date = new Date(Number(value));
  if (Number.isNaN(date.getTime())) return String(value);
  return date
    .toISOString()
    .replace("T", " ")
    .replace(/(\.000)?Z$/, "");
}

/** For a moment on the wall clock, where milliseconds are noise. */
export const moment = (value: number) => time(value - (value % 1000));

const UNITS = [
  ["d", 86_400_000],
  ["h", 3_600_000],
  ["min", 60_000],
  ["s", 1_000],
] as const;

/** In its two largest units. */
export function duration(millis: number): string {
  const first = UNITS.findIndex(([, size]) => millis >= size);
  if (first < 0) return `${Math.max(0, Math.round(millis))} ms`;
  const [name, size] = UNITS[first]!;
  const next = UNITS[first + 1];
  const rest = next ? Math.floor((millis % size) / next[1]) : 0;
  return `${count(Math.floor(millis / size))} ${name}${rest ? ` ${rest} ${next![0]}` : ""}`;
}

const plain = new Intl.NumberFormat("en");
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });
export const count = (n: number) => plain.format(n);
/** Unlike a count, it never shows a small number as 0. */
export const amount = (n: number): string =>
  Math.abs(n) < 1 ? String(Number(n.toPrecision(3))) : count(n);
export const roughly = (n: number) => compact.format(n);
export const some = (n: number, noun: string) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export function bytes(n: number): string {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, n)) / 10));
  return `${Number((n / 1024 ** power).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export const cell = (value: Value | undefined, type: string) =>
  type === "time" && (typeof value === "number" || typeof value === "bigint")
    ? time(value)
    : visible(String(value ?? ""));

/** Text with characters that a browser would hide is quoted, so that no two values look alike. */
const visible = (text: string) =>
  /[\p{Cc}\p{Cf}]|^[\s"]|\s$|\s\s/u.test(text)
    ? JSON.stringify(text).replace(
        /[\p{Cc}\p{Cf}]|(?<=\s)\s/gu,
        (one) => `\\u${one.codePointAt(0)!.toString(16).padStart(4, "0")}`,
      )
    : text;

export const listed = (names: string[], most: number) =>
  names.length > most
    ? `${names.slice(0, most).join(", ")} and ${count(names.length - most)} more`
    : names.join(", ");

export const need = ({ stream, depots, through }: Need) =>
  `${stream} from ${depots === "all" ? "every depot" : listed(depots, 3)} through ${time(through)}`;
