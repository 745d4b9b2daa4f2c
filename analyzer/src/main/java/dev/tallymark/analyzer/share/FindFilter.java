package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.share.Filter.Place;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Looks for a way to filter some received tables of a stage together. Each use of one needs an
 * anchor: an atom beside it or around it with which it shares a value that can be followed. An atom
 * of a filtered table may be an anchor once it has one itself, so none waits for another in a ring.
 */
public final class FindFilter {
  private record Anchor(Atom atom, int column, Place place) {}

  private record Keys(Set<Place> places, Set<Term> constants) {}

  private final Collection<String> filtered;
  private final List<Lineage> lineages;
  private final Origins origins;
  private final Map<Place, Keys> ways = new LinkedHashMap<>();

  private FindFilter(
      Stage stage,
      List<Lineage> lineages,
      Collection<String> filtered,
      ToLongFunction<String> weights) {
    this.filtered = filtered;
    this.lineages = lineages;
    origins = new Origins(stage, name -> filtered.contains(name) ? 0 : weights.applyAsLong(name));
  }

  /**
   * @param weights how many tuples each received table gets. They choose among filters that are all
   *     right.
   */
  public static Optional<Filter> of(
      Stage stage,
      List<Lineage> lineages,
      Collection<String> tables,
      ToLongFunction<String> weights) {
    if (stage.sends().stream().anyMatch(send -> tables.contains(send.relation()))) {
      return Optional.empty();
    }
    var search = new FindFilter(stage, lineages, tables, weights);
    return stage.strata().stream().flatMap(List::stream).allMatch(search::anchor)
        ? Optional.of(search.filter())
        : Optional.empty();
  }

  private Filter filter() {
    var found = new ArrayList<Filter.Way>();
    ways.forEach(
        (key, keys) ->
            found.add(
                new Filter.Way(
                    key,
                    List.copyOf(keys.places),
                    List.copyOf(keys.constants),
                    keys.places.stream().mapToLong(origins::weight).max().orElse(0))));
    return new Filter(found);
  }

  private boolean anchor(Step step) {
    // A row that is wanted has a parent that is wanted too.
    if (filtered.contains(step.head().relation()) && lineageOf(step.head()).isPresent()) {
      var links = new ArrayList<>(Origins.body(step));
      links.removeAll(Lineage.parents(step));
      return anchor(links, Lineage.parents(step));
    }
    // With no member there is no least, greatest or mean, so such a candidate derives nothing.
    if (step instanceof Step.Decide decide
        && filtered.contains(decide.candidate().relation())
        && decide.point() instanceof Literal.Aggregate point
        && point.fold() != Literal.Fold.COUNT
        && point.fold() != Literal.Fold.SUM) {
      Optional<Anchor> member =
          best(List.of(decide.candidate()), whole(point.body()), point.outer()::contains);
      member.ifPresent(this::add);
      return member.isPresent() && anchor(point.body(), seenIn(point, List.of(decide.candidate())));
    }
    return anchor(Origins.body(step), List.of());
  }

  private boolean anchor(List<Literal> body, List<Atom> around) {
    var anchors = new ArrayList<>(around);
    anchors.addAll(whole(body));
    var loose = new ArrayList<>(Origins.atoms(body));
    loose.removeIf(atom -> !filtered.contains(atom.relation()));
    while (!loose.isEmpty()) {
      Optional<Anchor> joined = best(loose, anchors, _ -> true);
      joined.ifPresent(this::add);
      Optional<Atom> next = joined.map(Anchor::atom).or(() -> byConstant(loose, body));
      if (next.isEmpty()) {
        return false;
      }
      loose.remove(next.get());
      anchors.add(next.get());
    }
    return body.stream()
        .allMatch(
            literal ->
                !(literal instanceof Literal.Point point)
                    || anchor(point.body(), seenIn(point, anchors)));
  }

  /** Of equally light anchors, the one for the leftmost column, which tends to name a thing. */
  private Optional<Anchor> best(List<Atom> loose, List<Atom> anchors, Predicate<Term> shared) {
    var found = new ArrayList<Anchor>();
    for (Atom atom : loose) {
      for (int i = 0; i < atom.arguments().size(); i++) {
        int column = i;
        Term value = atom.arguments().get(column);
        if (isKey(value) && mayFilter(atom, column) && shared.test(value)) {
          origins
              .lightest(value, anchors)
              .ifPresent(place -> found.add(new Anchor(atom, column, place)));
        }
      }
    }
    return found.stream()
        .min(
            Comparator.comparingLong((Anchor anchor) -> origins.weight(anchor.place))
                .thenComparingInt(Anchor::column));
  }

  private Optional<Atom> byConstant(List<Atom> loose, List<Literal> body) {
    for (Atom atom : loose) {
      for (int column = 0; column < atom.arguments().size(); column++) {
        Optional<Term> value = Origins.constant(atom.arguments().get(column), body);
        if (value.isPresent() && mayFilter(atom, column)) {
          keysOf(atom, column).constants.add(value.get());
          return Optional.of(atom);
        }
      }
    }
    return Optional.empty();
  }

  private boolean mayFilter(Atom atom, int column) {
    return lineageOf(atom).stream().allMatch(lineage -> lineage.key() == column);
  }

  private Optional<Lineage> lineageOf(Atom atom) {
    return lineages.stream().filter(one -> one.relation().equals(atom.relation())).findFirst();
  }

  private void add(Anchor anchor) {
    Keys keys = keysOf(anchor.atom, anchor.column);
    origins.trace(anchor.place, keys.places, keys.constants);
  }

  private Keys keysOf(Atom atom, int column) {
    return ways.computeIfAbsent(
        new Place(atom.relation(), column),
        _ -> new Keys(new LinkedHashSet<>(), new LinkedHashSet<>()));
  }

  private List<Atom> whole(List<Literal> body) {
    return Origins.atoms(body).stream().filter(a -> !filtered.contains(a.relation())).toList();
  }

  /** The atoms, with a blank for each variable that the point does not take from outside. */
  private static List<Atom> seenIn(Literal.Point point, List<Atom> atoms) {
    var blank = new Term.Symbol("");
    return atoms.stream()
        .map(
            atom ->
                new Atom(
                    atom.relation(),
                    atom.arguments().stream()
                        .map(
                            t ->
                                t instanceof Term.Variable v && point.outer().contains(v)
                                    ? t
                                    : blank)
                        .toList(),
                    atom.span()))
        .toList();
  }

  /** Every program is interested in the current hour, so a time would filter nothing. */
  static boolean isKey(Term value) {
    return value.type() != Type.TIME && value.type() != Type.FLOAT;
  }
}
