import dagre from "@dagrejs/dagre";
import { Flag, Lock, Server, Stamp, Warehouse } from "lucide-react";
import { useLayoutEffect, useMemo, useRef, useState } from "react";
import type { Accepted, Schema } from "../api/types";
import { Badge } from "../ui/Bits";
import { AT_DEPOTS, type Box, type Graph, graphOf } from "./graph";
import { COORDINATION, moduleOf, placeOf } from "./verdicts";

const LEAST_ZOOM = 0.7;
const SCROLL_BAR = 16;

type Point = { x: number; y: number };
type Layout = { graph: Graph; width: number; height: number; corners: Point[]; paths: string[] };

function lay(graph: Graph, elements: HTMLElement[]): Layout {
  const laid = new dagre.graphlib.Graph().setGraph({
    nodesep: 20,
    ranksep: 40,
    marginx: 20,
    marginy: 20,
  });
  graph.boxes.forEach(({ id }, i) =>
    laid.setNode(id, { width: elements[i]!.offsetWidth, height: elements[i]!.offsetHeight }),
  );
  graph.arrows.forEach(([from, to]) => laid.setEdge(from, to, {}));
  dagre.layout(laid);
  const corners = graph.boxes
    .map(({ id }) => laid.node(id))
    .map(({ x, y, width, height }) => ({ x: x - width / 2, y: y - height / 2 }));
  const paths = graph.arrows.map(([from, to]) => curve(laid.edge(from, to).points));
  return {
    graph,
    width: laid.graph().width ?? 0,
    height: laid.graph().height ?? 0,
    corners,
    paths,
  };
}

function curve(points: Point[]): string {
  const bends = points.slice(1, -1).map((point, i) => {
    const next = points[i + 2]!;
    return `Q${point.x},${point.y} ${(point.x + next.x) / 2},${(point.y + next.y) / 2}`;
  });
  return `M${points[0]!.x},${points[0]!.y} ${bends.join(" ")} L${points.at(-1)!.x},${points.at(-1)!.y}`;
}

export function Plan({ analysis, schema }: { analysis: Accepted; schema: Schema }) {
  const graph = useMemo(() => graphOf(analysis, schema), [analysis, schema]);
  const canvas = useRef<HTMLDivElement>(null);
  const [room, setRoom] = useState(Infinity);
  const [laid, setLaid] = useState<Layout>();
  // The boxes are measured as the browser has drawn them, and placed before it paints.
  useLayoutEffect(
    () => setLaid(lay(graph, [...canvas.current!.querySelectorAll<HTMLElement>(".box")])),
    [graph],
  );
  useLayoutEffect(() => {
    const frame = canvas.current!.parentElement!;
    const observer = new ResizeObserver(() => setRoom(frame.offsetWidth - SCROLL_BAR));
    observer.observe(frame);
    return () => observer.disconnect();
  }, []);
  const layout = laid?.graph === graph ? laid : undefined;
  const zoom = layout ? Math.max(LEAST_ZOOM, Math.min(1, room / layout.width)) : 1;
  return (
    <figure className="plan scroll of-plan" aria-label="Plan">
      <div ref={canvas} style={{ width: layout?.width, height: layout?.height, zoom }}>
        <svg className="arrows" width={layout?.width} height={layout?.height} aria-hidden>
          <marker
            id="tip"
            viewBox="0 0 8 8"
            refX="8"
            refY="4"
            markerWidth="6"
            markerHeight="6"
            orient="auto"
          >
            <path d="M0,0 8,4 0,8z" />
          </marker>
          {layout?.paths.map((path, i) => (
            <path key={i} d={path} markerEnd="url(#tip)" />
          ))}
        </svg>
        {graph.boxes.map((box, i) => (
          <div
            key={box.id}
            className={`box ${box.kind}`}
            style={{ left: layout?.corners[i]!.x, top: layout?.corners[i]!.y }}
          >
            <Contents box={box} />
          </div>
        ))}
      </div>
    </figure>
  );
}

function Contents({ box }: { box: Box }) {
  switch (box.kind) {
    case "place":
      return (
        <>
          <h4>
            {box.id === AT_DEPOTS ? <Warehouse /> : <Server />}{" "}
            {box.title.replace(/^./, (first) => first.toUpperCase())}
          </h4>
          {box.streams.map(({ name, columns }) => (
            <p key={name}>
              <span className="muted">reads</span> <code>{name}</code>{" "}
              {columns
                .filter(({ role }) => role === "private")
                .map(({ name }) => (
                  <Badge key={name} tone="plain">
                    <Lock /> {name} never leaves
                  </Badge>
                ))}
            </p>
          ))}
          {box.tasks.length + box.streams.length === 0 && (
            <p className="muted">
              {box.id === AT_DEPOTS ? "nothing runs here" : "passes tuples on, each once"}
            </p>
          )}
          {box.tasks.map(({ relation, line, seals }, i) => (
            <div key={i}>
              <p>
                <span className="muted">{placeOf(line, moduleOf(relation))}</span>{" "}
                <code>{relation}</code>
              </p>
              {seals.map((seal) => (
                <p key={seal} className="seal-line">
                  <Stamp />{" "}
                  <span>
                    <b>Seal:</b> {seal}
                  </span>
                </p>
              ))}
            </div>
          ))}
        </>
      );
    case "leaves":
      return (
        <>
          <h4>Leaves the depots</h4>
          <p className="columns" title={box.relation}>
            {box.columns.map((column, i) => (
              <code key={i}>{column}</code>
            ))}
          </p>
          <small>
            of {box.relation.split("/")[0]}
            {box.tokens.length > 0 && `; ${box.tokens.join(", ")} only as a token`}
          </small>
        </>
      );
    case "output":
      return (
        <h4>
          <Flag /> <code>{box.relation}</code>{" "}
          <Badge tone={box.coordination === "none" ? "good" : "warn"}>
            {COORDINATION[box.coordination]}
          </Badge>
        </h4>
      );
  }
}
