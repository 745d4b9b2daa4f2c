package dev.tallymark.bench.eval;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.share.SharedStage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.share.Share;
import dev.tallymark.tally.share.Sharing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The engines of one program on a twin that has only one shard, and no network or disk. */
final class Tenant implements Sharing.Owner {
  private static final long SLICE = 8_000;

  final String shape;
  long handed;
  long answers;
  long nanos;
  private final Planned planned;
  private final List<Engine> engines = new ArrayList<>();
  private Share share = Share.NONE;
  private @Nullable Cut cut;
  private boolean awake = true;

  Tenant(String shape, Planned planned, Sharing sharing) throws IOException {
    this.shape = shape;
    this.planned = planned;
    for (int number = 1; number < planned.plan().stages().size(); number++) {
      int stage = number;
      Engine.Sink sink = (send, tuple) -> pass(planned.send(stage, send), tuple);
      sharing
          .engine(planned, stage, this, setup -> Optional.of(Engines.create(setup, sink)), false)
          .ifPresent(engines::add);
    }
  }

  /** Works until it is at rest, under a new cut if there is one. */
  void work(Optional<Cut> newer) {
    cut = newer.orElse(cut);
    if (!awake && newer.isEmpty()) {
      return;
    }
    long start = System.nanoTime();
    for (Engine engine : engines) {
      newer
          .filter(one -> awake || engine.awaits(one))
          .ifPresent(
              one -> {
                awake = true;
                engine.advance(one);
              });
      while (awake && !engine.run(SLICE)) {}
    }
    awake = false;
    nanos += System.nanoTime() - start;
  }

  long bytes() {
    return share.onHeap() + engines.stream().mapToLong(Engine::stateBytes).sum();
  }

  private void pass(Send send, Tuple tuple) {
    answers += send instanceof Send.Answer ? 1 : 0;
    for (int stage = 1; stage <= engines.size(); stage++) {
      if (SharedStage.reaches(send, stage)) {
        engines.get(stage - 1).receive(send.relation(), tuple);
      }
    }
  }

  @Override
  public void handed(byte[] values) {
    handed++;
    awake = true;
  }

  @Override
  public void sifted(int tuples) {}

  @Override
  public void wake() {
    awake = true;
  }

  @Override
  public void charge(Share newer) {
    share = newer;
  }

  @Override
  public @Nullable Cut cut(int stage) {
    return cut;
  }
}
