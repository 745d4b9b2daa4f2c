package dev.tallymark.bench.eval;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.arrange.Arrangements;
import dev.tallymark.tally.arrange.ExtractRouter;
import dev.tallymark.tally.arrange.InputOwner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The engines of one program on a twin that has only one shard, and no network or disk. As there,
 * it sleeps until it is given a tuple or a cut that it awaits.
 */
final class Tenant implements InputOwner {
  private static final long SLICE = 8_000;

  final String shape;
  long handed;
  long answers;
  long nanos;
  long earlierNanos;
  private long depotBytes;
  private long passedOn;
  private boolean isAwake = true;
  private List<Due> dues = List.of();
  private final Planned planned;
  private final List<Integer> fetchingStages;
  private final List<Engine> engines = new ArrayList<>();

  Tenant(String shape, Planned planned, Arrangements arrangements, ExtractRouter extracts)
      throws IOException {
    this.shape = shape;
    this.planned = planned;
    fetchingStages = planned.plan().fetchingStages();
    for (int number = 1; number < planned.plan().stages().size(); number++) {
      int stage = number;
      Engine.Sink sink = (send, tuple) -> pass(planned.send(stage, send), tuple);
      engines.add(
          arrangements
              .engine(
                  planned, stage, this, setup -> Optional.of(Engines.create(setup, sink)), false)
              .orElseThrow());
      extracts.add(planned, stage, engines.getLast(), this);
    }
  }

  /** Works until it is at rest under the cut, and counts the thread's CPU time. */
  void work(Cut cut) {
    if (!isAwake && dues.stream().noneMatch(due -> due.isReachedBy(cut))) {
      return;
    }
    long start = SharingCosts.cpuNanos();
    if (isAwake || engines.stream().anyMatch(engine -> engine.awaits(cut))) {
      for (int stage = 1; stage <= engines.size(); stage++) {
        Engine engine = engines.get(stage - 1);
        if (fetchingStages.contains(stage)) {
          fetchLinks(engine);
        }
        engine.advance(cut);
        while (!engine.run(SLICE)) {}
      }
      dues = engines.stream().map(Engine::due).toList();
      isAwake = false;
    }
    nanos += SharingCosts.cpuNanos() - start;
  }

  private void fetchLinks(Engine home) {
    for (long before = -1; before != passedOn; ) {
      before = passedOn;
      while (!home.run(SLICE)) {}
      while (!engines.getLast().run(SLICE)) {}
    }
  }

  /** Runs what it keeps at the depots, if anything. */
  void workAtDepots(Extracted depots, Cut cut) {
    if (planned.outline().remainder().isPresent()) {
      long start = SharingCosts.cpuNanos();
      depotBytes = depots.runRemainder(planned, cut, this::pass);
      wake();
      nanos += SharingCosts.cpuNanos() - start;
    }
  }

  void startMeasuring() {
    earlierNanos += nanos;
    nanos = 0;
    handed = 0;
    answers = 0;
  }

  /** Without its share of the arrangements. */
  long bytes() {
    return depotBytes + engines.stream().mapToLong(Engine::stateBytes).sum();
  }

  private void pass(Send send, Tuple tuple) {
    answers += send instanceof Send.Answer ? 1 : 0;
    for (int stage = 1; stage <= engines.size(); stage++) {
      if (send.reaches(stage)) {
        boolean isRequest = !fetchingStages.isEmpty() && stage == engines.size();
        engines.get(stage - 1).receive(send.relation(), isRequest ? tuple.withoutOrigin() : tuple);
        passedOn++;
      }
    }
  }

  @Override
  public void handed(byte[] values) {
    handed++;
    wake();
  }

  @Override
  public void passed(byte[] row) {
    handed++;
  }

  @Override
  public void sifted(int rows) {}

  @Override
  public void wake() {
    isAwake = true;
  }

  @Override
  public boolean isAtRest() {
    return !isAwake;
  }

  @Override
  public boolean poll(ArrangedEngine engine, long fuel) {
    long start = SharingCosts.cpuNanos();
    boolean hasWork = engine.poll(fuel);
    nanos += SharingCosts.cpuNanos() - start;
    return hasWork;
  }

  @Override
  public void stop(String reason) {
    throw new IllegalStateException(shape + " was stopped: " + reason);
  }
}
