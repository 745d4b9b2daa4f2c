package dev.tallymark.engine.arrange;

import java.util.HashMap;
import java.util.List;
import java.util.function.ToLongFunction;

final class Collisions {
  private Collisions() {}

  /** Two long symbols with one hash, which must have no more than about 32 bits. */
  static List<String> of(ToLongFunction<String> hash) {
    var seen = new HashMap<Long, String>();
    for (int i = 0; ; i++) {
      String symbol = "a long symbol " + i;
      if (seen.put(hash.applyAsLong(symbol), symbol) instanceof String other) {
        return List.of(other, symbol);
      }
    }
  }
}
