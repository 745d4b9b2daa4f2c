import { Search } from "lucide-react";
import { type ReactNode, useEffect, useRef, useState } from "react";
import type { Tone } from "./States";

export const Badge = ({
  tone,
  title,
  children,
}: {
  tone: Tone;
  title?: string;
  children: ReactNode;
}) => (
  <span className={`badge ${tone}`} title={title}>
    {children}
  </span>
);

export function Bar({ share, tone, label }: { share: number; tone: Tone; label: string }) {
  const percent = Math.floor(100 * Math.min(1, share));
  return (
    <span className={`bar ${tone}`} role="meter" aria-label={label} aria-valuenow={percent}>
      <span>
        <i style={{ width: `${percent}%` }} />
      </span>
      {percent}%
    </span>
  );
}

export function Stat({
  label,
  value,
  tone,
  children,
}: {
  label: string;
  value: ReactNode;
  tone?: Tone;
  children?: ReactNode;
}) {
  return (
    <div className={`card stat ${tone ?? ""}`}>
      <span>{label}</span>
      <b>{value}</b>
      <small>{children}</small>
    </div>
  );
}

export function Filter({
  label,
  value,
  onChange,
}: {
  label: string;
  value: string;
  onChange: (text: string) => void;
}) {
  return (
    <span className="filter">
      <Search />
      <input
        type="search"
        aria-label={label}
        placeholder={label}
        value={value}
        onChange={(event) => onChange(event.target.value)}
      />
    </span>
  );
}

/** Whether a text has every word of a filter. */
export function matcher(filter: string) {
  const words = filter.toLowerCase().split(/\s+/);
  return (text: string) => {
    const lower = text.toLowerCase();
    return words.every((word) => lower.includes(word));
  };
}

export function Tabs<T extends string>(props: {
  tabs: readonly T[];
  chosen: T;
  onChoose: (tab: T) => void;
}) {
  return (
    <div className="tabs" role="tablist">
      {props.tabs.map((tab) => (
        <button
          key={tab}
          role="tab"
          aria-selected={tab === props.chosen}
          onClick={() => props.onChoose(tab)}
        >
          {tab}
        </button>
      ))}
    </div>
  );
}

export function Dialog(props: {
  title: string;
  onClose: () => void;
  onSubmit: () => void;
  children: ReactNode;
}) {
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current?.showModal(), []);
  return (
    <dialog ref={dialog} className="card" aria-label={props.title} onClose={props.onClose}>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          props.onSubmit();
        }}
      >
        <h2>{props.title}</h2>
        {props.children}
      </form>
    </dialog>
  );
}

/** The value, once it has stayed the same for a while. */
export function useSettled<T>(value: T, millis: number, first = value): T {
  const [settled, setSettled] = useState(first);
  useEffect(() => {
    const timer = setTimeout(() => setSettled(value), millis);
    return () => clearTimeout(timer);
  }, [value, millis]);
  return settled;
}
