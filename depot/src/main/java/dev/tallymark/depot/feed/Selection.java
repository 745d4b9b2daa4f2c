package dev.tallymark.depot.feed;

import java.util.Collection;
import java.util.function.Consumer;

/** Some of a depot's extracts, which are evaluated together in one pass over an entry. */
final class Selection {
  private final GuardIndex<SharedExtract> index;

  Selection(int streams, Collection<SharedExtract> extracts) {
    index = new GuardIndex<>(streams);
    extracts.forEach(this::add);
  }

  void add(SharedExtract extract) {
    index.add(extract.guard(), extract);
  }

  void remove(SharedExtract extract) {
    index.remove(extract.guard(), extract);
  }

  /** Calls back with each extract whose guard the fact passes. */
  void find(int stream, byte[] fact, Consumer<SharedExtract> each) {
    index.find(stream, fact, each);
  }
}
