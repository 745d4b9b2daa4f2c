package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The committed part of a log, as its readers see it. */
final class Committed implements CommittedLog {
  private final Log log;
  private final BooleanSupplier leads;
  private final Consumer<LogPoint> contradicted;
  private final List<Runnable> watchers = new ArrayList<>();

  Committed(Log log, BooleanSupplier leads, Consumer<LogPoint> contradicted) {
    this.contradicted = contradicted;
    this.log = log;
    this.leads = leads;
  }

  @Override
  public boolean leads() {
    return leads.getAsBoolean();
  }

  @Override
  public long length() {
    return log.committed();
  }

  @Override
  public Entry read(long position) {
    Invariant.check(position < length(), "only committed entries are read");
    return Entry.Carried.unwrap(log.read(position));
  }

  @Override
  public boolean repeats(long position) {
    return log.read(position) instanceof Entry.Carried;
  }

  @Override
  public long start() {
    return log.start();
  }

  @Override
  public boolean hasAllSince(long since) {
    return log.base().hasAllSince(since);
  }

  @Override
  public long carriedAt() {
    return log.base().carriedAt();
  }

  @Override
  public long newest() {
    return log.newest(length());
  }

  @Override
  public long firstFor(long since) {
    return Math.min(log.firstFor(since), length());
  }

  @Override
  public Optional<Readers.Snapshot> state(long program) {
    return log.state(program, log.start()).map(last -> Readers.Snapshot.of(last, log::read));
  }

  @Override
  public Prefix prefix(long position) {
    Invariant.check(position <= length(), "only committed entries are summed up");
    // A program that cannot run here is sealed where it began, even if that has expired.
    return position == 0 ? log.origin() : log.prefix(position);
  }

  @Override
  public void contradictedBy(LogPoint point) {
    contradicted.accept(point);
  }

  @Override
  public void watch(Runnable watcher) {
    watchers.add(watcher);
  }

  void changed() {
    watchers.forEach(Runnable::run);
  }
}
