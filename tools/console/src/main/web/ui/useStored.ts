import { useSyncExternalStore } from "react";

const listeners = new Set<() => void>();

function listen(listener: () => void) {
  listeners.add(listener);
  return () => void listeners.delete(listener);
}

/** The tab keeps the text across a reload, until its user signs out. */
export function store(key: string, text: string) {
  if (text) sessionStorage.setItem(`tallymark.${key}`, text);
  else sessionStorage.removeItem(`tallymark.${key}`);
  listeners.forEach((listener) => listener());
}

export const useStored = (key: string) =>
  useSyncExternalStore(listen, () => sessionStorage.getItem(`tallymark.${key}`) ?? "");
