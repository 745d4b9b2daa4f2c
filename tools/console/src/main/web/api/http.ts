import { signOut, token } from "./session";

const PATIENCE_MS = 20_000;

/** A node's refusal. With status 0, there was no reply. */
export class Problem extends Error {
  constructor(
    readonly status: number,
    detail: string,
  ) {
    super(detail);
  }

  get passes() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

/** The calls that change a program. The first group is the program's own path. */
const PROGRAM_CHANGE =
  /^(programs\/[^/?]+)(\/priority|\/readers|\/resume|\/versions\/\d+\/restore)?(\?|$)/;

/**
 * A change says which state it means, so that it undoes nothing if it arrives late. A screen that
 * shows the program passes the `If-Match` of what it shows. Otherwise the present tag is read.
 */
export async function request(path: string, init: RequestInit): Promise<Response> {
  const tagged = (init.method ?? "GET") === "GET" ? undefined : pathOfTag(path);
  if (!tagged || new Headers(init.headers).has("If-Match")) return send(path, init);
  // An author who may no longer read a program gets its tag with the refusal.
  const tag = tagOf(await send(tagged, { signal: init.signal ?? null }, [403, 404]));
  return send(path, tag ? { ...init, headers: { ...init.headers, "If-Match": tag } } : init);
}

/** A proxy that compresses replies marks their tags as weak. */
export const tagOf = (reply: Response): string | undefined =>
  reply.headers.get("ETag")?.replace(/^W\//, "");

/** Where to read the state that a change is about. */
export function pathOfTag(change: string): string | undefined {
  if (/^(modules|grants)\//.test(change)) return change;
  const program = PROGRAM_CHANGE.exec(change)?.[1];
  return program && `${program}?brief=true`;
}

async function send(path: string, init: RequestInit, alsoGood: number[] = []): Promise<Response> {
  const used = token();
  const headers = { ...init.headers, Authorization: `Bearer ${used}` };
  const response = await fetch(`/v1/${path}`, { ...init, headers, cache: "no-store" }).catch(() => {
    throw new Problem(0, "This tally node does not reply. Any other one serves the same console.");
  });
  if (response.ok || alsoGood.includes(response.status)) return response;
  const body = await response.json().catch(() => ({}));
  if (response.status === 401 && used === token()) {
    signOut("The fleet does not accept that token. It may have expired, or been revoked.");
  }
  if (response.status === 412) {
    throw new Problem(
      412,
      "Somebody has changed this since you opened it, so your change was not made. See whether you still want it.",
    );
  }
  throw new Problem(response.status, body.detail ?? `The node replied ${response.status}.`);
}

export async function text(path: string, init: RequestInit = {}): Promise<string> {
  const limit = AbortSignal.timeout(PATIENCE_MS);
  const signal = init.signal ? AbortSignal.any([init.signal, limit]) : limit;
  return (await request(path, { ...init, signal })).text();
}

export const json = async <T>(path: string, init?: RequestInit): Promise<T> =>
  JSON.parse(await text(path, init));

export const programPath = (name: string) => `programs/${encodeURIComponent(name)}`;
export const modulePath = (name: string) => `modules/${encodeURIComponent(name)}`;
