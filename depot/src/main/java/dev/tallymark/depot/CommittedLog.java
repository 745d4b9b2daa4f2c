package dev.tallymark.depot;

import dev.tallymark.seal.Mark;
import java.util.List;

/** The part of a depot's log that is durable on both members. It only grows. */
public interface CommittedLog {
  /**
   * The first {@code position} entries, summed up.
   *
   * @param digest of the log's name and those entries, so that no other history can pass for it
   * @param horizon the greatest finite close
   */
  record Prefix(
      long position, long digest, List<Mark> marks, long horizon, List<Entry.Join> joins) {}

  /** Whether this member is the owner and has reconciled with its partner since it started. */
  boolean leads();

  /** How many entries are committed. Only while it leads, as with the reads below. */
  long length();

  /** The entry at a position, counted from 0. Recent entries are in memory. */
  Entry read(long position);

  /** Cheap for any position from 0 to the length. */
  Prefix prefix(long position);

  /** Called when the log has grown, or {@link #leads} has changed. */
  void watch(Runnable watcher);
}
