import type { Accepted, Coordination, Rule, RuleNeed } from "../api/types";

export const COORDINATION: Record<Coordination, string> = {
  none: "streams",
  depot: "waits for one depot",
  group: "waits for a group of depots",
  fleet: "waits for every depot",
};

export const needText = ({ stream, depots, through }: RuleNeed) =>
  `${stream} from ${depots} until ${through}`;

export const needsOf = (rule: Rule) => [
  ...new Set(rule.points.flatMap((point) => point.needs).map(needText)),
];

/** A fact in a program is a rule too, with nothing to say about it. */
export const rulesOf = (analysis: Accepted) =>
  analysis.rules.filter((rule) => rule.text.includes(":-"));

/** Everything that a relation's rules read, directly or not. */
export function beneath(relation: string, analysis: Accepted): Set<string> {
  const reads = (name: string) => analysis.relations.find((one) => one.name === name)?.reads ?? [];
  const found = new Set(reads(relation));
  for (const name of found) reads(name).forEach((next) => found.add(next));
  return found;
}

export function verdictOf(rule: Rule, analysis: Accepted): { waits: boolean; text: string } {
  const needs = needsOf(rule);
  if (needs.length > 0) return { waits: true, text: `waits for ${needs.join(", and for ")}` };
  const below = beneath(rule.relation, analysis);
  const follows = analysis.rules.some(
    (other) => below.has(other.relation) && needsOf(other).length > 0,
  );
  return { waits: false, text: follows ? "streams, as what it reads becomes final" : "streams" };
}

/** Only the relations of a module have a dot in their names. */
export const moduleOf = (relation: string) => /^(\w+)\./.exec(relation)?.[1];

export const placeOf = (line: number, module?: string) =>
  `line ${line}${module ? ` of ${module}` : ""}`;
