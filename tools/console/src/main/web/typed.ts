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
