package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.seal.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The committed part of a log, as its readers see it. */
final class Committed implements CommittedLog {
  private final Log log;
  private final BooleanSupplier leads;
  private final List<Runnable> watchers = new ArrayList<>();

  Committed(Log log, BooleanSupplier leads) {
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
    return log.read(position);
  }

  @Override
  public Prefix prefix(long position) {
    Invariant.check(position <= length(), "only committed entries are summed up");
    return log.prefix(position);
  }

  @Override
  public void watch(Runnable watcher) {
    watchers.add(watcher);
  }

  void changed() {
    watchers.forEach(Runnable::run);
  }
}
