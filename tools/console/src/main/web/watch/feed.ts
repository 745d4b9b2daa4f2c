import { createParser, type EventSourceMessage } from "eventsource-parser";
import { parseExactly } from "../api/exact";
import { Problem } from "../api/http";
import type { Answer } from "../api/types";

export const MOST_KEPT = 100_000;
const RETRY_MS = 1_000;
const SHOW_MS = 150;

/** A quiet stream has a comment after 10 s at most, and then every 5 s. */
const SILENCE_MS = 12_000;

export type Kept = Answer & { key: string };
export type Snapshot = {
  /** Newest first. */
  answers: Kept[];
  dropped: number;
  through: number | bigint | null;
  /** Answers up to this time were no longer kept when they were asked for. */
  expired?: number | bigint;
  /** `through` holds only without what was lost at these depots. */
  writtenOff?: string[];
  link: "connecting" | "live" | "lost" | "refused";
  trouble?: string;
};
export const NOTHING: Snapshot = { answers: [], dropped: 0, through: null, link: "connecting" };

export const keyOf = ({ relation, row }: Answer) =>
  JSON.stringify([relation, ...Object.values(row).map(String)]);

type Connect = (init: RequestInit) => Promise<Response>;

/** One program's answers, each once, across any number of broken connections. */
export class Feed {
  private readonly kept = new Map<string, Kept>();
  private readonly stopped = new AbortController();
  private state = NOTHING;
  private cursor = "";
  private showing?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly connect: Connect,
    private readonly show: (snapshot: Snapshot) => void,
  ) {
    void this.follow();
  }

  stop() {
    this.stopped.abort();
    clearTimeout(this.showing);
  }

  private async follow() {
    while (!this.stopped.signal.aborted) {
      try {
        await this.read();
        // A stream ends cleanly when its program is removed. The name may come to hold another.
        this.kept.clear();
        this.cursor = "";
        this.state = NOTHING;
        this.change({});
      } catch (error) {
        if (error instanceof Problem && !error.passes) {
          return this.change({ link: "refused", trouble: error.message });
        }
        this.change({ link: "lost" });
      }
      await new Promise((wake) => setTimeout(wake, RETRY_MS));
    }
  }

  private async read() {
    const silence = new AbortController();
    const listen = () => setTimeout(() => silence.abort(), SILENCE_MS);
    let timer = listen();
    try {
      const response = await this.connect({
        headers: this.cursor ? { "Last-Event-ID": this.cursor } : {},
        signal: AbortSignal.any([this.stopped.signal, silence.signal]),
      });
      this.change({ link: "live" });
      const parser = createParser({ onEvent: (event) => this.take(event) });
      const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
      for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
        clearTimeout(timer);
        timer = listen();
        parser.feed(piece.value);
      }
    } finally {
      clearTimeout(timer);
    }
  }

  private take({ event, id, data }: EventSourceMessage) {
    if (event === "answer") {
      const answer = parseExactly<Answer>(data);
      const key = keyOf(answer);
      if (!this.kept.has(key)) this.kept.set(key, { ...answer, key });
      if (this.kept.size > 1.1 * MOST_KEPT) this.trim();
      this.change({});
    } else if (event === "expired") {
      this.change({ expired: parseExactly<{ through: number }>(data).through });
    } else if (event === "progress") {
      const progress = parseExactly<{ through: number; written_off?: string[] }>(data);
      this.change({ through: progress.through, writtenOff: progress.written_off });
    }
    this.cursor = id || this.cursor;
  }

  private trim() {
    const dropped = this.state.dropped + this.kept.size - MOST_KEPT;
    for (const key of this.kept.keys()) {
      if (this.kept.size === MOST_KEPT) break;
      this.kept.delete(key);
    }
    this.change({ dropped });
  }

  private change(news: Partial<Snapshot>) {
    this.state = { ...this.state, ...news };
    if (this.stopped.signal.aborted) return;
    this.showing ??= setTimeout(() => {
      this.showing = undefined;
      this.show({ ...this.state, answers: [...this.kept.values()].reverse() });
    }, SHOW_MS);
  }
}
