import { expect, test } from "vitest";
import { allAnswers } from "../../main/web/watch/allAnswers";

const answers = (...values: number[]) => values.map((n) => ({ relation: "r", row: { n } }));

/** The node has two pages, and the last is changed as given. */
function read(last: object) {
  const first = { answers: answers(1, 2), more: true, next: "c", origin: 1, node_summary: "s" };
  const page = async (query: URLSearchParams) =>
    JSON.stringify(
      query.get("after") === "c"
        ? {
            answers: answers(2, 3),
            more: false,
            origin: 1,
            reached: query.getAll("reach"),
            ...last,
          }
        : first,
    );
  return allAnswers(page, "r", (row) => row.n !== 1);
}

test("an export has each row of every page that passes the filter, once", async () => {
  expect(await read({})).toEqual({ answers: answers(3, 2), gaps: [] });
});

test("it fails rather than give a part", async () => {
  await expect(read({ cut_off: true })).rejects.toThrow("cut off or behind");
  await expect(read({ reached: [] })).rejects.toThrow("cut off or behind");
  await expect(read({ origin: 2 })).rejects.toThrow("deleted");
});

test("it names what no node has", async () => {
  const { gaps } = await read({ expired_through: 0, suspended: "why", written_off: ["d007"] });
  expect(gaps.join()).toMatch(/expired.*suspended.*d007/);
});
