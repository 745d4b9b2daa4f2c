package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The stages of one program after the depots', with all shards in one. It sleeps as on a twin. */
final class StageChain implements InputOwner {
  interface Engineer {
    Engine make(int stage, InputOwner owner, Arrangements.EngineMaker maker) throws IOException;
  }

  private static final long HOLDUP_FUEL = 3;

  private final Planned planned;
  private final List<Engine.HoldupSearch> searches = new ArrayList<>();
  private final Set<String> answers;
  private final List<Engine> engines = new ArrayList<>();
  private final List<Optional<Cut>> finished = new ArrayList<>();
  private final List<Optional<Cut>> given = new ArrayList<>();
  private final List<Boolean> resting = new ArrayList<>();
  private final BitSet busyWithCut = new BitSet();
  private Optional<Cut> depots = Optional.empty();

  private boolean hasCeilings;
  private long passedOn;
  private final Map<Integer, Long> ceilings = new HashMap<>();

  /** {@code saved} is empty for a new one. */
  StageChain(Planned planned, Set<String> answers, List<byte[]> saved, Engineer engineer) {
    this.planned = planned;
    this.answers = answers;
    for (int number = 1; number < planned.plan().stages().size(); number++) {
      int stage = number;
      Engine.Sink sink = (send, tuple) -> take(planned.send(stage, send), tuple);
      Arrangements.EngineMaker maker =
          setup ->
              Optional.of(
                  saved.isEmpty()
                      ? Engines.create(setup, sink)
                      : Engines.restore(
                          setup, sink, new ByteArrayInputStream(saved.get(stage - 1))));
      try {
        engines.add(engineer.make(stage, this, maker));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      finished.add(Optional.empty());
      given.add(Optional.empty());
      resting.add(false);
    }
  }

  void take(Send send, Tuple tuple) {
    if (send instanceof Send.Answer) {
      answers.add(send.relation() + Values.decode(tuple.values()));
    }
    for (int stage = 1; stage <= engines.size(); stage++) {
      if (send.reaches(stage)) {
        boolean isRequest = planned.plan().linkStage().equals(OptionalInt.of(stage));
        engines.get(stage - 1).receive(send.relation(), isRequest ? tuple.withoutOrigin() : tuple);
        passedOn++;
        resting.set(stage - 1, false);
      }
    }
  }

  void sealed(Cut cut) {
    depots = Optional.of(cut);
  }

  /** From now on each cut is worked through in parts, under a ceiling that rises. */
  void readUnderCeilings() {
    hasCeilings = true;
  }

  /** Says whether it has come to rest. */
  boolean work(long fuel) {
    boolean done = true;
    for (int i = 0; i < engines.size(); i++) {
      Engine engine = engines.get(i);
      Optional<Cut> cut = Optional.ofNullable(cut(i + 1));
      if (planned.plan().fetchingStages().contains(i + 1) && !cut.equals(given.get(i))) {
        fetchLinks(engine);
      }
      boolean asleep = resting.get(i);
      if (cut.isPresent()
          && !cut.equals(given.get(i))
          && !busyWithCut.get(i)
          && (!asleep || (engine.due().isReachedBy(cut.get()) && engine.awaits(cut.get())))) {
        given.set(i, cut);
        engine.advance(cut.get());
        busyWithCut.set(i, true);
        asleep = false;
      }
      if (!asleep && stopsAtCeiling(i)) {
        done = false;
        continue;
      }
      resting.set(i, asleep || engine.run(fuel));
      if (resting.get(i)) {
        busyWithCut.set(i, false);
        // A cut that it slept through is given to it once a tuple has woken it.
        finished.set(i, asleep ? cut : given.get(i));
      }
      boolean owed = !asleep && !cut.equals(given.get(i));
      resting.set(i, resting.get(i) && !owed);
      done &= resting.get(i);
    }
    // A link may have woken an earlier stage.
    return done && isAtRest();
  }

  private void fetchLinks(Engine home) {
    for (long before = -1; before != passedOn; ) {
      before = passedOn;
      while (!home.run(1_000)) {}
      while (!engines.getLast().run(1_000)) {}
    }
  }

  private boolean stopsAtCeiling(int i) {
    if (!hasCeilings || !busyWithCut.get(i) || !(engines.get(i) instanceof ArrangedEngine engine)) {
      return false;
    }
    long ceiling = ceilings.getOrDefault(i, 0L);
    engine.readUpTo(ceiling);
    while (!engine.run(1_000)) {}
    boolean stops = engine.hasRowsAboveCeiling();
    engine.readUpTo(Time.FOR_EVER);
    ceilings.put(i, stops ? Saturating.add(ceiling, 1 + ceiling / 8) : 0);
    if (stops) {
      finished.set(i, engine.finished());
      given.set(i, Optional.empty());
      resting.set(i, false);
      busyWithCut.clear(i);
    }
    return stops;
  }

  void drain() {
    while (!work(100_000)) {}
  }

  /** Tuples go straight to their stages, so one that gets links back must be at rest. */
  List<byte[]> save() {
    if (planned.plan().linkStage().isPresent() || passedOn % 3 == 2) {
      drain();
    }
    var saved = new ArrayList<byte[]>();
    for (Engine engine : engines) {
      var out = new ByteArrayOutputStream();
      try {
        Engine.Saving saving = engine.beginLayer(false);
        while (saving.awaitsRow()) {
          var _ = engine.run(1);
        }
        var _ = saving.write(out, Integer.MAX_VALUE);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      saved.add(out.toByteArray());
    }
    return saved;
  }

  List<Engine.Holdup> holdups(Cut cut) {
    var holdups = new ArrayList<Engine.Holdup>();
    for (Engine engine : engines) {
      Engine.HoldupSearch search = engine.beginHoldups();
      while (!search.run(HOLDUP_FUEL)) {}
      holdups.addAll(search.holdups(cut));
    }
    return holdups;
  }

  /** Starts a search for holdups or goes on with one, which must not disturb the program. */
  void searchHoldups(Cut cut) {
    if (searches.isEmpty()) {
      engines.forEach(engine -> searches.add(engine.beginHoldups()));
    }
    searches.removeIf(
        search -> {
          boolean done = search.run(HOLDUP_FUEL);
          var _ = search.holdups(cut);
          return done;
        });
  }

  @Override
  public void handed(byte[] values) {
    wake();
  }

  @Override
  public void sifted(int rows) {}

  @Override
  public void wake() {
    Collections.fill(resting, false);
  }

  @Override
  public boolean isAtRest() {
    return !resting.contains(false);
  }

  @Override
  public boolean poll(ArrangedEngine engine, long fuel) {
    return engine.poll(fuel);
  }

  @Override
  public void stop(String reason) {
    throw new AssertionError(reason);
  }

  private @Nullable Cut cut(int stage) {
    Optional<Cut> cut = depots;
    for (Optional<Cut> earlier : finished.subList(0, stage - 1)) {
      cut = cut.flatMap(one -> earlier.map(one::meet));
    }
    return cut.orElse(null);
  }
}
