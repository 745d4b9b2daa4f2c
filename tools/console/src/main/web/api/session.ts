import { useSyncExternalStore } from "react";

const KEY = "tallymark.token";
const listeners = new Set<() => void>();
let reason = "";

export const token = () => sessionStorage.getItem(KEY);
export const useToken = () => useSyncExternalStore(onSessionChange, token);
export const useSignOutReason = () => useSyncExternalStore(onSessionChange, () => reason);

export function onSessionChange(listener: () => void) {
  listeners.add(listener);
  return () => void listeners.delete(listener);
}

export function signIn(pasted: string) {
  if (!/^[!-~]+$/.test(pasted.trim())) return signOut("That is not a token.");
  sessionStorage.clear();
  sessionStorage.setItem(KEY, pasted.trim());
  listeners.forEach((listener) => listener());
}

export function signOut(why = "") {
  reason = why;
  sessionStorage.clear();
  listeners.forEach((listener) => listener());
}

/** A fragment is never sent to a server. It is taken out of the address bar at once. */
export function takeTokenFromLinks() {
  const take = () => {
    const linked = new URLSearchParams(location.hash.slice(1)).get("token");
    if (linked) {
      history.replaceState(null, "", "#/watch");
      signIn(linked);
    }
  };
  take();
  addEventListener("hashchange", take);
}
