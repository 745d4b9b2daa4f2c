package dev.tallymark.tally;

import dev.tallymark.tally.copy.TwinFetch;
import dev.tallymark.tally.twin.Twin;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link TwinSlot} is in its life. A twin or a copy begins only from {@link Searching}, so
 * whatever had the store before has stopped by then.
 *
 * <pre>
 * Unplaced   to Searching    the shard is placed here
 * Searching  to Copying      a peer offers a checkpoint, or a write-off chooses the peer's
 *            to Running      from its own checkpoint, from a copy, or from the depots' logs
 *            to Unreadable   this build cannot read the checkpoint
 * any other  to Searching    the copy ends, or the twin or its checkpoint is to be replaced
 * any placed to Damaged      a file fails its check
 * any        to Unplaced     the shard is placed elsewhere
 * </pre>
 */
sealed interface TwinState {
  /** The store may still hold what the shard left here. */
  record Unplaced() implements TwinState {}

  /** It asks the peers what they could lend. */
  record Searching() implements TwinState {}

  /** The store holds part of a checkpoint. */
  record Copying(TwinFetch fetch) implements TwinState {}

  /** The checkpoint is kept while it may be the last copy of something. */
  record Unreadable() implements TwinState {}

  /** Its files are checked. They are kept while they may be the last copy of something. */
  record Damaged() implements TwinState {}

  /** What is known of one run of a twin ends with it. */
  final class Running implements TwinState {
    final Twin twin;
    final long startedAt;

    /** It started from nothing, and a copy may yet save it from reading the depots' logs again. */
    boolean hasty;

    @Nullable TurnToGoBack goingBack;

    Running(Twin twin, long startedAt) {
      this.twin = twin;
      this.startedAt = startedAt;
    }
  }

  default boolean mayBecome(TwinState next) {
    return switch (next) {
      case Unplaced _, Searching _ -> true;
      case Copying _, Running _, Unreadable _ -> this instanceof Searching;
      case Damaged _ -> !(this instanceof Unplaced);
    };
  }
}
