package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tries to prove that a clock divides an output between two versions.
 *
 * <p>The clock loses a row that the old version derives only from later facts, and the next only
 * from earlier ones. So for each old way and each new way that could give one row, the facts of one
 * must give it in the other version too, or the row must tell on which side its facts lie. A shape
 * that this class does not know is not proved.
 */
final class SharedFacts {
  /** In order of how little is proved. */
  enum Verdict {
    /** The old version derives each row that both give from all the facts that the next does. */
    NO_WIDER,
    /** The clock loses nothing, but the next version may have earlier facts for such a row too. */
    WIDER,
    /** A row may rest on other facts. */
    MOVED
  }

  record Way(Selection selection, RowShape shape, Picking picking, boolean hasFacts) {}

  /**
   * @param fromOther proves its bodies from the other version's
   * @param fromOwn and from its own
   */
  record Version(FixedRules fixed, List<Way> ways, Implication fromOther, Implication fromOwn) {
    boolean computes(Way other) {
      return ways.stream().anyMatch(way -> way.shape.formulas().equals(other.shape.formulas()));
    }

    boolean shows(int column, Term constant) {
      return ways.stream().anyMatch(way -> way.selection.row().get(column).equals(constant));
    }
  }

  private final Version old;
  private final Version next;
  private final Predicate<String> isUnchanged;
  private final Map<List<Object>, Boolean> picked = new HashMap<>();
  private final Map<List<Object>, Set<String>> endingWindows = new HashMap<>();
  private final Map<RowShape, List<String>> markedFormulas = new HashMap<>();
  private final long clock;

  SharedFacts(Analysis old, Analysis next, TableChange tables, String output, long clock) {
    this.clock = clock;
    var unchanged = new HashMap<String, Boolean>();
    isUnchanged =
        name ->
            unchanged.computeIfAbsent(
                name,
                _ ->
                    old.program().relations().containsKey(name)
                        && next.program().relations().containsKey(name)
                        && tables.leavesAlone(name, old, next));
    var before = new FixedRules(old, tables.before());
    var after = new FixedRules(next, tables.after());
    var kept = new Inclusions(before, after, isUnchanged);
    var had = new Inclusions(after, before, isUnchanged);
    List<Optional<List<Selection>>> ways =
        List.of(Selection.allOf(output, old), Selection.allOf(output, next));
    boolean areListed = ways.stream().allMatch(Optional::isPresent);
    this.old =
        version(
            before,
            areListed ? ways.getFirst().orElseThrow() : Selection.ofEachRule(output, old),
            new Implication(had, kept));
    this.next =
        version(
            after,
            areListed ? ways.getLast().orElseThrow() : Selection.ofEachRule(output, next),
            new Implication(kept, had));
  }

  private static Version version(FixedRules fixed, List<Selection> all, Implication fromOther) {
    var ways = new ArrayList<Way>();
    for (Selection way : all) {
      if (!way.events().isEmpty()) {
        var shape = new RowShape(way, fixed.analysis());
        boolean hasFacts =
            way.events().stream().anyMatch(one -> !(kindOf(one, fixed) instanceof Relation.Tick));
        ways.add(new Way(way, shape, Picking.of(way, shape), hasFacts));
      }
    }
    var same = new Inclusions(fixed, fixed, _ -> true);
    return new Version(fixed, ways, fromOther, new Implication(same, same));
  }

  Version old() {
    return old;
  }

  Version next() {
    return next;
  }

  boolean isChanged(String relation) {
    return !isUnchanged.test(relation);
  }

  /** Whether some fact may be a candidate for the old version alone. */
  boolean mayLoseFacts() {
    return hasOwnCandidates(old, next, way -> beforeItsWaits(way, next));
  }

  boolean mayGainFacts() {
    return hasOwnCandidates(next, old, way -> beforeItsWaits(way, old));
  }

  /** Whether one version picks all the other's facts, whatever the aggregates that they show. */
  boolean swapNoCandidates() {
    return !hasOwnCandidates(old, next, way -> beforeItsTotals(way, next))
        || !hasOwnCandidates(next, old, way -> beforeItsTotals(way, old));
  }

  boolean takeValuesFromChangedTables() {
    return next.ways.stream()
        .anyMatch(way -> way.shape.valuesFrom(this::isChanged).findAny().isPresent());
  }

  boolean computeFromChangedTables() {
    return next.ways.stream()
        .anyMatch(way -> !way.shape.computedColumns(this::isChanged).isEmpty());
  }

  /** A count for one parcel is none, but looks like one for a route. */
  boolean areAReport() {
    return next.ways.stream().allMatch(way -> way.shape.nameColumns().isEmpty())
        || next.ways.stream().anyMatch(way -> way.shape.reportsByAField());
  }

  /**
   * @param wasWidened whether the old version has passed over some facts of the rows that it owes
   * @param joinsLaterFacts whether it gives its derivations that have facts on both sides
   */
  Verdict verdict(boolean wasWidened, boolean joinsLaterFacts) {
    boolean isWider = false;
    for (Way from : old.ways) {
      for (Way to : next.ways) {
        if (!mayShareARow(from, to) || (joinsLaterFacts && tellTheirSide(from, to))) {
          continue;
        }
        boolean narrows = derives(old, from, to);
        if (!narrows || wasWidened) {
          boolean keepsEveryFact =
              joinsLaterFacts
                  || (narrows && from.selection.events().size() == to.selection.events().size());
          if (!(keepsEveryFact && derives(next, to, from))) {
            return Verdict.MOVED;
          }
          isWider |= !narrows;
        }
      }
    }
    return isWider ? Verdict.WIDER : Verdict.NO_WIDER;
  }

  /** Whether the next version picks each fact that the old one does, and shows it alike. */
  boolean keepsEveryRow() {
    return !mayAnswerAFactTwice()
        && old.ways.stream()
            .allMatch(
                from ->
                    next.ways.stream()
                        .anyMatch(
                            to ->
                                differingColumns(from, to).findAny().isEmpty()
                                    && picks(next, to, from, false)));
  }

  boolean showAnAggregate() {
    return shapes().anyMatch(shape -> !shape.foldColumns().isEmpty());
  }

  boolean showTheirDepot() {
    return shapes()
        .flatMap(shape -> shape.ownerColumns().stream())
        .anyMatch(column -> shapes().allMatch(shape -> shape.ownerColumns().contains(column)));
  }

  boolean mayBeDecidedAtOneDepot() {
    return shapes().anyMatch(RowShape::readsOneDepot);
  }

  private Stream<RowShape> shapes() {
    return Stream.concat(old.ways.stream(), next.ways.stream()).map(Way::shape);
  }

  /** Whether a fact that both versions decide may get a different row from each. */
  boolean mayAnswerAFactTwice() {
    return anyPair(
        (from, to) ->
            mayShareAFact(from, to)
                && !nameOtherThings(from, to)
                && (foldOtherwise(from, to, RowShape::foldColumns)
                    || !(next.computes(from) || old.computes(to))));
  }

  /** Whether a group with facts on both sides of the clock may get a different total from each. */
  boolean mayAnswerAGroupTwice() {
    return anyPair(
        (from, to) ->
            from.hasFacts
                && to.hasFacts
                && !tellTheirSide(from, to)
                && groupAcrossTheClock(from, to)
                && (foldOtherwise(from, to, RowShape::groupColumns)
                    || (differingColumns(from, to).findAny().isEmpty()
                        && foldsWithOtherValues(from, to))));
  }

  /** Whether a table changes, for some fact, a value that a total takes from its rule. */
  private boolean foldsWithOtherValues(Way from, Way to) {
    Map<List<Object>, Set<Term>> has = hiddenTermsOfGroups(to, next);
    return hiddenTermsOfGroups(from, old).entrySet().stream()
        .anyMatch(had -> !has.getOrDefault(had.getKey(), had.getValue()).equals(had.getValue()));
  }

  /** By the place of each among them, and what it is looked up by. */
  private Map<List<Object>, Set<Term>> hiddenTermsOfGroups(Way way, Version version) {
    var values = new HashMap<List<Object>, Set<Term>>();
    List<Variable> hidden = List.copyOf(way.shape.hiddenTermsOfGroups());
    for (Variable value : hidden) {
      for (Lookup lookup : Lookup.allOf(way.selection, version.fixed.analysis())) {
        if (lookup.reads(this::isChanged) && Variables.of(lookup.body()).contains(value)) {
          List<Term> row = Stream.<Term>concat(Stream.of(value), lookup.keys().stream()).toList();
          for (List<Term> one : version.fixed.rows(row, lookup.body()).orElse(Set.of())) {
            values
                .computeIfAbsent(
                    List.of(hidden.indexOf(value), one.subList(1, one.size())),
                    _ -> new HashSet<>())
                .add(one.getFirst());
          }
        }
      }
    }
    return values;
  }

  private boolean groupAcrossTheClock(Way from, Way to) {
    return !from.shape.groupingWindows(clock, old.fixed).containsValue(true)
        && groupAlike(from, to);
  }

  /** Windows of another length are other groups. */
  boolean groupAlike(Way from, Way to) {
    return from.shape
        .groupingWindows(clock, old.fixed)
        .equals(to.shape.groupingWindows(clock, next.fixed));
  }

  private boolean anyPair(BiPredicate<Way, Way> test) {
    return old.ways.stream()
        .anyMatch(from -> next.ways.stream().anyMatch(to -> test.test(from, to)));
  }

  /** Whether two rows for one thing can differ in these aggregates, as neither version's own do. */
  private boolean foldOtherwise(Way from, Way to, Function<RowShape, Set<Integer>> folds) {
    if (Collections.disjoint(folds.apply(from.shape), folds.apply(to.shape))
        || !mayShareARow(from, to)
        || nameOtherThings(from, to)
        || differingColumns(from, to)
            .anyMatch(
                i ->
                    !from.shape.foldColumns().contains(i)
                        && (from.shape.timedColumns().contains(i)
                            || to.shape.timedColumns().contains(i)))) {
      return false;
    }
    return next.ways.stream().map(this::formulasAfter).noneMatch(formulasBefore(from)::equals)
        && old.ways.stream().map(this::formulasBefore).noneMatch(formulasAfter(to)::equals);
  }

  /** Those of an old way, in which an aggregate of a changed relation is like no later one. */
  List<String> formulasBefore(Way way) {
    return markedFormulas.computeIfAbsent(
        way.shape, shape -> shape.formulas(name -> isChanged(name) ? "old " + name : name));
  }

  List<String> formulasAfter(Way way) {
    return markedFormulas.computeIfAbsent(way.shape, shape -> shape.formulas(name -> name));
  }

  static IntStream differingColumns(Way from, Way to) {
    return IntStream.range(0, from.shape.formulas().size())
        .filter(i -> !from.shape.formulas().get(i).equals(to.shape.formulas().get(i)));
  }

  /** Ticks alone are divided as deadlines are. A label that both versions use tells rows apart. */
  boolean mayShareARow(Way from, Way to) {
    return (from.hasFacts || to.hasFacts)
        && differingColumns(from, to)
            .noneMatch(
                i -> {
                  Term had = from.selection.row().get(i);
                  Term has = to.selection.row().get(i);
                  return areOtherConstants(had, has) && next.shows(i, had) && old.shows(i, has);
                });
  }

  boolean tellTheirSide(Way from, Way to) {
    return tellTheirSide(from, to, Set.of());
  }

  boolean tellTheirSide(Way from, Way to, Set<Integer> leftOut) {
    Set<Integer> clocks = from.shape.clockColumns();
    clocks.retainAll(to.shape.clockColumns());
    clocks.removeAll(leftOut);
    return !clocks.isEmpty()
        || IntStream.range(0, from.selection.row().size())
            .filter(i -> !leftOut.contains(i))
            .anyMatch(i -> !Collections.disjoint(endingWindows(from, i), endingWindows(to, i)));
  }

  private Set<String> endingWindows(Way way, int column) {
    return endingWindows.computeIfAbsent(
        List.of(way.shape, column), _ -> way.shape.windowsEndingAt(column, clock, old.fixed));
  }

  /** Whether a version that has a row by one way also derives it from the other version's facts. */
  private boolean derives(Version version, Way own, Way other) {
    List<Variable> columns = Picking.columns(own.selection);
    List<Literal> ofOwn = own.picking.ofTheRow().stream().flatMap(List::stream).toList();
    List<Literal> ofOther = other.picking.ofTheRow().stream().flatMap(List::stream).toList();
    return picks(version, own, other, true)
        || version.ways.stream()
            .filter(way -> mayShareARow(way, own) && picks(version, way, other, false))
            .anyMatch(
                way ->
                    way.picking.ofTheRow().stream()
                        .allMatch(
                            test ->
                                version.fromOther.holds(ofOther, test, columns)
                                    || version.fromOwn.holds(ofOwn, test, columns)));
  }

  /** Whether a way picks all the facts that one of the other version does, for the same row. */
  boolean picks(Version version, Way way, Way other, boolean hasTheRow) {
    return picked.computeIfAbsent(
        List.of(way.shape, other.shape, hasTheRow),
        _ -> {
          var own = new ArrayList<Term>();
          var others = new ArrayList<Term>();
          var settled = new HashSet<Variable>();
          var wanted = new ArrayList<>(way.picking.picks());
          for (int i = 0; i < way.shape.formulas().size(); i++) {
            if (way.shape.formulas().get(i).equals(other.shape.formulas().get(i))) {
              own.add(way.selection.row().get(i));
              others.add(other.selection.row().get(i));
              Variables.of(own.getLast()).stream()
                  .filter(
                      shown ->
                          hasTheRow && (shown.type() == Type.SYMBOL || shown.equals(own.getLast())))
                  .forEach(settled::add);
            }
          }
          if (!hasTheRow) {
            // What the row takes from a table must then be the same too.
            Variables.ofTerms(own).stream()
                .filter(Variables.of(wanted)::contains)
                .forEach(shown -> wanted.add(Literals.equal(shown, shown)));
          }
          return !nameOtherThings(way, other)
              && version.fromOther.holds(
                  other.selection.body(),
                  wanted,
                  Map.of(),
                  settled,
                  images -> Implication.matches(own, others, new HashMap<>(images)));
        });
  }

  /** As when one shows an item, and the other its container. */
  static boolean nameOtherThings(Way from, Way to) {
    Set<Integer> names = new HashSet<>(from.shape.nameColumns());
    names.retainAll(to.shape.nameColumns());
    return !names.isEmpty() && differingColumns(from, to).boxed().toList().containsAll(names);
  }

  boolean mayShareAFact(Way from, Way to) {
    return from.selection.events().stream()
        .anyMatch(
            had ->
                to.selection.events().stream()
                    .anyMatch(
                        has ->
                            kindOf(had, old.fixed) instanceof Relation.Derived
                                || kindOf(has, next.fixed) instanceof Relation.Derived
                                || mayBeOneFact(had, has)));
  }

  private static boolean mayBeOneFact(Literal.Atom had, Literal.Atom has) {
    return LateUnions.writtenName(had.relation()).equals(LateUnions.writtenName(has.relation()))
        && IntStream.range(0, Math.min(had.arguments().size(), has.arguments().size()))
            .noneMatch(i -> areOtherConstants(had.arguments().get(i), has.arguments().get(i)));
  }

  static boolean areOtherConstants(Term one, Term other) {
    return (one instanceof Term.Symbol && other instanceof Term.Symbol && !one.equals(other))
        || (one instanceof Term.Numeric a
            && other instanceof Term.Numeric b
            && a.bits() != b.bits());
  }

  private static Relation.Kind kindOf(Literal.Atom atom, FixedRules version) {
    return version.analysis().program().relation(LateUnions.writtenName(atom.relation())).kind();
  }

  private static boolean hasOwnCandidates(
      Version version, Version other, Function<Way, List<Literal>> asks) {
    return version.ways.stream()
        .filter(Way::hasFacts)
        .anyMatch(
            way ->
                other.ways.stream()
                    .noneMatch(
                        one ->
                            other.fromOther.holds(
                                way.selection.body(), asks.apply(one), List.of())));
  }

  private static List<Literal> beforeItsWaits(Way way, Version version) {
    return subgoals(way, version.fixed.analysis().needs()::timeless);
  }

  /** A wait that depends on the row alone picks no fact. */
  private static List<Literal> beforeItsTotals(Way way, Version version) {
    return subgoals(
        way,
        test ->
            version.fixed.analysis().needs().timeless(test)
                || (way.picking.picks().contains(test) && !way.shape.isAboutAShownFold(test)));
  }

  private static List<Literal> subgoals(Way way, Predicate<Literal> tests) {
    var body = new ArrayList<Literal>(way.selection.events());
    way.selection.tests().stream().filter(tests).forEach(body::add);
    Set<Variable> bound = Variables.bound(body, Set.of());
    body.removeIf(
        test -> !(test instanceof Literal.Atom) && !bound.containsAll(Variables.of(test)));
    return body;
  }
}
