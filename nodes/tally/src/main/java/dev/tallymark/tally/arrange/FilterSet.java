package dev.tallymark.tally.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.link.RowSelection.Equality;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The union of many filters. It is a trie, so that those which include a table's rows are found
 * without a look at the ones that have other constants.
 */
final class FilterSet {
  private static final class Node {
    final Map<Equality, Node> narrower = new HashMap<>(0);
    @Nullable Filter filter;
  }

  private final Node root = new Node();

  /** Those that have a filter, in the order in which they got it. */
  private final List<Node> nodes = new ArrayList<>();

  static FilterSet of(Collection<Filter> filters) {
    var set = new FilterSet();
    filters.stream()
        .sorted(Comparator.comparingInt(filter -> filter.equalities().size()))
        .forEach(set::add);
    return set;
  }

  /** Filters with the same equalities become one. */
  void add(Filter filter) {
    if (includes(filter)) {
      return;
    }
    Node node = root;
    for (Equality test : filter.equalities()) {
      node = node.narrower.computeIfAbsent(test, _ -> new Node());
    }
    if (node.filter instanceof Filter known) {
      node.filter =
          new Filter(
              filter.equalities(),
              Math.min(filter.since(), known.since()),
              filter.unread().stream().filter(known.unread()::contains).toList());
    } else {
      nodes.add(node);
      node.filter = filter;
    }
  }

  /** Whether it has all the rows and values that the filter has. */
  boolean includes(Filter filter) {
    return include(including(filter.equalities()), filter);
  }

  private static boolean include(List<Filter> broader, Filter filter) {
    if (broader.stream().noneMatch(other -> other.since() <= filter.since())) {
      return false;
    }
    var blank = new ArrayList<>(broader.getFirst().unread());
    broader.forEach(other -> blank.retainAll(other.unread()));
    return filter.unread().containsAll(blank);
  }

  /** From this clock on, it passes every fact that meets the equalities. */
  long since(List<Equality> equalities) {
    long since = Time.FOR_EVER;
    for (Filter filter : including(equalities)) {
      since = Math.min(since, filter.since());
    }
    return since;
  }

  /** How few of these equalities some filter tests that tests no others. Empty if none does. */
  OptionalInt fewestTests(List<Equality> equalities) {
    return isWhole()
        ? OptionalInt.of(0)
        : including(equalities).stream().mapToInt(filter -> filter.equalities().size()).min();
  }

  /** Whether it passes every fact from some time on. */
  boolean isWhole() {
    return root.filter != null;
  }

  int size() {
    return nodes.size();
  }

  /** Without those that others include. */
  List<Filter> filters() {
    return nodes.stream()
        .map(node -> requireNonNull(node.filter))
        .filter(
            one -> {
              List<Filter> others = including(one.equalities());
              others.remove(one);
              return !include(others, one);
            })
        .toList();
  }

  private List<Filter> including(List<Equality> equalities) {
    var found = new ArrayList<Filter>(1);
    collect(root, equalities, 0, found);
    return found;
  }

  private static void collect(Node node, List<Equality> equalities, int from, List<Filter> found) {
    if (node.filter != null) {
      found.add(node.filter);
    }
    for (int i = from; i < equalities.size() && !node.narrower.isEmpty(); i++) {
      if (node.narrower.get(equalities.get(i)) instanceof Node next) {
        collect(next, equalities, i + 1, found);
      }
    }
  }
}
