package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.node.Blob;
import dev.tallymark.node.Leash;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.exchange.Finished;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One program on one twin: an engine for each of the plan's stages after the depots'. */
final class Evaluation {
  /** Takes what leaves a stage. */
  interface Outlet {
    void accept(Planned planned, Item.Derived item);
  }

  /** Without input, so few steps cannot change its size by much. */
  private static final long WORK_A_WEIGHING = 256;

  private final Planned planned;
  private final List<Integer> streams;
  private final Leash leash;
  private final TreeMap<Integer, TallyStage> stages = new TreeMap<>();
  private long backlog;
  private long weighAt;
  private boolean rested;
  private boolean resting;
  private long received;
  private long bytesFromDepots;
  private @Nullable Cut fromDepots;
  private boolean finishedMore = true;

  /** {@code saved} has a section for each stage, or is empty for a new program. */
  Evaluation(Planned planned, Leash leash, Outlet outlet, Iterator<InputStream> saved)
      throws IOException {
    this.planned = planned;
    this.leash = leash;
    streams =
        planned.streams().isEmpty()
            ? IntStream.range(0, planned.genesis().schema().streams().size()).boxed().toList()
            : planned.streams();
    boolean restoring = saved.hasNext();
    for (int number = 1; number < planned.plan().stages().size(); number++) {
      int stage = number;
      Engine.Sink sink =
          leash.metered(
              (send, tuple) ->
                  outlet.accept(planned, new Item.Derived(planned.id(), stage, send, tuple)));
      Optional<Engine> engine =
          restoring
              ? Optional.of(Engines.restore(planned.setup(stage), sink, saved.next()))
              : leash.create(planned.setup(stage), sink);
      engine.ifPresent(made -> stages.put(stage, new TallyStage(planned, stage, made)));
    }
    if (restoring) {
      leash.restored(stateBytes());
    }
  }

  Deployment program() {
    return planned.program();
  }

  void take(Item.Derived item) {
    Send send = planned.send(item.stage(), item.send());
    requireNonNull(stages.get(TallyStage.targetOf(send)))
        .engine()
        .receive(send.relation(), item.tuple());
    backlog++;
    received++;
    bytesFromDepots += item.stage() == 0 ? item.tuple().values().length : 0;
    leash.fed(1);
  }

  void sealed(int shard, Finished finished) {
    stages.values().forEach(stage -> stage.sealed(shard, finished));
  }

  /** Says whether the cut is news. */
  @SuppressWarnings("ReferenceEquality") // A new object is the news; comparing would cost as much.
  boolean sealed(Cut cut) {
    if (cut == fromDepots) {
      return false;
    }
    fromDepots = cut;
    stages.values().forEach(stage -> stage.sealed(cut));
    return true;
  }

  /** Works for a while, and says whether it has come to rest. */
  boolean work() {
    boolean done = true;
    for (TallyStage stage : stages.values()) {
      Optional<Cut> before = stage.engine().finished();
      done &= stage.work(leash);
      finishedMore |= stage.hasFinishedSince(before);
    }
    if (backlog > 0 || leash.work() >= weighAt) {
      leash.weigh(stateBytes());
      weighAt = leash.work() + WORK_A_WEIGHING;
    }
    if (done) {
      leash.rest();
      backlog = 0;
    }
    rested |= done;
    resting = done;
    return done;
  }

  /** Whether it has been at rest since this was last asked. */
  boolean hasRested() {
    boolean since = rested || (resting && backlog == 0);
    rested = false;
    return since;
  }

  long stateBytes() {
    return stages.values().stream().mapToLong(stage -> stage.engine().stateBytes()).sum();
  }

  /** The tuples taken since it was last at rest. */
  long backlog() {
    return backlog;
  }

  Leash leash() {
    return leash;
  }

  /** Whether a stage has finished a cut since this was last asked. */
  boolean hasFinishedMore() {
    boolean since = finishedMore;
    finishedMore = false;
    return since;
  }

  Meters meters() {
    long undefined =
        stages.values().stream().mapToLong(stage -> stage.engine().undefinedResults()).sum();
    return new Meters(
        leash.work(), stateBytes(), received, bytesFromDepots, undefined, 0, Time.FOR_EVER);
  }

  /** The cuts that later stages wait for. */
  Stream<Finished> finished() {
    return stages.keySet().stream()
        .filter(stage -> sendsOf(stage).anyMatch(send -> !(send instanceof Send.Answer)))
        .flatMap(
            stage -> finished(stage).map(cut -> new Finished(planned.id(), stage, cut)).stream());
  }

  /** Every answer with a derivation stamped up to this time has left. */
  long progress() {
    long through = Time.FOR_EVER;
    for (int stage : stages.keySet()) {
      if (stage == stages.lastKey() || sendsOf(stage).anyMatch(Send.Answer.class::isInstance)) {
        through = Math.min(through, finished(stage).map(this::levelOf).orElse(Time.NEVER));
      }
    }
    return through;
  }

  Stream<Engine.Holdup> holdups(Cut cut) {
    return stages.values().stream().flatMap(stage -> stage.engine().holdups(cut).stream());
  }

  Stream<Blob.Section> sections() {
    return stages.values().stream().map(stage -> stage.engine()::save);
  }

  private long levelOf(Cut cut) {
    long through = planned.plan().ticks() ? cut.ticksKnownThrough() : Time.FOR_EVER;
    for (int stream : streams) {
      through = Math.min(through, cut.through(stream));
    }
    return through;
  }

  private Optional<Cut> finished(int stage) {
    return requireNonNull(stages.get(stage)).engine().finished();
  }

  private Stream<Send> sendsOf(int stage) {
    return planned.plan().stages().get(stage).sends().stream();
  }
}
