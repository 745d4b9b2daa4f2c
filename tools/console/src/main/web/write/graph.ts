import type { Accepted, Coordination, Relation, Schema } from "../api/types";
import { needsOf, rulesOf } from "./verdicts";

export const AT_DEPOTS = "at each depot";
const AT_SUBSCRIBERS = "at the subscribers";

export type Task = { relation: string; line: number; seals: string[] };
export type Box = { id: string } & (
  | { kind: "place"; title: string; tasks: Task[]; streams: Relation[] }
  | { kind: "leaves"; relation: string; columns: string[]; tokens: string[] }
  | { kind: "output"; relation: string; coordination: Coordination }
);
export type Graph = { boxes: Box[]; arrows: [string, string][] };

/** One box for each place where rules run, for each kind of tuple that leaves a depot, and for each output. */
export function graphOf(analysis: Accepted, schema: Schema): Graph {
  const boxes = new Map<string, Box>();
  const arrows = new Map<string, [string, string]>();
  const link = (from: string, to: string) => from !== to && arrows.set(`${from}>${to}`, [from, to]);
  const place = (id: string) => {
    if (!boxes.has(id)) boxes.set(id, { id, kind: "place", title: id, tasks: [], streams: [] });
    return boxes.get(id) as Box & { kind: "place" };
  };
  const rules = rulesOf(analysis).filter((rule) => rule.runs.length > 0);
  const madeAt = (relation: string) =>
    rules.filter((rule) => rule.relation === relation).map((rule) => rule.runs.at(-1)!);
  const read = new Set(analysis.relations.flatMap((relation) => relation.reads));
  place(AT_DEPOTS).streams.push(
    ...[...schema.streams, ...schema.references].filter((stream) => read.has(stream.name)),
  );

  for (const rule of rules) {
    rule.runs.forEach((where, i) => {
      const last = i === rule.runs.length - 1;
      place(where).tasks.push({
        relation: rule.relation,
        line: rule.line,
        seals: last ? needsOf(rule) : [],
      });
    });
    const onShards = rule.runs.filter((where) => where !== AT_DEPOTS);
    onShards.slice(1).forEach((where, i) => link(onShards[i]!, where));
    const inputs =
      analysis.relations.find(({ name }) => name === rule.relation)?.reads.flatMap(madeAt) ?? [];
    // What comes from the depots is drawn through the boxes of what leaves them.
    for (const from of inputs.filter((where) => where !== AT_DEPOTS)) {
      if (onShards[0] && !onShards.includes(from)) link(from, onShards[0]);
    }
  }
  for (const [relation, { coordination }] of Object.entries(analysis.outputs)) {
    const id = `output ${relation}`;
    boxes.set(id, { id, kind: "output", relation, coordination });
    const direct = analysis.leaves.some((one) => one.relation === relation);
    madeAt(relation)
      .filter((where) => where !== AT_DEPOTS || !direct)
      .forEach((where) => link(where, id));
  }
  for (const { relation, columns, tokens, to } of analysis.leaves) {
    const id = `leaves ${relation}`;
    const output = `output ${relation}`;
    boxes.set(id, { id, kind: "leaves", relation, columns, tokens });
    link(AT_DEPOTS, id);
    if (to !== AT_SUBSCRIBERS) link(id, place(to).id);
    if (
      boxes.has(output) &&
      madeAt(relation).includes(AT_DEPOTS) &&
      !madeAt(relation).includes(to)
    ) {
      link(to === AT_SUBSCRIBERS ? id : to, output);
    }
  }
  return { boxes: [...boxes.values()], arrows: [...arrows.values()] };
}
