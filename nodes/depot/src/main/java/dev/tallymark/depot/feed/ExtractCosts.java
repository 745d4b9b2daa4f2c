package dev.tallymark.depot.feed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the packs' extracts have cost since a pack last caught up with the log. */
final class ExtractCosts {
  private final List<SharedExtract> charged = new ArrayList<>();
  private long work;
  private long facts;

  void countFact() {
    facts++;
  }

  /** {@code steps} is above zero. */
  void charge(SharedExtract extract, long steps) {
    if (extract.chargedWork == 0) {
      charged.add(extract);
    }
    extract.chargedWork += steps;
    work += steps;
  }

  long work() {
    return work;
  }

  long facts() {
    return facts;
  }

  /** The readers of an extract that are not set aside bear equal parts of its cost. */
  Map<Program, Long> byProgram() {
    var costs = new LinkedHashMap<Program, Long>();
    for (SharedExtract extract : charged) {
      List<Program> readers = extract.readers().stream().filter(one -> !one.isSetAside).toList();
      readers.forEach(one -> costs.merge(one, extract.chargedWork / readers.size(), Long::sum));
    }
    return costs;
  }

  void clear() {
    charged.forEach(extract -> extract.chargedWork = 0);
    charged.clear();
    work = 0;
    facts = 0;
  }
}
