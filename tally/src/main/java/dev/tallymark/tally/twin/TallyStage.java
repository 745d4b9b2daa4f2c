package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.node.Leash;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.exchange.Finished;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One stage of one program on one twin, and the cuts under which earlier stages have fed it. */
final class TallyStage {
  private record Feeder(int shard, int stage) {}

  private final Engine engine;
  private final Map<Feeder, Optional<Cut>> feeders = new LinkedHashMap<>();
  private @Nullable Cut depots;
  private boolean news;
  private Optional<Cut> given;

  TallyStage(Planned planned, int number, Engine engine) {
    this.engine = engine;
    given = engine.finished();
    for (int earlier = 1; earlier < number; earlier++) {
      if (planned.plan().stages().get(earlier).sends().stream()
          .anyMatch(send -> targetOf(send) == number)) {
        for (int shard = 0; shard < planned.genesis().fleet().shards().size(); shard++) {
          feeders.put(new Feeder(shard, earlier), Optional.empty());
        }
      }
    }
  }

  /** The stage that a send leads to, or -1 for answers. */
  static int targetOf(Send send) {
    return switch (send) {
      case Send.ByKey byKey -> byKey.stage();
      case Send.Broadcast broadcast -> broadcast.stage();
      case Send.Answer _ -> -1;
    };
  }

  Engine engine() {
    return engine;
  }

  /** One twin's cut stands for its shard until a twin has one that is ahead somewhere (I3). */
  void sealed(int shard, Finished finished) {
    var feeder = new Feeder(shard, finished.stage());
    Optional<Cut> known = feeders.get(feeder);
    if (known != null && known.filter(cut -> cut.includes(finished.cut())).isEmpty()) {
      feeders.put(feeder, Optional.of(finished.cut()));
      news = true;
    }
  }

  @SuppressWarnings("ReferenceEquality") // A new object is the news; comparing would cost as much.
  void sealed(Cut fromDepots) {
    news |= fromDepots != depots;
    depots = fromDepots;
  }

  /**
   * Works for a while, and says whether it has come to rest. The engine is given one cut at a time,
   * so a busy one skips those that were overtaken meanwhile.
   */
  boolean work(Leash leash) {
    if (isDue() && engine.finished().equals(given)) {
      news = false;
      given =
          Optional.of(
              feeders.values().stream()
                  .flatMap(Optional::stream)
                  .reduce(requireNonNull(depots), Cut::meet));
      engine.advance(given.get());
    }
    return leash.run(engine) && !isDue();
  }

  @SuppressWarnings("ReferenceEquality") // As above.
  boolean hasFinishedSince(Optional<Cut> before) {
    return engine.finished().orElse(null) != before.orElse(null);
  }

  private boolean isDue() {
    return news && depots != null && feeders.values().stream().allMatch(Optional::isPresent);
  }
}
