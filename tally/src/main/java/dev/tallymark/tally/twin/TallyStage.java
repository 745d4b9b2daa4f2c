package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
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

  TallyStage(Planned planned, int number, Engine engine) {
    this.engine = engine;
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
      depots = null;
    }
  }

  /** Gives the engine the cut that all its senders have reached, if there is news of one. */
  @SuppressWarnings("ReferenceEquality") // A new object is the news; comparing would cost as much.
  void advance(Cut fromDepots) {
    if (fromDepots != depots && feeders.values().stream().allMatch(Optional::isPresent)) {
      depots = fromDepots;
      engine.advance(
          feeders.values().stream().flatMap(Optional::stream).reduce(fromDepots, Cut::meet));
    }
  }
}
