import { parseExactly } from "./exact";
import { request } from "./http";
import type { Answer, Relation } from "./types";

/** A page could not show more, so a question is cancelled there. */
export const MOST_ANSWERS = 100_000;

type Time = number | bigint | null;

export type Asked = {
  state: "running" | "complete" | "cancelled" | "too many" | "failed";
  answers: Answer[];
  outputs: Relation[];
  start?: Time;
  since?: Time;
  through?: Time;
  /** How much of their logs the depots have read, while that is known. */
  percent?: number;
  trouble?: string;
  /** It is complete only without what was lost at these depots. */
  writtenOff?: string[];
  warnings?: string[];
  undefinedResults?: number | null;
  /** It has ended without these sites, so there may be other answers. */
  unreached?: string[];
  /** So many more rows wait for a time after its end. */
  waiting?: number | null;
};

export type AskOptions = {
  start?: number;
  since: string;
  through: string;
  atDepots: boolean;
  asOf: boolean;
  partial: boolean;
};

type Line = Partial<Answer> & {
  question?: Pick<Asked, "start" | "since" | "through"> & {
    outputs: Record<string, Relation["columns"]>;
  };
  progress?: { backfill?: { percent?: number } };
  error?: { detail: string };
  done?: boolean;
  unreached?: string[];
  waiting?: number | null;
  written_off?: string[];
  warnings?: string[];
  undefined_results?: number | null;
};

/** Runs a program once over history. Only the node's last line makes the answers complete. */
export async function ask(
  source: string,
  { start, since, through, atDepots, asOf, partial }: AskOptions,
  signal: AbortSignal,
  show: (asked: Asked) => void,
) {
  const asked: Asked = { state: "running", answers: [], outputs: [] };
  const tell = () => show({ ...asked, answers: [...asked.answers] });
  tell();
  try {
    const query =
      (start === undefined ? "" : `&start=${start}ms`) +
      (atDepots ? "&local_work=depots" : "") +
      (since && `&since=${encodeURIComponent(since)}`) +
      (partial ? "&partial=true" : "") +
      (asOf
        ? `&as_of=${encodeURIComponent(through || "closed")}`
        : through && `&through=${encodeURIComponent(through)}`);
    const init = { method: "POST", body: source, signal };
    const response = await request(`ask?progress=true${query}`, init);
    const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
    let rest = "";
    while (asked.state === "running") {
      const piece = await reader.read();
      if (piece.done) throw new Error("The node ended the question before it was complete.");
      const lines = (rest + piece.value).split("\n");
      rest = lines.pop()!;
      for (const line of lines) take(asked, parseExactly<Line>(line));
      if (asked.state === "running" && asked.answers.length > MOST_ANSWERS) {
        asked.state = "too many";
        await reader.cancel();
      }
      tell();
    }
  } catch (error) {
    asked.state = signal.aborted ? "cancelled" : "failed";
    asked.trouble = signal.aborted ? undefined : (error as Error).message;
    tell();
  }
}

function take(asked: Asked, line: Line) {
  if (line.error) throw new Error(line.error.detail);
  if (line.row) asked.answers.push(line as Answer);
  if (line.progress) asked.percent = line.progress.backfill?.percent;
  if (line.done !== undefined) {
    const { written_off: writtenOff, warnings, undefined_results: undefinedResults } = line;
    Object.assign(asked, { state: "complete", writtenOff, warnings, undefinedResults });
    Object.assign(asked, { unreached: line.unreached, waiting: line.waiting });
  }
  if (line.question) {
    const outputs = Object.entries(line.question.outputs);
    Object.assign(asked, line.question, {
      outputs: outputs.map(([name, columns]) => ({ name, columns })),
    });
  }
}
