import { useVirtualizer } from "@tanstack/react-virtual";
import { ArrowDown, ArrowUp } from "lucide-react";
import { type ReactNode, useMemo, useRef, useState } from "react";

export type TableColumn<T> = {
  title: string;
  cell: (row: T) => ReactNode;
  /** In pixels. Room that is left over is shared in the same proportion. */
  width: number;
  sortBy?: (row: T) => string | number | bigint;
  numeric?: boolean;
};

type Props<T> = {
  label: string;
  rows: readonly T[];
  columns: TableColumn<T>[];
  keyOf?: (row: T) => string | number;
  onOpen?: (row: T) => void;
  isOpen?: (row: T) => boolean;
  empty: ReactNode;
};

const ROW_HEIGHT = 34;

/** Only the rows in sight are in the page. */
export function Table<T>({ label, rows, columns, keyOf, onOpen, isOpen, empty }: Props<T>) {
  const scroller = useRef<HTMLDivElement>(null);
  const [order, setOrder] = useState<{ title: string; sign: number }>();
  const sortBy = columns.find((column) => column.title === order?.title)?.sortBy;
  const sorted = useMemo(() => {
    if (!sortBy || !order) return rows;
    return rows.toSorted(
      (a, b) => order.sign * (sortBy(a) < sortBy(b) ? -1 : sortBy(a) > sortBy(b) ? 1 : 0),
    );
  }, [rows, order, sortBy]);
  const sight = useVirtualizer({
    count: sorted.length,
    getScrollElement: () => scroller.current,
    estimateSize: () => ROW_HEIGHT,
    overscan: 4,
  });
  const grid = {
    gridTemplateColumns: columns.map(({ width }) => `minmax(${width}px, ${width}fr)`).join(" "),
    minWidth: columns.reduce((sum, { width }) => sum + width, 0),
    height: ROW_HEIGHT,
  };
  // A third click gives back the first order.
  const turn = (title: string) =>
    setOrder(
      order?.title !== title
        ? { title, sign: 1 }
        : order.sign > 0
          ? { title, sign: -1 }
          : undefined,
    );

  return (
    <div
      className="table"
      ref={scroller}
      role="table"
      aria-label={label}
      aria-rowcount={rows.length + 1}
    >
      <div className="head" role="row" style={grid}>
        {columns.map(({ title, sortBy, numeric }) => (
          <div key={title} role="columnheader" className={numeric ? "numeric" : undefined}>
            {sortBy ? (
              <button onClick={() => turn(title)}>
                {title} {order?.title === title && (order.sign > 0 ? <ArrowUp /> : <ArrowDown />)}
              </button>
            ) : (
              title
            )}
          </div>
        ))}
      </div>
      {rows.length === 0 && empty}
      <div className="rows" style={{ height: sight.getTotalSize() }}>
        {sight.getVirtualItems().map(({ index, start }) => {
          const row = sorted[index]!;
          return (
            <div
              key={keyOf?.(row) ?? index}
              role="row"
              aria-rowindex={index + 2}
              aria-current={isOpen?.(row) || undefined}
              tabIndex={onOpen && 0}
              style={{ ...grid, top: start }}
              onClick={() => onOpen?.(row)}
              onKeyDown={(event) => event.key === "Enter" && onOpen?.(row)}
            >
              {columns.map(({ title, cell, numeric }) => {
                const content = cell(row);
                return (
                  <div
                    key={title}
                    role="cell"
                    className={numeric ? "numeric" : undefined}
                    title={typeof content === "string" ? content : undefined}
                  >
                    {content}
                  </div>
                );
              })}
            </div>
          );
        })}
      </div>
    </div>
  );
}

export const NoMatch = () => <p className="none">Nothing matches the filter.</p>;
