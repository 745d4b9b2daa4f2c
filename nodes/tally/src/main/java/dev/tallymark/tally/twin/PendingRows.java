package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.lookback.TakenWaits;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.waits.PlanWaits;
import dev.tallymark.analyzer.waits.WaitingStep;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.JoinedRows;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;

/**
 * The candidates of one run on one shard that rest on old facts, and that no fact has refuted.
 *
 * @param rows at most one more than {@link #MOST}
 * @param lastDue the latest time that any of them waits for, listed or not
 * @param passed it may have decided others already, but only such as were due by this time
 * @param areAll false if some may still lie in an arrangement, where none is listed
 * @param joinsUntil the latest time in a row of an old fact that later ones can still join
 * @param latestWitness a fact with a stamp up to this time may have refuted others
 */
public record PendingRows(
    List<Row> rows,
    long lastDue,
    long passed,
    boolean areAll,
    long joinsUntil,
    long latestWitness) {
  /** A new run's plan holds the rows, and a plan's size is limited. */
  public static final int MOST = 10_000;

  /** {@code step} is a position among the plan's {@link WaitingStep}s. */
  public record Row(int step, byte[] values, long due) {}

  /**
   * @param first a fact with an earlier clock is old
   * @param progress only a twin that has worked through this time may reply
   * @param latestClose a later close is one ahead of the others
   */
  public record Question(long first, boolean ofAllRules, long progress, long latestClose) {
    public byte[] encode() {
      return new Out()
          .signed(first)
          .flag(ofAllRules)
          .signed(progress)
          .signed(latestClose)
          .toBytes();
    }

    public static Question read(In in) {
      return new Question(in.signed(), in.flag(), in.signed(), in.signed());
    }
  }

  /** Of a program that is at rest, and has been given no cut beyond this one. */
  static PendingRows of(Evaluation evaluation, Cut cut, Question question) {
    var rows = new ArrayList<Row>();
    var lastDue = new AtomicLong(Time.NEVER);
    long passed = evaluation.latestVerdict();
    boolean areAll = true;
    Plan plan = evaluation.planned().plan();
    PlanWaits waits =
        PlanWaits.of(
            plan, new TakenWaits(question.first, question.ofAllRules, 0), question.progress);
    List<WaitingStep> steps = waits.steps();
    long joinsUntil = Time.NEVER;
    long latestWitness = Time.NEVER;
    for (PlanWaits.JoinedTable joined : waits.joined()) {
      Engine engine = evaluation.engine(joined.stage());
      joinsUntil = Math.max(joinsUntil, JoinedRows.latestTime(engine, joined, question.first));
      passed = Math.max(passed, metThrough(joined.table().spent(), plan.schema(), cut, question));
    }
    for (int stage = 1; stage < plan.stages().size(); stage++) {
      var engines = new ArrayList<>(List.of(evaluation.engine(stage)));
      if (evaluation.engine(stage) instanceof ArrangedEngine arranged) {
        Optional<Engine> held = arranged.withHeldCandidates(question.first, question.progress);
        held.ifPresent(engines::add);
        areAll &= held.isPresent();
      }
      for (WaitingStep waiting : steps) {
        if (waiting.stage() == stage) {
          passed =
              Math.max(passed, metThrough(waiting.step().need(), plan.schema(), cut, question));
          for (Literal.Atom witness : Literals.atoms(waiting.step().point().body())) {
            latestWitness =
                Math.max(latestWitness, evaluation.engine(stage).latestStamp(witness.relation()));
          }
          ObjLongConsumer<byte[]> note =
              (values, due) -> {
                lastDue.accumulateAndGet(due, Math::max);
                if (rows.size() <= MOST) {
                  rows.add(new Row(steps.indexOf(waiting), values, due));
                }
              };
          long before = waiting.oldBefore(question.first);
          engines.forEach(
              one -> one.showPending(waiting.step(), waiting.clockColumn(), before, note));
        }
      }
    }
    return new PendingRows(
        List.copyOf(rows), lastDue.get(), passed, areAll, joinsUntil, latestWitness);
  }

  private static long metThrough(List<Wait> waits, Schema schema, Cut cut, Question question) {
    long through = Time.NEVER;
    for (Wait wait : waits) {
      if (wait instanceof Wait.Close close) {
        int stream = schema.streamNumber(close.stream());
        through =
            Math.max(
                through,
                close.owners() instanceof Wait.Every
                    ? cut.through(stream)
                    : cut.leading(stream, question.latestClose));
      }
    }
    return through;
  }

  public byte[] encode() {
    return new Out()
        .list(rows, (row, out) -> out.natural(row.step).bytes(row.values).signed(row.due))
        .signed(lastDue)
        .signed(passed)
        .flag(areAll)
        .signed(joinsUntil)
        .signed(latestWitness)
        .toBytes();
  }

  public static PendingRows read(In in) {
    return new PendingRows(
        in.list(_ -> new Row(in.index(), in.bytes(), in.signed())),
        in.signed(),
        in.signed(),
        in.flag(),
        in.signed(),
        in.signed());
  }
}
