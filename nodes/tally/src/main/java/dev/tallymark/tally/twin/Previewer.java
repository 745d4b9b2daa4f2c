package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.HeapSize;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a {@link Preview} by running a copy of a stage's engine under a cut that no depot has made.
 * The copy is thrown away, so the twin's own state and answers are never touched. It runs on the
 * twin's thread, between the twin's turns, so its size, its time and its share of that thread are
 * all bounded.
 */
final class Previewer {
  private static final Logger LOG = LoggerFactory.getLogger(Previewer.class);
  private static final long MAX_STATE_BYTES = 32 << 20;
  private static final long MAX_TUPLE_BYTES = 2 << 20;

  // What one shard may send. The node that asked holds that of all shards, several times over.
  private static final long LEAST_SENT_LIMIT = 1 << 20;
  private static final long MOST_SENT_LIMIT = 24 << 20;
  private static final int HEAP_BYTES_PER_SENT_BYTE = 64;

  private static final long BYTES_A_TUPLE = 48;
  private static final long SLICE_FUEL = 20_000;
  private static final int SLICES_PER_STEP = 500;
  private static final long STEP_MILLIS = 2;
  private static final long MAX_SLICES = 6_000;

  /** Clients wait ten seconds for a reply. */
  private static final long MAX_MILLIS = 6_000;

  /** An inquiry that has not been repeated for this long has had the other twin's reply. */
  private static final long ABANDONED_MILLIS = 1_000;

  // Previews get one part in five of the time, and may save it up for so long.
  private static final int SHARE_OF_TIME = 5;
  private static final long SAVING_MILLIS = 60_000;

  /** A step that took longer was held up by a pause. */
  private static final long LONGEST_STEP_MILLIS = 2_000;

  private final Clock clock;
  private final Frontier frontier;
  private final Evaluations evaluations;
  private final BooleanSupplier closesByClock;
  private final Alarm nextStep;
  private long restUntil = Long.MIN_VALUE;
  private @Nullable Job job;

  Previewer(
      Clock clock, Frontier frontier, Evaluations evaluations, BooleanSupplier closesByClock) {
    this.closesByClock = closesByClock;
    this.clock = clock;
    this.frontier = frontier;
    this.evaluations = evaluations;
    nextStep = new Alarm(clock, this::step);
  }

  /**
   * Calls back when the preview is made, which may be at once, and says whether it is still being
   * made. If neither, it cannot say just now. The inquiry must be repeated while it is wanted. No
   * program may be on its way into a checkpoint.
   */
  boolean preview(long inquiry, long program, Preview.Question question, Consumer<Preview> done) {
    long start = clock.steadyMillis();
    if (job != null && job.inquiry == inquiry) {
      return job.askAgain();
    }
    if (start < restUntil || program > evaluations.version() || (job != null && job.isAtWork())) {
      return false;
    }
    if (evaluations.get(program).isEmpty()) {
      done.accept(new Preview(List.of(), List.of(), false));
      return false;
    }
    job = evaluations.atRest(program).map(it -> begin(inquiry, it, question, done)).orElse(null);
    charge(start);
    step();
    return job != null && job.isAtWork();
  }

  void stop() {
    nextStep.stop();
    dropJob();
  }

  private void dropJob() {
    if (job != null) {
      job.end();
      job = null;
    }
  }

  private void step() {
    long start = clock.steadyMillis();
    if (job == null || !job.isWanted()) {
      dropJob();
    } else {
      // A result is kept for a while, in case its reply is lost.
      nextStep.within(job.step() ? 0 : ABANDONED_MILLIS);
    }
    charge(start);
  }

  private void charge(long start) {
    long took = Math.min(clock.steadyMillis() - start, LONGEST_STEP_MILLIS);
    restUntil = Math.max(restUntil, start - SAVING_MILLIS) + SHARE_OF_TIME * took;
  }

  private Job begin(
      long inquiry, Evaluation evaluation, Preview.Question question, Consumer<Preview> done) {
    Planned planned = evaluation.planned();
    Cut real = frontier.cuts().of(planned.id());
    List<Long> closes =
        question.closes().isEmpty() ? leading(real, planned.genesis().schema()) : question.closes();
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
                        real.through(stream, real.roster().names().get(depot))))
            .withUnlistedAs(real);
    Engine engine = evaluation.engine(question.stage());
    var begun =
        new Job(
            inquiry,
            evaluation,
            engine,
            closes,
            wished,
            new Collector(
                planned, question.stage(), real, new MissingShares(planned, real, wished)),
            done);
    begun.complete = wished.equals(real);
    if (!begun.complete && engine.stateBytes() <= MAX_STATE_BYTES) {
      begun.attempt(() -> begun.makeCopy(question));
    }
    return begun;
  }

  private interface Work {
    void run() throws IOException;
  }

  /** One preview. It has ended once it has no copy. */
  private final class Job {
    final long inquiry;
    boolean complete;
    private final Evaluation evaluation;
    private final Engine original;
    private final List<Long> holdOnRows;
    private final List<Long> closes;
    private final Cut wished;
    private final Collector sent;
    private final Consumer<Preview> asker;
    private final long began = clock.steadyMillis();
    private long askedAt = began;
    private long slices;
    private boolean hasReplied;
    private @Nullable Engine copy;

    Job(
        long inquiry,
        Evaluation evaluation,
        Engine original,
        List<Long> closes,
        Cut wished,
        Collector sent,
        Consumer<Preview> asker) {
      this.asker = asker;
      this.inquiry = inquiry;
      this.evaluation = evaluation;
      this.original = original;
      this.closes = closes;
      this.wished = wished;
      this.sent = sent;
      holdOnRows = holdOf(original);
    }

    boolean isWanted() {
      return clock.steadyMillis() - askedAt < ABANDONED_MILLIS;
    }

    boolean isAtWork() {
      return copy != null;
    }

    boolean askAgain() {
      askedAt = clock.steadyMillis();
      if (!isAtWork()) {
        reply();
      }
      return isAtWork();
    }

    private void reply() {
      hasReplied = true;
      asker.accept(new Preview(closes, sent.tuples, complete));
    }

    void makeCopy(Preview.Question question) throws IOException {
      Planned planned = sent.planned;
      Engine made =
          original instanceof ArrangedEngine arranged
              ? arranged.copy(sent)
              : Engines.copy(original, planned.setup(question.stage()), sent);
      copy = made;
      for (Item.Derived item : question.inputs()) {
        made.receive(planned.send(item.stage(), item.send()).relation(), item.tuple());
      }
      made.advance(evaluation.limitTicks(question.stage(), wished));
    }

    /** Says whether there is more to do. */
    boolean step() {
      if (copy instanceof Engine running && hasItsRows()) {
        attempt(() -> run(running));
      } else {
        end();
      }
      if (!isAtWork() && !hasReplied) {
        reply();
      }
      return isAtWork();
    }

    /** Only the program itself keeps the rows that the copy reads, and it may have gone on. */
    private boolean hasItsRows() {
      return evaluations.get(sent.planned.id()).equals(Optional.of(evaluation))
          && holdOf(original).equals(holdOnRows);
    }

    private static List<Long> holdOf(Engine engine) {
      return engine instanceof ArrangedEngine arranged ? arranged.holdOnRows() : List.of();
    }

    private void run(Engine running) {
      if (running instanceof ArrangedEngine arranged) {
        evaluations.arrangements().siftAhead(arranged.inputs(), 1);
      }
      long until = clock.steadyMillis() + STEP_MILLIS;
      do {
        boolean done = running.run(SLICE_FUEL);
        boolean fits = !sent.hasLeftSomeOut;
        complete = done && fits && !sent.missingShares.areAny();
        if (done
            || !fits
            || ++slices == MAX_SLICES
            || running.stateBytes() > 2 * MAX_STATE_BYTES
            || clock.steadyMillis() - began > MAX_MILLIS) {
          end();
        }
      } while (copy != null && slices % SLICES_PER_STEP != 0 && clock.steadyMillis() < until);
    }

    void attempt(Work work) {
      try {
        work.run();
      } catch (Disk.Failure failure) {
        throw failure;
      } catch (IOException | RuntimeException | StackOverflowError e) {
        // Only the copy has failed, and an analyst's question must not end the node.
        LOG.warn("a preview of {} failed: {}", sent.planned.program().name(), e);
        end();
      }
    }

    void end() {
      if (copy instanceof ArrangedEngine arranged) {
        arranged.close();
      }
      copy = null;
    }
  }

  /**
   * A close ahead of the clock does not set the pace, nor does one for ever unless most have left.
   * The office has no peer, so it is taken to catch up with the depots.
   */
  private List<Long> leading(Cut cut, Schema schema) {
    long limit = closesByClock.getAsBoolean() ? clock.wallMillis() : Time.FOR_EVER - 1;
    long[] own =
        IntStream.range(0, cut.streams())
            .mapToLong(
                stream ->
                    limit == Time.FOR_EVER - 1 && mostHaveLeft(cut, stream)
                        ? Time.FOR_EVER
                        : cut.leading(stream, limit))
            .toArray();
    IntPredicate isReference =
        stream -> stream < schema.streams().size() && schema.isReference(stream);
    long ofDepots =
        IntStream.range(0, own.length)
            .filter(isReference.negate())
            .mapToLong(stream -> own[stream])
            .filter(time -> time != Time.FOR_EVER)
            .max()
            .orElse(Time.NEVER);
    return IntStream.range(0, own.length)
        .mapToObj(
            stream -> isReference.test(stream) ? Math.max(own[stream], ofDepots) : own[stream])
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
    boolean hasLeftSomeOut;
    private final Planned planned;
    private final int stage;
    private final Cut real;
    private final LaggingDepots awaited;
    private final MissingShares missingShares;
    private long roomBytes;

    Collector(Planned planned, int stage, Cut real, MissingShares missingShares) {
      this.missingShares = missingShares;
      this.planned = planned;
      this.stage = stage;
      this.real = real;
      awaited = new LaggingDepots(real);
      int shards = planned.shards();
      long share = HeapSize.BYTES / HEAP_BYTES_PER_SENT_BYTE / shards;
      roomBytes = Math.clamp(share, LEAST_SENT_LIMIT, MOST_SENT_LIMIT);
    }

    @Override
    public void accept(int send, Tuple tuple) {
      boolean isAnswer = planned.send(stage, send) instanceof Send.Answer;
      if (hasLeftSomeOut
          || missingShares.mayFalsify(planned.send(stage, send).relation())
          || (isAnswer && real.covers(tuple.need()))) {
        return;
      }
      List<String> awaits = isAnswer ? awaited.by(tuple.need()) : List.of();
      long bytes =
          BYTES_A_TUPLE
              + tuple.values().length
              + tuple.need().nameBytes()
              + awaits.stream().mapToInt(String::length).sum();
      hasLeftSomeOut = roomBytes < 0 || bytes > MAX_TUPLE_BYTES;
      roomBytes -= bytes;
      if (!hasLeftSomeOut) {
        tuples.add(new Preview.Sent(new Item.Derived(planned.id(), stage, send, tuple), awaits));
      }
    }
  }
}
