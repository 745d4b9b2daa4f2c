package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a {@link Preview} by running a copy of a stage's engine under a cut that no depot has made.
 * The copy is thrown away, so the twin's own state and answers are never touched. It runs on the
 * twin's thread, so its size, its time and its share of that thread are all bounded.
 */
final class Previewer {
  private static final Logger LOG = LoggerFactory.getLogger(Previewer.class);
  private static final long MAX_STATE_BYTES = 32 << 20;
  private static final long MAX_SENT_BYTES = 1 << 20;
  private static final long BYTES_A_TUPLE = 48;
  private static final long SLICE_FUEL = 20_000;
  private static final long MAX_SLICES = 500;
  private static final long MAX_MILLIS = 200;

  /** It rests this many times as long as the last preview took. */
  private static final int REST = 4;

  /** A preview that took longer than this allows for was held up by a pause. */
  private static final long LONGEST_REST_MILLIS = 10_000;

  private final Clock clock;
  private final Frontier frontier;
  private final Evaluations evaluations;
  private final BooleanSupplier closesByClock;
  private long restUntil = Long.MIN_VALUE;

  Previewer(
      Clock clock, Frontier frontier, Evaluations evaluations, BooleanSupplier closesByClock) {
    this.closesByClock = closesByClock;
    this.clock = clock;
    this.frontier = frontier;
    this.evaluations = evaluations;
  }

  /** Empty if it cannot say just now. No program may be on its way into a checkpoint. */
  Optional<Preview> preview(long program, Preview.Question question) {
    long start = clock.steadyMillis();
    if (start < restUntil || program > evaluations.version()) {
      return Optional.empty();
    }
    if (evaluations.get(program).isEmpty()) {
      return Optional.of(new Preview(List.of(), List.of(), false));
    }
    Optional<Preview> preview =
        evaluations.atRest(program).map(evaluation -> run(evaluation, question, start));
    restUntil =
        clock.steadyMillis() + Math.min(REST * (clock.steadyMillis() - start), LONGEST_REST_MILLIS);
    return preview;
  }

  private Preview run(Evaluation evaluation, Preview.Question question, long start) {
    Planned planned = evaluation.planned();
    Cut real = frontier.cuts().of(planned.id());
    List<Long> closes = question.closes().isEmpty() ? leading(real) : question.closes();
    if (question.stage() < 1 || question.stage() >= planned.plan().stages().size()) {
      throw new In.Malformed("a preview of another plan");
    }
    var wished =
        new Cut(
            real.roster(),
            real.streams(),
            real.horizon(),
            (stream, depot) ->
                Math.max(
                    // Shards hear of a new stream at different times.
                    stream < closes.size() ? closes.get(stream) : Time.NEVER,
                    real.through(stream, real.roster().names().get(depot))));
    Engine engine = evaluation.engine(question.stage());
    if (wished.equals(real) || engine.stateBytes() > MAX_STATE_BYTES) {
      return new Preview(closes, List.of(), wished.equals(real));
    }
    var sent = new Collector(planned, question.stage(), real);
    boolean complete = false;
    try {
      Engine copy =
          engine instanceof ArrangedEngine arranged
              ? arranged.copy(sent)
              : Engines.copy(engine, planned.setup(question.stage()), sent);
      try {
        question
            .inputs()
            .forEach(
                item ->
                    copy.receive(planned.send(item.stage(), item.send()).relation(), item.tuple()));
        copy.advance(evaluation.limitTicks(question.stage(), wished));
        complete = finish(copy, sent, start);
      } finally {
        if (copy instanceof ArrangedEngine arranged) {
          arranged.close();
        }
      }
    } catch (Disk.Failure failure) {
      throw failure;
    } catch (IOException | RuntimeException | StackOverflowError e) {
      // Only the copy has failed, and an analyst's question must not end the node.
      LOG.warn("a preview of {} failed: {}", planned.program().name(), e);
    }
    return new Preview(closes, sent.tuples, complete && !lacksADepotsShare(planned, real, wished));
  }

  /** What a depot decides or counts by itself stays there until that depot has closed. */
  private static boolean lacksADepotsShare(Planned planned, Cut real, Cut wished) {
    return planned.plan().stages().getFirst().strata().stream()
            .flatMap(List::stream)
            .anyMatch(Step.Decide.class::isInstance)
        && planned.streams().stream()
            .anyMatch(
                stream ->
                    real.roster().names().stream()
                        .anyMatch(
                            depot -> real.through(stream, depot) < wished.through(stream, depot)));
  }

  private boolean finish(Engine copy, Collector sent, long start) {
    for (int slice = 0; slice < MAX_SLICES; slice++) {
      if (copy.run(SLICE_FUEL)) {
        return sent.bytes <= MAX_SENT_BYTES;
      }
      if (sent.bytes > MAX_SENT_BYTES
          || copy.stateBytes() > 2 * MAX_STATE_BYTES
          || clock.steadyMillis() - start > MAX_MILLIS) {
        break;
      }
    }
    return false;
  }

  /**
   * A close ahead of the clock does not set the pace, nor does one for ever unless most have left.
   */
  private List<Long> leading(Cut cut) {
    long limit = closesByClock.getAsBoolean() ? clock.wallMillis() : Time.FOR_EVER - 1;
    return IntStream.range(0, cut.streams())
        .mapToObj(
            stream ->
                limit == Time.FOR_EVER - 1 && mostHaveLeft(cut, stream)
                    ? Time.FOR_EVER
                    : cut.leading(stream, limit))
        .toList();
  }

  private boolean mostHaveLeft(Cut cut, int stream) {
    return 2
            * cut.roster().names().stream()
                .filter(
                    depot ->
                        !frontier.cuts().isWrittenOff(depot)
                            && cut.through(stream, depot) == Time.FOR_EVER)
                .count()
        >= cut.roster().size();
  }

  private static final class Collector implements Engine.Sink {
    final List<Preview.Sent> tuples = new ArrayList<>();
    long bytes;

    private final Planned planned;
    private final int stage;
    private final Cut real;

    Collector(Planned planned, int stage, Cut real) {
      this.planned = planned;
      this.stage = stage;
      this.real = real;
    }

    @Override
    public void accept(int send, Tuple tuple) {
      boolean isAnswer = planned.send(stage, send) instanceof Send.Answer;
      if (bytes > MAX_SENT_BYTES || (isAnswer && real.covers(tuple.need()))) {
        return;
      }
      List<String> awaits = isAnswer ? behind(tuple.need()) : List.of();
      bytes +=
          BYTES_A_TUPLE
              + tuple.values().length
              + tuple.need().nameBytes()
              + awaits.stream().mapToInt(String::length).sum();
      // One that passes the limit by far is left out, and the preview is then incomplete.
      if (bytes <= 2 * MAX_SENT_BYTES) {
        tuples.add(new Preview.Sent(new Item.Derived(planned.id(), stage, send, tuple), awaits));
      }
    }

    private List<String> behind(Need need) {
      var depots = new TreeSet<String>();
      for (Need.Part part : need.parts()) {
        List<String> needed =
            real.resolve(part.depots()) instanceof Depots.Named(var names)
                ? names
                : real.roster().names();
        needed.stream()
            .filter(depot -> real.through(part.stream(), depot) < part.through())
            .forEach(depots::add);
      }
      return List.copyOf(depots);
    }
  }
}
