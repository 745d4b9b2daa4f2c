import { Eye, X } from "lucide-react";
import { Link } from "wouter";
import { useProgram, useWaiting } from "../api/queries";
import type { Cost, Fleet, Program, Schema, Waiting } from "../api/types";
import { bytes, count, duration, listed, moment, roughly, some, time } from "../format";
import { Badge, Bar } from "../ui/Bits";
import { Loaded, Notice } from "../ui/States";
import { Held } from "./Held";
import { Suspension } from "../watch/Actions";
import { namesOf } from "./Holders";
import {
  dueOf,
  type Holder,
  holdersOf,
  isOverdue,
  isSilent,
  outputUsed,
  quotaTone,
  workUsed,
} from "./lag";

const MOST_SHOWN = 20;

type Props = { program: Program; fleet: Fleet; schema: Schema };

export function ProgramPanel({ program, fleet, schema }: Props) {
  const waiting = useWaiting(program.name, !program.suspended);
  const detail = useProgram(program, true).data;
  const backfill = detail?.meters.backfill;
  const undefinedResults = detail?.meters.undefined_results ?? 0;
  return (
    <>
      <div className="toolbar">
        <h2 className="grow">{program.name}</h2>
        <Link className="button" href={`/watch/${program.name}`}>
          <Eye /> Watch
        </Link>
        <Link className="button quiet" href="/why" aria-label="Close">
          <X />
        </Link>
      </div>
      <div className="scroll">
        <Suspension program={program} />
        {backfill && (
          <Notice tone="info">
            It is still reading the history of {some(backfill.depots_behind, "depot")}
            {backfill.through >= 0 && `, and has come through ${time(backfill.through)}`}.
          </Notice>
        )}
        {undefinedResults > 0 && (
          <Notice tone="warn">
            An expression had no value {some(undefinedResults, "time")}, as in a division by zero.
            Nothing was derived from those.
          </Notice>
        )}
        {!program.suspended && (
          <>
            {detail?.stopped_twins.map(({ shard, node, reason }) => (
              <Notice key={`${shard} ${node}`} tone="warn">
                Shard {shard} on {node} has stopped it, and its twin goes on: {reason}.
              </Notice>
            ))}
            <Loaded query={waiting}>
              {(all) => <Verdict program={program} waiting={all} fleet={fleet} schema={schema} />}
            </Loaded>
          </>
        )}
        {program.cost && (
          <Costs cost={program.cost} fromDepots={detail?.meters.bytes_from_depots} />
        )}
      </div>
    </>
  );
}

function Verdict({
  program,
  waiting,
  fleet,
  schema,
}: {
  program: Program;
  waiting: Waiting[];
  fleet: Fleet;
  schema: Schema;
}) {
  const holders = holdersOf(waiting, fleet, schema);
  const next = waiting.toSorted((a, b) => a.needed - b.needed)[0];
  const silent = fleet.depots.filter(isSilent).map(({ depot }) => depot);
  const unheard = silent.length > 0 && (
    <p className="late">
      Nothing is heard from {listed(silent, 3)}. Answers that follow from new facts there will come
      when that ends.
    </p>
  );
  if (holders.length > 0) {
    return (
      <div className="verdict">
        <h3 className="late">Held back by {namesOf(holders, 3)}</h3>
        {holders.slice(0, MOST_SHOWN).map((holder) => (
          <HolderLine key={`${holder.depot} ${holder.stream}`} holder={holder} now={fleet.now} />
        ))}
        {holders.length > MOST_SHOWN && (
          <p className="muted">
            And {count(holders.length - MOST_SHOWN)} more, which are less far behind.
          </p>
        )}
        <Held program={program} />
      </div>
    );
  }
  if (!next) {
    return (
      <div className="verdict">
        <h3>No answer is pending</h3>
        {unheard}
        <p className="muted">
          If you expect one, the facts that it follows from have not reached the tally nodes, or the
          rules do not derive it. A trial on sample facts tells which.
        </p>
      </div>
    );
  }
  if (waiting.some((one) => isOverdue(one, fleet, schema))) {
    return (
      <div className="verdict">
        <h3>It is still reading the history</h3>
        <p>The depots have closed as far as its next answers need, and are sending their facts.</p>
        {unheard}
      </div>
    );
  }
  const left = next.needed - dueOf(next.stream, fleet, schema);
  return (
    <div className="verdict">
      <h3>It only waits for time to pass</h3>
      <p>
        The next pending answer needs <code>{next.stream}</code> closed through{" "}
        <b>{time(next.needed)}</b>
        {schema.clock === "wall"
          ? `, which is due ${left > 1000 ? `in ${duration(left)}` : "now"}.`
          : ". No depot has closed that far yet."}
      </p>
      {unheard}
    </div>
  );
}

function HolderLine({ holder, now }: { holder: Holder; now: number }) {
  return (
    <p>
      <b>{holder.depot}</b> {holder.silent && <Badge tone="bad">silent</Badge>}{" "}
      {holder.through === -1 ? (
        <>
          has sent no close of <code>{holder.stream}</code> for this program
        </>
      ) : (
        <>
          has closed <code>{holder.stream}</code> through {time(holder.through)}
        </>
      )}
      , and an answer needs {time(holder.needed)}.<br />
      <span className="muted">
        {holder.stillSince === undefined
          ? "It is moving, but is behind."
          : `It has not moved since ${moment(holder.stillSince)} (${duration(now - holder.stillSince)}).`}
      </span>
    </p>
  );
}

function Costs({ cost, fromDepots }: { cost: Cost; fromDepots?: number }) {
  const work = workUsed(cost);
  const output = outputUsed(cost);
  return (
    <div className="verdict">
      <h3>Cost</h3>
      <dl>
        <dt>Work quota</dt>
        <dd className="quota">
          <Bar label="Work quota" share={work} tone={quotaTone(work)} /> {roughly(cost.work_owed)}{" "}
          of {roughly(cost.work_quota)} steps
        </dd>
        <dt>Output quota</dt>
        <dd className="quota">
          <Bar label="Output quota" share={output} tone={quotaTone(output)} />{" "}
          {bytes(cost.output_owed)} of {bytes(cost.output_quota)}
        </dd>
        <dt>In all</dt>
        <dd>
          {roughly(cost.work)} steps, {bytes(cost.state_bytes)} of state
          {fromDepots !== undefined && `, ${bytes(fromDepots)} from the depots`}
        </dd>
      </dl>
      <p className="muted">
        Only what it uses beyond what its input earns counts against a quota. At 100% it is
        suspended.
      </p>
    </div>
  );
}
