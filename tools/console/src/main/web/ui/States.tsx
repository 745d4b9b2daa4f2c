import type { UseQueryResult } from "@tanstack/react-query";
import { CircleAlert, LoaderCircle, type LucideIcon, TriangleAlert } from "lucide-react";
import { Children, Component, type ReactNode } from "react";
import { moment } from "../format";

export type Tone = "good" | "warn" | "bad" | "info" | "plain";

/** The nodes put code between backticks. */
export const Prose = ({ text }: { text: string }) =>
  text.split("`").map((part, i) => (i % 2 ? <code key={i}>{part}</code> : part));

export const Loading = () => (
  <div className="state loading" role="status">
    <LoaderCircle className="spin" />
    <p>Loading…</p>
  </div>
);

export function Empty({
  icon: Icon,
  title,
  children,
}: {
  icon: LucideIcon;
  title: string;
  children?: ReactNode;
}) {
  return (
    <div className="state">
      <Icon />
      <h3>{title}</h3>
      {children}
    </div>
  );
}

export function Failure({ error, retry }: { error: Error; retry: () => void }) {
  return (
    <div className="state bad" role="alert">
      <CircleAlert />
      <h3>This could not be loaded</h3>
      <p>
        <Prose text={error.message} />
      </p>
      <button onClick={retry}>Try again</button>
    </div>
  );
}

export function Notice({ tone, children }: { tone: Tone; children: ReactNode }) {
  return (
    <div className={`notice ${tone}`} role="alert">
      <TriangleAlert />
      <div>
        {Children.map(children, (child) =>
          typeof child === "string" ? <Prose text={child} /> : child,
        )}
      </div>
    </div>
  );
}

/** What was last known stays on the screen when a node stops replying, and is marked as old. */
export function Loaded<T>({
  query,
  children,
}: {
  query: UseQueryResult<T>;
  children: (data: T) => ReactNode;
}) {
  if (query.data === undefined) {
    return query.error ? (
      <Failure error={query.error} retry={() => query.refetch()} />
    ) : (
      <Loading />
    );
  }
  return (
    <>
      {query.error && (
        <Notice tone="warn">
          As of {moment(query.dataUpdatedAt)}. {query.error.message}
        </Notice>
      )}
      {children(query.data)}
    </>
  );
}

export class Boundary extends Component<{ children: ReactNode }, { error?: Error }> {
  state: { error?: Error } = {};

  static getDerivedStateFromError(error: Error) {
    return { error };
  }

  render() {
    const { error } = this.state;
    return error ? <Failure error={error} retry={() => location.reload()} /> : this.props.children;
  }
}
