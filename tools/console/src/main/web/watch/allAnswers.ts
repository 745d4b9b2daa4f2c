import { parseExactly } from "../api/exact";
import type { Answer, Row } from "../api/types";
import { count, time } from "../format";
import { keyOf } from "./feed";

/** A tab that held many more would run out of memory. */
export const MOST_EXPORTED = 1_000_000;

type Page = {
  answers: Answer[];
  more: boolean;
  next: string;
  origin: unknown;
  cut_off?: boolean;
  node_summary?: string;
  reached?: string[];
  expired_through?: number;
  suspended?: string;
  written_off?: string[];
};

/**
 * Reads all of an output's answers so far from the node, and gives those that pass, newest first.
 * It fails rather than give a part. `gaps` names the answers that no node has.
 */
export async function allAnswers(
  readPage: (query: URLSearchParams) => Promise<string>,
  relation: string,
  passes: (row: Row) => boolean,
): Promise<{ answers: Answer[]; gaps: string[] }> {
  const query = new URLSearchParams({ relation, limit: "10000" });
  const found = new Map<string, Answer>();
  const gaps = new Set<string>();
  let first: Page | undefined;
  let page: Page;
  do {
    page = parseExactly<Page>(await readPage(query));
    first ??= page;
    if (page.origin !== first.origin) throw new Error("The program has been deleted meanwhile.");
    for (const answer of page.answers) if (passes(answer.row)) found.set(keyOf(answer), answer);
    if (found.size > MOST_EXPORTED) {
      throw new Error(
        `There are over ${count(MOST_EXPORTED)} rows. Narrow the filter, or use \`tallymark export\`.`,
      );
    }
    gapsOf(page).forEach((gap) => gaps.add(gap));
    query.set("after", page.next);
    // The node may restart between two pages, and then have fewer answers than it began with.
    if (first.node_summary) query.set("reach", first.node_summary);
  } while (page.more);
  const behind = first.more && first.node_summary && !page.reached?.includes(first.node_summary);
  if (page.cut_off || behind) {
    throw new Error("This tally node is cut off or behind. Try again, or at another one.");
  }
  return { answers: [...found.values()].reverse(), gaps: [...gaps] };
}

function gapsOf({ expired_through, suspended, written_off }: Page): string[] {
  return [
    expired_through !== undefined && `Answers up to ${time(expired_through)} have expired.`,
    suspended && "The program is suspended, so it has no later answers.",
    written_off && `What was lost at ${written_off.join(", ")} is left out.`,
  ].filter((gap) => typeof gap === "string");
}
