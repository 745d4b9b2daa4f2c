package dev.tallymark.depot;

import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The part of a depot's log that is durable on both members. It grows at the end, and its start may
 * expire.
 */
public interface CommittedLog {
  /**
   * The first {@code position} entries, summed up.
   *
   * @param digest of the log's name and those entries, so that no other history can pass for it
   * @param horizon the greatest finite close
   */
  record Prefix(
      long position,
      long digest,
      List<Mark> marks,
      long horizon,
      List<Entry.RosterNews> rosterNews) {
    public List<Entry.Join> joins() {
      var joins = new ArrayList<Entry.Join>();
      for (Entry.RosterNews news : rosterNews) {
        if (news instanceof Entry.Join join) {
          joins.add(join);
        }
      }
      return joins;
    }

    /** The last that it has promised. */
    public JoinQuorum quorum() {
      for (Entry.RosterNews news : rosterNews.reversed()) {
        if (news instanceof Entry.Quorum(JoinQuorum promised)) {
          return promised;
        }
      }
      return JoinQuorum.NONE;
    }
  }

  /** Whether this member is the owner and has reconciled with its partner since it started. */
  boolean leads();

  /** How many entries are committed. Only while it leads, as with the reads below. */
  long length();

  /** By stream. No fact in it has a later clock. Only the feeds ask. */
  default List<Long> newestClocks() {
    return List.of();
  }

  /** The entries before this one have expired. It moves only with a commit. */
  default long start() {
    return 0;
  }

  /** Whether the log still has every fact that a program with this {@code since} reads. */
  default boolean hasAllSince(long since) {
    return true;
  }

  /**
   * No close counts before this position. It is after the start only at the office, where the rows
   * that a purge has kept come behind their closes.
   */
  default long wholeFrom() {
    return start();
  }

  /** The start that the log was given when facts were last carried on, or 0. */
  default long carriedAt() {
    return 0;
  }

  /**
   * The first position, from the start on, that can matter to a program with this {@code since}: no
   * earlier entry has a fact or a close that late. The length if there is none yet.
   */
  default long firstFor(long since) {
    return start();
  }

  /** The latest clock of a fact in the log, or finite close. */
  default long newest() {
    return prefix(length()).horizon();
  }

  /** A program's earliest state in the log that the log goes on from. */
  default Optional<Readers.Snapshot> state(long program) {
    return Optional.empty();
  }

  /** Whether the facts at a position were in an earlier entry too, which has expired. */
  default boolean repeats(long position) {
    return false;
  }

  /**
   * The entry at a position, counted from 0. Recent entries are in memory. Carried facts are just
   * facts.
   */
  Entry read(long position);

  /** The same, except that facts may be left out. That spares a second reader decoding them. */
  default Entry peek(long position) {
    return read(position);
  }

  /** Present if it knows, without reading the entry, that that has facts of this stream. */
  default OptionalInt knownStream(long position) {
    return OptionalInt.empty();
  }

  /** Cheap for any position from the start to the length. */
  Prefix prefix(long position);

  /** The log as it is now, to be read on one other thread. Logs that never change need no copy. */
  default CommittedLog forOtherThread() {
    return this;
  }

  /**
   * A reader has seen a point that this log lacks. Either another pair has taken over, or the
   * site's disks are old copies.
   */
  default void contradictedBy(LogPoint point) {}

  /** Called when the log has grown, or {@link #leads} has changed. */
  void watch(Runnable watcher);
}
