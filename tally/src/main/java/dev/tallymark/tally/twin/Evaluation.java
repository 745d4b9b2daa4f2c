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
import dev.tallymark.tally.exchange.Finished;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One program on one twin: an engine for each of the plan's stages after the depots'. */
final class Evaluation {
  /** Takes what leaves a stage. */
  interface Outlet {
    void accept(Planned planned, Item.Derived item);
  }

  private static final long MAX_FUEL = 4_000_000_000L;
  private static final double HEAP_SHARE = 0.4;

  private final Planned planned;
  private final List<Integer> streams;
  private final Leash leash = new Leash(MAX_FUEL, HEAP_SHARE);
  private final TreeMap<Integer, TallyStage> stages = new TreeMap<>();
  private long backlog;
  private boolean rested;

  /** {@code saved} has a section for each stage, or is empty for a new program. */
  Evaluation(Planned planned, Outlet outlet, Iterator<InputStream> saved) throws IOException {
    this.planned = planned;
    streams =
        planned.streams().isEmpty()
            ? IntStream.range(0, planned.genesis().schema().streams().size()).boxed().toList()
            : planned.streams();
    boolean restoring = saved.hasNext();
    for (int number = 1; number < planned.plan().stages().size(); number++) {
      int stage = number;
      Engine.Sink sink =
          (send, tuple) ->
              outlet.accept(planned, new Item.Derived(planned.id(), stage, send, tuple));
      Engine engine =
          restoring
              ? Engines.restore(planned.setup(stage), sink, saved.next())
              : Engines.create(planned.setup(stage), sink);
      stages.put(stage, new TallyStage(planned, stage, engine));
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
  }

  void sealed(int shard, Finished finished) {
    stages.values().forEach(stage -> stage.sealed(shard, finished));
  }

  void sealed(Cut fromDepots) {
    stages.values().forEach(stage -> stage.sealed(fromDepots));
  }

  /** Works for a while, and says whether it has come to rest. */
  boolean work() {
    boolean done = true;
    for (TallyStage stage : stages.values()) {
      done &= stage.work(leash);
    }
    if (done) {
      leash.rest();
      backlog = 0;
    }
    rested |= done;
    return done;
  }

  /** Whether it has been at rest since this was last asked. */
  boolean hasRested() {
    boolean since = rested;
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

  Optional<String> runaway() {
    return leash.stopped();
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
