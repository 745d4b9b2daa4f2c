import { keepPreviousData, QueryClient, useQuery } from "@tanstack/react-query";
import { parseExactly } from "./exact";
import { json, modulePath, Problem, programPath, text } from "./http";
import { onSessionChange, signOut } from "./session";
import type {
  Analysis,
  Fleet,
  HeldRow,
  Mark,
  Me,
  Module,
  ModuleSummary,
  Program,
  ProgramDetail,
  Relation,
  Restriction,
  Schema,
  Waiting,
  Withheld,
} from "./types";

// A tab that is hidden does not poll.
const POLL_MS = 3_000;

export const cache = new QueryClient({
  defaultOptions: {
    queries: {
      networkMode: "always",
      retry: (failures, error) => failures < 2 && (!(error instanceof Problem) || error.passes),
      retryDelay: 700,
    },
    mutations: { networkMode: "always" },
  },
});
onSessionChange(() => cache.clear());

const get = <T>(path: string) => ({
  queryKey: [path],
  queryFn: ({ signal }: { signal: AbortSignal }) => json<T>(path, { signal }),
});

export const useMe = () =>
  useQuery({
    queryKey: ["me"],
    staleTime: Infinity,
    queryFn: async () => {
      const me = await json<Me>("me");
      if (!["reader", "analyst", "admin"].includes(me.role))
        signOut(
          `That is a ${me.role}'s token. The console takes a reader's, an analyst's or an admin's.`,
        );
      return me;
    },
  });

export const useSchema = (enabled = true) =>
  useQuery({ ...get<Schema>("schema"), enabled, staleTime: POLL_MS });

export const useModules = () =>
  useQuery({ ...get<{ modules: ModuleSummary[] }>("modules"), select: (reply) => reply.modules });

export const useModule = (name: string) =>
  useQuery({ ...get<Module>(modulePath(name)), queryKey: ["modules", name] });

/** What a draft means depends on them. */
export const refreshModules = () =>
  Promise.all(["modules", "analysis"].map((key) => cache.invalidateQueries({ queryKey: [key] })));

export const useFleet = (enabled = true) =>
  useQuery({ ...get<Fleet>("fleet"), enabled, refetchInterval: POLL_MS, staleTime: 1_000 });

const PROGRAMS = {
  ...get<{ programs: (Program | Withheld)[] }>("fleet/programs"),
  refetchInterval: POLL_MS,
  staleTime: 1_000,
};

/** Those that the caller may read. */
export const usePrograms = () =>
  useQuery({ ...PROGRAMS, select: (reply) => reply.programs.filter((one) => "id" in one) });

/** The program with this name, if it runs and the caller may not read it. */
export const useWithheld = (name: string) =>
  useQuery(PROGRAMS).data?.programs.find((one) => one.name === name && !("id" in one));

export const useIsReader = () => useMe().data?.role === "reader";

export const useGrants = () =>
  useQuery({ ...get<{ grants: Restriction[] }>("grants"), select: (reply) => reply.grants });

/**
 * The grants are a short list that a node gives only with a quorum. A refusal is this query's
 * result, since an error would be forgotten as soon as the next call began.
 */
export const useQuorumTrouble = (ask: boolean): boolean =>
  useQuery({
    queryKey: ["quorum", ask],
    queryFn: ({ signal }) =>
      text("grants", { signal }).then(
        () => false,
        (error) => (error instanceof Problem && error.status === 503) || Promise.reject(error),
      ),
    enabled: ask,
    refetchInterval: POLL_MS,
    gcTime: 0,
  }).data ?? false;

export const refreshPrograms = () => cache.refetchQueries({ queryKey: ["fleet/programs"] });

/** By id too, since a name may be used again. */
export const useProgram = ({ name, id }: Program, poll = false) =>
  useQuery({
    ...get<ProgramDetail>(programPath(name)),
    queryKey: ["program", id],
    refetchInterval: poll && 10_000,
  });

/** As the program was deployed. Its source may not compile under a schema that has grown since. */
export const useOutputs = ({ name, id }: Program) =>
  useQuery({
    ...get<{ outputs: Record<string, Relation["columns"]>; origin: number }>(
      `${programPath(name)}/rows?limit=1`,
    ),
    queryKey: ["outputs", id],
    select: ({ outputs, origin }) => ({
      origin,
      relations: Object.entries(outputs).map(([name, columns]) => ({ name, columns })),
    }),
    placeholderData: keepPreviousData,
    staleTime: Infinity,
  });

export const useWaiting = (name: string, enabled = true, pollMs = POLL_MS, query = "") =>
  useQuery({
    ...get<{ depots: Waiting[] }>(`${programPath(name)}/waiting${query}`),
    select: (reply) => reply.depots,
    refetchInterval: pollMs,
    staleTime: pollMs,
    enabled,
  });

/** Each call has every shard run a copy of the program, so it is made only when somebody asks. */
export const useHeld = (name: string) =>
  useQuery({
    queryKey: ["held", name],
    queryFn: async ({ signal }) =>
      parseExactly<{ held: HeldRow[]; incomplete?: boolean }>(
        await text(`${programPath(name)}/held`, { signal }),
      ),
    refetchInterval: 15_000,
  });

export const useSeal = (id: string) =>
  useQuery({ ...get<{ marks: Mark[] }>(`seals/${encodeURIComponent(id)}`), staleTime: Infinity });

/** While a newer text is being analysed, this has the last one, and says which it is of. */
export const useAnalysis = (source: string | undefined) =>
  useQuery({
    queryKey: ["analysis", source],
    queryFn: async ({ signal }) => ({
      source: source!,
      analysis: await json<Analysis>("drafts/analysis", { method: "POST", body: source, signal }),
    }),
    enabled: source !== undefined,
    placeholderData: keepPreviousData,
    staleTime: Infinity,
    gcTime: 30_000,
  });
