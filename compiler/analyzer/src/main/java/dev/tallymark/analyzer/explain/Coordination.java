package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.plan.Wait;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Stream;

/** How many depots an answer has to hear from, narrowest first. */
enum Coordination {
  NONE,
  DEPOT,
  GROUP,
  FLEET;

  static Coordination of(Wait wait) {
    return switch (wait) {
      case Wait.Ticks _ -> NONE;
      case Wait.Close(_, Wait.One _, _) -> DEPOT;
      case Wait.Close(_, Wait.Group _, _) -> GROUP;
      case Wait.Close(_, Wait.Every _, _), Wait.Close(_, Wait.AllBut _, _) -> FLEET;
    };
  }

  static Coordination widest(Stream<Wait> waits) {
    return waits.map(Coordination::of).max(Comparator.naturalOrder()).orElse(NONE);
  }

  String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
