package dev.tallymark.tally.arrange;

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
import java.util.OptionalLong;

/**
 * The union of many filters. It is a trie, so that those which include a table's rows are found
 * without a look at the ones that have other constants.
 */
final class FilterSet {
  private static final class Node {
    final Map<Equality, Node> narrower = new HashMap<>(0);

    /** Each begins later than the one before, and reads its values and further ones. */
    List<Filter> filters = List.of();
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

  void add(Filter filter) {
    if (includes(filter)) {
      return;
    }
    Node node = root;
    for (Equality test : filter.equalities()) {
      node = node.narrower.computeIfAbsent(test, _ -> new Node());
    }
    if (node.filters.isEmpty()) {
      nodes.add(node);
    }
    var all = new ArrayList<>(node.filters);
    all.add(filter);
    node.filters = stepsOf(all, filter.equalities());
  }

  /** What these filters give a fact that meets the equalities, at each clock where that grows. */
  private static List<Filter> stepsOf(List<Filter> filters, List<Equality> equalities) {
    var steps = new ArrayList<Filter>(1);
    filters.sort(Comparator.comparingLong(Filter::since));
    for (Filter next : filters) {
      List<Integer> unread = next.unread();
      if (!steps.isEmpty()) {
        Filter last = steps.getLast();
        if (unread.containsAll(last.unread())) {
          continue;
        }
        unread = unread.stream().filter(last.unread()::contains).toList();
        if (last.since() == next.since()) {
          steps.removeLast();
        }
      }
      steps.add(new Filter(equalities, next.since(), unread));
    }
    return steps;
  }

  /** Whether it has all the rows and values that the filter has. */
  boolean includes(Filter filter) {
    return include(including(filter.equalities()), filter);
  }

  private static boolean include(List<Filter> broader, Filter filter) {
    OptionalLong since = since(broader, filter);
    return since.isPresent() && since.getAsLong() <= filter.since();
  }

  /** From this clock on, it has the filter's rows with all the values that the filter reads. */
  long sinceWithValuesOf(Filter filter) {
    return since(including(filter.equalities()), filter).orElse(Time.FOR_EVER);
  }

  private static OptionalLong since(List<Filter> broader, Filter filter) {
    for (Filter step : stepsOf(broader, filter.equalities())) {
      if (filter.unread().containsAll(step.unread())) {
        return OptionalLong.of(step.since());
      }
    }
    return OptionalLong.empty();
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
    return !root.filters.isEmpty();
  }

  /** How many different lists of equalities it has. */
  int size() {
    return nodes.size();
  }

  /** Without those that others include. */
  List<Filter> filters() {
    return nodes.stream()
        .flatMap(node -> node.filters.stream())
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
    found.addAll(node.filters);
    for (int i = from; i < equalities.size() && !node.narrower.isEmpty(); i++) {
      if (node.narrower.get(equalities.get(i)) instanceof Node next) {
        collect(next, equalities, i + 1, found);
      }
    }
  }
}
