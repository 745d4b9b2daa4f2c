import { expect, test } from "vitest";
import type { Relation } from "../../main/web/api/types";
import { rowFilter } from "../../main/web/watch/filter";

const relation: Relation = {
  name: "r",
  columns: Object.entries({ parcel: "symbol", scans: "number", seen: "time" }).map(
    ([name, type]) => ({ name, type, role: "plain" }),
  ),
};
const ROWS = [
  { parcel: "P1", scans: 20, seen: Date.parse("1970-01-02T08:15Z") },
  { parcel: "P10", scans: 200, seen: Date.parse("1970-01-02T15:08:15Z") },
  { parcel: 'a "b"', scans: 2n ** 53n + 1n, seen: 0 },
  { parcel: "", scans: 2n ** 53n, seen: 0 },
];

test.each<[string, number[]]>([
  ["", [0, 1, 2, 3]],
  ["scans=20", [0]],
  ["Parcel = P1", [0]],
  ['parcel="P1"', [0]],
  ["parcel='P1'", [0]],
  ["P1", [0]],
  ["seen=1970-01-02 08:15", [0]],
  ["seen=1970-01-02 08:15:00 20", [0]],
  ["seen=1970-01-02T08:15:00.000Z", [0]],
  ["1970-01-02T09:15+01:00", [0]],
  ['parcel="a \\"b\\""', [2]],
  ["scans=9007199254740993", [2]],
  ["parcel= seen=0", [3]],
  ["scans>20 scans<=200", [1]],
  ["parcel~p1 scans!=20", [1]],
  ["parcel<>P1", [1, 2, 3]],
  ["seen=1970-01-02", [0, 1]],
  ["1970-01-02", [0, 1]],
  ["seen!=1970-01-02", [2, 3]],
  ["seen<=1970-01-02", [0, 1, 2, 3]],
  ["seen<1970-01-02", [2, 3]],
  ["seen>1970-01-01", [0, 1]],
  ["seen>1970-01-02", []],
  ["seen>=1970-01-02", [0, 1]],
  ["seen=1970-01-02 15:08", [1]],
  ["seen>1970-01-02 15:08", [1]],
  ["seen=116100000ms", [0]],
  ['parcel!="<P1"', [0, 1, 2, 3]],
])("the filter %s compares whole values", (text, expected) => {
  const { passes, problem } = rowFilter(text, relation);
  expect(problem).toBeUndefined();
  expect(ROWS.flatMap((row, i) => (passes(row) ? [i] : []))).toEqual(expected);
});

test.each([
  ["depot=d0", "no column `depot`"],
  ["scans=many", "takes a number"],
  ["seen=1970-02-30", "takes a time"],
  ["scans~2", "for symbols"],
  ["parcel=P1 and scans=20", "only spaces"],
  ["parcel=P1, scans=20", "only spaces"],
  ["parcel=P1,P10", "only spaces"],
  ["seen>1970-01-02 8:00", "Write a time"],
  ["seen>2026", "takes a time"],
  ["seen>1772438400", "takes a time"],
  ["parcel=>P1", "Write a condition"],
  ["parcel!==P1", "Write a condition"],
  ["parcel!~P1", "Write a condition"],
  ["parcel:P1", "Write a condition"],
  ["parcel P1", "Write a condition"],
  ['parcel="P1', "Write a condition"],
])("the filter %s says what is wrong with it", (text, words) => {
  expect(rowFilter(text, relation).problem).toContain(words);
});
