package dev.tallymark.analyzer.plan;

import java.util.List;

/** Where the tuples of one relation go when they leave a stage. */
public sealed interface Send {
  String relation();

  /** If it is not 0, a depot sends only its first so many tuples. No step may read those. */
  default int sample() {
    return 0;
  }

  /** Whether its tuples go to that stage. */
  default boolean reaches(int stage) {
    return (this instanceof ByKey byKey && byKey.stage() == stage)
        || (this instanceof Broadcast broadcast && broadcast.stage() == stage);
  }

  /** The same, in a plan that has gained a stage before its target. */
  default Send oneStageLater() {
    return switch (this) {
      case ByKey byKey -> new ByKey(byKey.relation(), byKey.stage() + 1, byKey.key(), byKey.home());
      case Broadcast broadcast -> new Broadcast(broadcast.relation(), broadcast.stage() + 1);
      case Answer answer -> answer;
    };
  }

  /**
   * To the table of the same name in a later stage, on the shard that the key columns hash to.
   *
   * @param home the shard that gets every tuple if there are no key columns. It is the same
   *     throughout a plan, and differs between programs. With a key it is 0.
   * @param sample see {@link Send#sample}
   */
  record ByKey(String relation, int stage, List<Integer> key, int home, int sample)
      implements Send {
    public ByKey(String relation, int stage, List<Integer> key, int home) {
      this(relation, stage, key, home, 0);
    }
  }

  /** To the table of the same name in a later stage, on every shard. */
  record Broadcast(String relation, int stage) implements Send {}

  /**
   * To the subscribers. Never from a depot, and perhaps from several shards at once.
   *
   * @param output the position in {@link Plan#outputs}
   */
  record Answer(String relation, int output) implements Send {}
}
