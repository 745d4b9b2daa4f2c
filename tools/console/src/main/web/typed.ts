// Reads back what the console shows, when somebody types or pastes it.

export const TIME =
  /(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?)?)(?: ?(?:Z|UTC|([+-]\d\d)(?::?(\d\d))?))?)?/;

/** Milliseconds since 1970. Without an offset a time is in UTC, as all that the console shows are. */
export function parseTime(text: string): number | undefined {
  const parts = new RegExp(`^${TIME.source}$`, "i").exec(text.trim());
  if (!parts) return undefined;
  const [, date, clock = "00:00", hours = "+00", minutes = "00"] = parts;
  const time = Date.parse(`${date}T${clock}${hours}:${minutes}`);
  // Date.parse takes 30 February for a day in March.
  return Number.isNaN(time) || !new Date(date!).toISOString().startsWith(date!) ? undefined : time;
}

/** As in the API, a number with no `ms` must lie in the years 2000 to 2099, or mark "none". */
export function parseMillis(text: string): bigint | undefined {
  const [, digits, unit] = /^(-?\d+)(ms)?$/.exec(text) ?? [];
  if (digits === undefined) return undefined;
  const time = BigInt(digits);
  const inOurYears = time >= Date.UTC(2000, 0) && time < Date.UTC(2100, 0);
  return unit || inOurYears || [0n, -1n, 2n ** 63n - 1n].includes(time) ? time : undefined;
}

/** For a call. What is not a time here goes as it is, and the node judges it. */
export function timeParameter(text: string): string {
  const time = parseTime(text);
  return time === undefined ? text.trim() : `${time}ms`;
}

/** Spaces around a symbol count only inside quotes. */
export function parseSymbol(typed: string): string {
  const text = typed.trim();
  if (!/^(["']).*\1$/s.test(text)) return text;
  try {
    return JSON.parse(text);
  } catch {
    return text.slice(1, -1);
  }
}

/** Names between commas or on lines of their own. One with a comma in it stands in quotes. */
export const parseGroups = (typed: string): string[] =>
  (typed.match(/"(?:[^"\\]|\\.)*"|[^,\s][^,\n]*/g) ?? []).map(parseSymbol);

export const groupsText = (groups: string[], between: string): string =>
  groups.map((name) => (/[,"']/.test(name) ? JSON.stringify(name) : name)).join(between);
