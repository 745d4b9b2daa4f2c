package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.Readers;
import dev.tallymark.depot.log.LogFollower;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** The committed log as one lane's thread sees it, during one term of its member's leadership. */
final class FollowedLog implements CommittedLog {
  private static final Entry.Facts NOTHING = new Entry.Facts(0, List.of());

  private final LogFollower follower;
  private final Consumer<LogPoint> contradicted;
  private final List<Runnable> watchers = new ArrayList<>();

  FollowedLog(LogFollower follower, Consumer<LogPoint> contradicted) {
    this.follower = follower;
    this.contradicted = contradicted;
  }

  void follow(LogFollower.Head head) {
    follower.follow(head);
    watchers.forEach(Runnable::run);
  }

  @Override
  public boolean leads() {
    return true;
  }

  @Override
  public long length() {
    return follower.length();
  }

  @Override
  public List<Long> newestClocks() {
    return follower.newestClocks();
  }

  @Override
  public long start() {
    return follower.start();
  }

  @Override
  public boolean hasAllSince(long since) {
    return follower.base().hasAllSince(since);
  }

  @Override
  public long wholeFrom() {
    return follower.base().wholeFrom();
  }

  @Override
  public long carriedAt() {
    return follower.base().carriedAt();
  }

  @Override
  public long firstFor(long since) {
    return follower.firstFor(since);
  }

  @Override
  public Optional<Readers.Snapshot> state(long program) {
    return follower
        .state(program)
        .or(() -> follower.state(Entry.State.EVERY_PROGRAM))
        .map(last -> Readers.Snapshot.of(last, follower::read));
  }

  @Override
  public boolean repeats(long position) {
    return follower.read(position) instanceof Entry.Carried;
  }

  @Override
  public Entry read(long position) {
    return asRead(follower.read(position), position);
  }

  @Override
  public Entry peek(long position) {
    return asRead(follower.peek(position), position);
  }

  private Entry asRead(Entry entry, long position) {
    return switch (entry) {
      case Entry.Kept kept -> follower.base().factsIn(kept, position).orElse(NOTHING);
      case Entry.Close _ when position + 1 < wholeFrom() -> NOTHING;
      default -> Entry.Carried.unwrap(entry);
    };
  }

  @Override
  public OptionalInt knownStream(long position) {
    return follower.knownStream(position);
  }

  @Override
  public Prefix prefix(long position) {
    Prefix prefix = follower.prefix(position);
    // One who is here lacks rows that the closes count (I2).
    return position < wholeFrom()
        ? new Prefix(
            position,
            prefix.digest(),
            Collections.nCopies(prefix.marks().size(), Mark.NONE),
            Time.NEVER,
            prefix.rosterNews())
        : prefix;
  }

  @Override
  public CommittedLog forOtherThread() {
    return new FollowedLog(follower.fork(), contradicted);
  }

  @Override
  public void contradictedBy(LogPoint point) {
    contradicted.accept(point);
  }

  @Override
  public void watch(Runnable watcher) {
    watchers.add(watcher);
  }
}
