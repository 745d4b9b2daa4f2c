import { afterEach, expect, test, vi } from "vitest";
import { parseExactly } from "../../main/web/api/exact";
import { Problem } from "../../main/web/api/http";
import type { Relation } from "../../main/web/api/types";
import { csv } from "../../main/web/watch/csv";
import { Feed, MOST_KEPT, NOTHING } from "../../main/web/watch/feed";

const answer = (n: number | string) =>
  `event: answer\ndata: {"relation":"r","row":{"n":${n}},"seal":{"id":null,"needs":[]}}\n\n`;

/** Each connection gives one text and then breaks, unless the text ends in "END". After the last, one hangs. */
async function follow(...connections: (string | Problem)[]) {
  vi.useFakeTimers();
  const cursors: (string | undefined)[] = [];
  let last = NOTHING;
  const connect = async ({ headers }: RequestInit) => {
    const text =
      connections[cursors.push((headers as Record<string, string>)["Last-Event-ID"]) - 1];
    if (text instanceof Problem) throw text;
    let sent = false;
    const pull = (stream: ReadableStreamDefaultController) => {
      if (text === undefined) return;
      if (!sent) stream.enqueue(new TextEncoder().encode(text));
      else if (text.endsWith("END")) stream.close();
      else return new Promise<void>((_, fail) => setTimeout(() => fail(new Error("broken")), 100));
      sent = true;
    };
    return new Response(new ReadableStream({ pull }));
  };
  const feed = new Feed(connect, (snapshot) => (last = snapshot));
  await vi.advanceTimersByTimeAsync(10_000);
  feed.stop();
  return { ...last, cursors, rows: last.answers.map(({ row }) => row.n) };
}

afterEach(() => vi.useRealTimers());

test("a node that has fallen silent is not live for long", async () => {
  vi.useFakeTimers();
  let [last, tries] = [NOTHING, 0];
  const connect = ({ signal }: RequestInit) => {
    const start = (stream: ReadableStreamDefaultController) =>
      signal!.addEventListener("abort", () => stream.error(new Error("aborted")));
    return tries++ > 0
      ? new Promise<Response>(() => {})
      : Promise.resolve(new Response(new ReadableStream({ start })));
  };
  const feed = new Feed(connect, (snapshot) => (last = snapshot));
  await vi.advanceTimersByTimeAsync(10_500);
  expect(last.link).toBe("live");
  await vi.advanceTimersByTimeAsync(3_000);
  expect(last.link).toBe("lost");
  feed.stop();
});

test("a broken stream resumes at its cursor, and an answer that comes again is shown once", async () => {
  const first = `${answer(1)}event: progress\nid: c1\ndata: {"through":5}\n\n${answer(2)}`;
  expect(await follow(first, new Problem(503, ""), answer(2) + answer(3))).toMatchObject({
    rows: [3, 2, 1],
    cursors: [undefined, "c1", "c1", "c1"],
    through: 5,
    link: "live",
  });
});

test("the answers of a removed program are not mixed with those of the next of its name", async () => {
  expect((await follow(`${answer(1)}END`, answer(2))).rows).toEqual([2]);
});

test("a refusal ends it", async () => {
  expect(await follow(new Problem(404, "gone"))).toMatchObject({
    link: "refused",
    trouble: "gone",
    cursors: [undefined],
  });
});

test("only the newest answers are kept, and the others are counted", async () => {
  const all = 1.2 * MOST_KEPT;
  const { rows, dropped } = await follow(Array.from({ length: all }, (_, n) => answer(n)).join(""));
  expect([rows[0], rows.length + dropped, dropped > 0]).toEqual([all - 1, all, true]);
}, 60_000);

test("integers keep all 64 bits, and nothing else changes", () => {
  const text = String.raw`{"a":9007199254740993,"b":"\"9007199254740993","c":0.12345678901234567,"d":-9223372036854775808}`;
  expect(parseExactly(text)).toEqual({
    a: 9007199254740993n,
    b: '"9007199254740993',
    c: 0.12345678901234567,
    d: -(2n ** 63n),
  });
});

test("an export quotes what it must, and holds no formula", () => {
  const relation: Relation = {
    name: "r",
    columns: [
      ["s", "symbol"],
      ["t", "time"],
      ["n", "number"],
    ].map(([name, type]) => ({ name: name!, type: type!, role: "plain" })),
  };
  const answers = ['a,"b"', "=1+1"].map((s) => ({
    relation: "r",
    row: { s, t: 1000, n: -1 },
    seal: { id: "x", needs: [] },
  }));
  expect(csv(relation, answers).split("\r\n")).toEqual([
    "s,t,n,seal",
    '"a,""b""",1970-01-01T00:00:01.000Z,-1,x',
    "'=1+1,1970-01-01T00:00:01.000Z,-1,x",
    "",
  ]);
});
