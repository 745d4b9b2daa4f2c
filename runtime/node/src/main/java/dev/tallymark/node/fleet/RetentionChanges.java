package dev.tallymark.node.fleet;

import java.util.OptionalLong;

/**
 * Changes of the {@link Retention}. A shorter one deletes what nothing brings back, so a call that
 * was given up must not shorten it after a later call has been confirmed.
 */
public final class RetentionChanges {
  private RetentionChanges() {}

  static Transition retain(Fleet fleet, Change.Retain retain) {
    if (retain.factsMillis().isPresent()
        && fleet.everyShard().stream().anyMatch(shard -> shard.twins().size() < 2)) {
      return Transition.unchanged(fleet, false);
    }
    Retention next = fleet.retention().keeping(retain.factsMillis(), retain.answersMillis());
    if (!next.outlastedBy(fleet).isEmpty() || mayBeALateCall(fleet, retain)) {
      return Transition.unchanged(fleet, false);
    }
    return next.equals(fleet.retention())
        ? Transition.unchanged(fleet, true)
        : Transition.changed(fleet.with(fleet.version() + 1, next));
  }

  /** A call for what is in force counts as a change, so that it too voids the calls before it. */
  static Transition confirming(Change change, Transition made) {
    Fleet fleet = made.fleet();
    return made.outcome() == Catalog.Outcome.ALREADY_SO
            && change instanceof Change.Retain retain
            && retain.call() != Change.Retain.Call.NONE
        ? Transition.changed(fleet.with(fleet.version() + 1, fleet.retention()))
        : made;
  }

  /** Whether it shortens what another call has set, and does not say that it has seen that. */
  public static boolean mayBeALateCall(Fleet fleet, Change.Retain retain) {
    return retain.call() == Change.Retain.Call.UNTAGGED
        && fleet.revisions().stamps().of(Resource.RETENTION).isPresent()
        && (isShorter(retain.factsMillis(), fleet.retention().factsMillis())
            || isShorter(retain.answersMillis(), fleet.retention().answersMillis()));
  }

  private static boolean isShorter(OptionalLong span, OptionalLong than) {
    return span.orElse(Long.MAX_VALUE) < than.orElse(Long.MAX_VALUE);
  }
}
