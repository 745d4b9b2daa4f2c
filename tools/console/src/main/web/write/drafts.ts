import { useEffect, useMemo, useSyncExternalStore } from "react";
import { onSessionChange } from "../api/session";

/** The program that a draft is a copy of, with its text at that time. */
export type Original = { name: string; source: string };

export type Draft = {
  source: string;
  /** The text that was opened or deployed, which can be had again. */
  pristine: string;
  original?: Original;
  /** Those of the program that it came from, if that was restricted. */
  readers?: string[] | null;
  /** Whether the program that it came from did each depot's own work at that depot. */
  atDepots?: boolean;
};

/**
 * One user's drafts. The open one belongs to the tab. Any with work in it is also on a shelf that
 * the user's tabs share, and leaves that only by an edit, a deploy or a discard.
 */
class Drafts {
  private readonly listeners = new Set<() => void>();
  /** By their text, all drafts that another has displaced. They last as long as undo does. */
  private readonly displaced = new Map<string, Draft>();
  private state: { open: Draft; aside: Draft[] };

  constructor(
    private readonly key: string,
    first: string,
  ) {
    const open: Draft | null = JSON.parse(sessionStorage.getItem(key) ?? "null");
    this.state = { open: open ?? this.shelf()[0] ?? { source: first, pristine: first }, aside: [] };
  }

  readonly snapshot = () => this.state;

  readonly subscribe = (listener: () => void) => {
    this.listeners.add(listener);
    return () => void this.listeners.delete(listener);
  };

  /** The draft that was open stays on the shelf. */
  open(draft: Draft): void {
    const { open } = this.state;
    this.displaced.set(open.source, open).delete(draft.source);
    this.save(draft, this.shelf());
  }

  change(news: Partial<Draft>): void {
    const { open } = this.state;
    this.save({ ...open, ...news }, this.shelfWithout(open));
  }

  /** Undo can bring back a draft that was displaced, with or without work in it. */
  typed(source: string): void {
    const back =
      this.displaced.get(source) ?? this.state.aside.find((one) => one.source === source);
    if (back) this.open(back);
    else this.change({ source });
  }

  discard(draft: Draft): void {
    this.save(this.state.open, this.shelfWithout(draft));
  }

  /** Another tab may have changed the shelf, and even taken this tab's draft off it. */
  refresh(): void {
    this.open(this.state.open);
  }

  private shelf(): Draft[] {
    return JSON.parse(localStorage.getItem(this.key) ?? "[]");
  }

  private shelfWithout({ source }: Draft): Draft[] {
    return this.shelf().filter((one) => one.source !== source);
  }

  private save(open: Draft, shelf: Draft[]): void {
    const aside = shelf.filter((one) => one.source !== open.source);
    const hasWork = open.source !== open.pristine && open.source.trim() !== "";
    const isNew = hasWork && aside.length === shelf.length;
    this.state = { open, aside };
    this.listeners.forEach((listener) => listener());
    sessionStorage.setItem(this.key, JSON.stringify(open));
    localStorage.setItem(this.key, JSON.stringify(isNew ? [open, ...shelf] : shelf));
  }
}

let ofThisUser: Drafts | undefined;
onSessionChange(() => (ofThisUser = undefined));
addEventListener("storage", () => ofThisUser?.refresh());

export function useDrafts(
  user: string,
  first: string,
): { drafts: Drafts; open: Draft; aside: Draft[] } {
  const drafts = useMemo(
    () => (ofThisUser ??= new Drafts(`tallymark.drafts.${user}`, first)),
    [user, first],
  );
  useEffect(() => drafts.refresh(), [drafts]);
  return { drafts, ...useSyncExternalStore(drafts.subscribe, drafts.snapshot) };
}
