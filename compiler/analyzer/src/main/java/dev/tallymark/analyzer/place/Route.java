package dev.tallymark.analyzer.place;

import java.util.List;

/** On which shards a step needs the tuples of a relation. */
sealed interface Route {
  /** The one that these columns hash to, and no other. With no columns, all meet on one shard. */
  record Keyed(List<Integer> columns) implements Route {}

  record Everywhere() implements Route {}

  /** Any: the step takes each tuple by itself. */
  record Anywhere() implements Route {}
}
