package dev.tallymark.depot.lookup;

import dev.tallymark.analyzer.lookup.FactSelector;
import dev.tallymark.analyzer.lookup.FactSelector.Link;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.lookup.LinkedValue;
import dev.tallymark.node.lookup.LookupRequest;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/** Finds the facts of one request in one view of the log. */
final class LookupJob {
  final LookupRequest request;

  private final Schema schema;
  private final SymbolIndex index;
  private final LogView log;
  private final LookupLimits limits;
  private final Set<LinkedValue> linked;

  /** One for each selector. */
  private final List<FactSearch> searches = new ArrayList<>();

  private long work;

  /** {@code linked} are the request's, with values in place of tokens. */
  LookupJob(
      LookupRequest request,
      List<LinkedValue> linked,
      Schema schema,
      SymbolIndex index,
      LogView log,
      LookupLimits limits) {
    this.request = request;
    this.linked = new LinkedHashSet<>(linked);
    this.schema = schema;
    this.index = index;
    this.log = log;
    this.limits = limits;
  }

  /** Asks the index, and says whether the facts are few enough. It comes before all else. */
  boolean search() {
    searches.clear();
    for (FactSelector selector : request.selectors()) {
      FactSearch.of(selector, linked, index, log).ifPresent(searches::add);
    }
    return searches.size() == request.selectors().size() && entries() <= limits.entries();
  }

  /** About how many entries it has to read. */
  int entries() {
    int entries = 0;
    for (FactSearch search : searches) {
      entries += search.positions().size();
    }
    return entries;
  }

  /** The facts that it has looked at. */
  long work() {
    return work;
  }

  /**
   * Follows the links as far as this log leads, and returns the values that the request lacked.
   * Empty if that is too much for a lookup.
   */
  Optional<List<LinkedValue>> followLinks() {
    int given = linked.size();
    List<Link> links =
        request.selectors().stream()
            .flatMap(selector -> selector.conditions().stream())
            .flatMap(condition -> condition.links().stream())
            .distinct()
            .toList();
    while (true) {
      int before = linked.size();
      if (!links.stream().allMatch(this::follow)) {
        return Optional.empty();
      }
      if (linked.size() == before) {
        return Optional.of(linked.stream().skip(given).toList());
      }
      if (!search()) {
        return Optional.empty();
      }
    }
  }

  /** Shows each fact, in the order of the log. False if that was too much for a lookup. */
  boolean readFacts(BiConsumer<Integer, byte[]> reader) {
    return read(searches.toArray(FactSearch[]::new), reader);
  }

  private boolean follow(Link link) {
    BiConsumer<Integer, byte[]> reader =
        (_, fact) -> {
          var symbol = (String) Values.decode(fact).get(link.column());
          if (linked.size() < limits.entries() && symbol.length() <= LookupLimits.LINKED_CHARS) {
            linked.add(new LinkedValue(link, symbol));
          } else {
            work += limits.workALookup();
          }
        };
    return read(new FactSearch[] {searches.get(link.selector())}, reader);
  }

  private boolean read(FactSearch[] some, BiConsumer<Integer, byte[]> reader) {
    var positions = new LongAVLTreeSet();
    Arrays.stream(some).forEach(search -> positions.addAll(search.positions()));
    LogView.FactReader picker =
        (stream, buffer, from, to) -> {
          for (FactSearch search : some) {
            if (search.passes(stream, buffer, from, to) && isInTime(stream, buffer, from)) {
              reader.accept(stream, Arrays.copyOfRange(buffer, from, to));
              return;
            }
          }
        };
    for (var each = positions.iterator(); each.hasNext() && work < limits.workALookup(); ) {
      int facts = log.read(each.nextLong(), picker);
      work += facts;
    }
    return work < limits.workALookup();
  }

  private boolean isInTime(int stream, byte[] buffer, int from) {
    long clock =
        Values.number(buffer, from, schema.streams().get(stream).indexOf(Column.Role.CLOCK));
    return clock >= request.since() && clock <= request.through();
  }
}
