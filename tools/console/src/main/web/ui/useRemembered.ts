import { useState } from "react";
import { onSessionChange } from "../api/session";

let remembered = new Map<string, unknown>();
onSessionChange(() => (remembered = new Map()));

/** Each is initial again when it is next mounted. */
export const forget = (...keys: string[]) => keys.forEach((key) => remembered.delete(key));

/** State that outlives a visit to another page, but not a reload or a change of user. */
export function useRemembered<T>(key: string, initial: T): [T, (value: T) => void] {
  const [ofThisUser] = useState(remembered);
  const [value, setValue] = useState(ofThisUser.has(key) ? (ofThisUser.get(key) as T) : initial);
  const remember = (next: T) => {
    ofThisUser.set(key, next);
    setValue(next);
  };
  return [value, remember];
}
