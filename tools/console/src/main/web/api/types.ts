// The shapes of docs/api.md. A close that was never made is null.

export type Column = {
  name: string;
  type: string;
  role: "plain" | "owner" | "clock" | "private" | "blinded" | "change";
  key?: boolean;
};
export type Relation = { name: string; columns: Column[] };
export type Schema = {
  clock: "wall" | "manual";
  close_allowance_ms?: number;
  live?: boolean;
  streams: (Relation & { late: boolean; late_ms?: number })[];
  references: Relation[];
  statics: (Relation & { rows?: number })[];
  types: Record<string, string>;
};
export type ModuleSummary = { name: string; version: number; author: string };
export type Module = ModuleSummary & {
  source: string;
  etag: string;
  dependents: string[];
  outdated: string[];
};
export type Me = { name: string; role: string };

export type Diagnostic = {
  severity: "error" | "warning";
  code: string;
  message: string;
  line?: number;
  module?: string;
  start?: number;
  end?: number;
  labels: { text: string; line: number; module?: string }[];
  notes: string[];
  help?: string;
};
export type RuleNeed = { stream: string; depots: string; through: string; because: string };
export type Point = {
  text: string;
  verdict: "static" | "streams" | "waits";
  why: string;
  needs: RuleNeed[];
};
export type Rule = {
  relation: string;
  line: number;
  text: string;
  points: Point[];
  runs: string[];
};
export type Coordination = "none" | "depot" | "group" | "fleet";
export type Accepted = {
  accepted: true;
  diagnostics: Diagnostic[];
  outputs: Record<string, { coordination: Coordination; needs: RuleNeed[] }>;
  rules: Rule[];
  guesses?: Record<string, number>;
  leaves: { relation: string; columns: string[]; tokens: string[]; to: string }[];
  offsite: { stream: string; kept: string; unbounded: boolean }[];
  state: { relation: string; columns: string[]; where: string; until: string; forEver: boolean }[];
  relations: (Relation & { reads: string[] })[];
};
export type Analysis = Accepted | { accepted: false; diagnostics: Diagnostic[] };

export type Value = string | number | bigint;
export type Row = Record<string, Value>;
export type Need = { stream: string; through: number | bigint; depots: "all" | string[] };
export type Answer = {
  relation: string;
  row: Row;
  version?: number;
  catch_up?: true;
  seal: { id: string | null; needs: Need[]; written_off?: string[] };
};
export type Mark = { depot: string; stream: string; through: number; count: number };
export type Reason = {
  kind: "rule" | "fact" | "static" | "absent" | "aggregate" | "candidate" | "refutation";
  relation?: string;
  row: Row;
  times?: string[];
  text?: string;
  value?: Value;
  needs?: Need[];
  more?: boolean;
  incomplete?: boolean;
  because?: Reason[];
};
export type Explanation = {
  verdict: "derived" | "refuted" | "waiting" | "no candidate";
  awaits: string[];
  tree: Reason[];
  too_late?: Reason[];
  more?: boolean;
  unreached?: string[];
  written_off?: string[];
  start?: number;
  since?: number;
};
export type Trial = {
  answers: { relation: string; row: Row; needs: Need[] }[];
  undefined_results: number;
  stopped?: string;
};

export type Close = { through: number | null; count?: number; since: number };
export type Depot = {
  depot: string;
  epoch: number;
  owner: string;
  replica: string;
  spares: string[];
  admitted: boolean;
  closes?: Record<string, Close>;
  behind_ms?: number | null;
  overdue?: string[];
  silent_ms?: number;
  late_facts?: number;
  write_off?: { reason: string; by: string; holds: boolean };
  closed_ahead_through?: number;
  allowance_ms?: number;
  allowance_needed_ms?: number;
  backfilling?: number;
  takes_facts?: boolean;
  one_fault_away?: boolean;
};
export type TallyNode = {
  node: string;
  state: "serving" | "catching up" | "unreachable";
  reason?: string;
};
export type Twin = { shard: number; node: string } & (
  | { state: "unreachable" | "not ready" }
  | {
      state: "current" | "catching up";
      programs: number;
      state_bytes: number;
      backlog: number;
      entries: number;
      entries_known: number;
    }
);
export type Trouble = { depot: string; cause: string; detail: string };
export type Fleet = {
  now: number;
  leading: Record<string, number | null>;
  due?: Record<string, number | null>;
  depots: Depot[];
  troubles: Trouble[];
  tallies: TallyNode[];
  twins: Twin[];
};

export type Cost = {
  work: number;
  state_bytes: number;
  work_owed: number;
  work_quota: number;
  output_owed: number;
  output_quota: number;
};
export type Priority = "critical" | "normal" | "background";
export type Program = {
  name: string;
  id: number;
  author: string;
  priority: Priority;
  /** That of its newest rules. */
  start: number | null;
  first_start: number | null;
  since: number;
  through: number | null;
  answers: number;
  readers?: string[] | null;
  suspended?: string;
  gave_up_before?: number;
  cost?: Cost;
};
/** A program that the caller may not read. */
export type Withheld = { name: string; author: string };
export type Restriction = { name: string; groups: string[] | null };
export type Estimate = {
  memory_bytes: number;
  shared_bytes: number;
  depot_bytes: number;
  local_work: "depots" | "shards";
  growth_bytes_per_day: number;
  backfill_facts: number;
  backfill_ms: number;
  advice?: string;
};
export type ProgramDetail = {
  source: string;
  readers: string[] | null;
  local_work: Estimate["local_work"];
  etag?: string;
  stopped_twins: { shard: number; node: string; reason: string }[];
  meters: {
    bytes_from_depots?: number;
    undefined_results?: number;
    backfill?: { depots_behind: number; through: number };
  };
};
export type HeldRow = { relation: string; row: Row; awaits: string[] };
export type Waiting = {
  depot: string;
  stream: string;
  through: number;
  needed: number;
  due?: number | null;
  silent_ms?: number;
};
