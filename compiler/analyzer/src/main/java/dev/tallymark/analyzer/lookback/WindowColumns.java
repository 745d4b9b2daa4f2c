package dev.tallymark.analyzer.lookback;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the columns of an output that show a window: a tick, or a fact's clock that is rounded. */
final class WindowColumns {
  private static final String CLOCK = "<clock>";
  private static final String FIELD = "<field>";
  private static final String ROUNDED = "<rounded>";
  private static final String UNKNOWN = "<unknown>";
  private static final Pattern ALTERNATIVES = Pattern.compile("[|]");
  private static final int MAX_FORMULA = 2_000;

  private final Analysis analysis;
  private final String output;
  private final Predicate<String> isAlike;
  private final Map<String, String> ofColumns = new HashMap<>();
  private final Map<List<Object>, String> ofVariables = new HashMap<>();

  /** A value from a table is unknown, unless the table {@code isAlike} in both versions. */
  WindowColumns(Analysis analysis, String output, Predicate<String> isAlike) {
    this.analysis = analysis;
    this.output = output;
    this.isAlike = isAlike;
  }

  /** The column's value, or the time that it is the text of. */
  static Term timeOf(Rule rule, int column) {
    Term shown = rule.head().arguments().get(column);
    var equal = new ArrayList<>(List.of(shown));
    for (int i = 0; i < equal.size(); i++) {
      definitions(equal.get(i), rule)
          .filter(one -> !equal.contains(one))
          .forEachOrdered(equal::add);
    }
    return equal.stream()
        .flatMap(
            one ->
                one instanceof Term.Call call && call.functor() == Functor.FORMAT_TIME
                    ? Stream.of(call.arguments().getFirst())
                    : Stream.empty())
        .findFirst()
        .orElse(shown);
  }

  /**
   * Each with its formula, which is the same in versions that compute it alike. There are none if a
   * row shows the very clock of a fact, since it then stands for that fact.
   */
  SortedMap<Integer, Set<String>> formulas() {
    return formulas((rule, formula) -> formula.contains(ROUNDED) && !showsAClock(rule));
  }

  /** Those that show a rounded clock in some rules, and may move with a clock in the others. */
  SortedMap<Integer, Set<String>> formulasBesideAlerts() {
    SortedMap<Integer, Set<String>> found =
        formulas(
            (rule, formula) ->
                formula.contains(CLOCK) && !(formula.contains(ROUNDED) && showsAClock(rule)));
    found
        .values()
        .removeIf(each -> each.stream().noneMatch(one -> one.contains(ROUNDED) && isAwaited(one)));
    return found;
  }

  private boolean showsAClock(Rule rule) {
    return IntStream.range(0, rule.head().arguments().size())
        .anyMatch(column -> formula(timeOf(rule, column), rule).equals(CLOCK));
  }

  private SortedMap<Integer, Set<String>> formulas(BiPredicate<Rule, String> divides) {
    var found = new TreeMap<Integer, Set<String>>();
    List<Rule> rules = analysis.needs().dependencies().rules(output);
    for (int i = 0; i < analysis.program().relation(output).columns().size(); i++) {
      int column = i;
      List<String> each = rules.stream().map(rule -> formula(timeOf(rule, column), rule)).toList();
      if (!each.isEmpty()
          && each.stream().noneMatch(one -> one.contains(UNKNOWN))
          && IntStream.range(0, each.size()).allMatch(n -> divides.test(rules.get(n), each.get(n)))
          && rules.stream().allMatch(rule -> Linear.isInteger(timeOf(rule, column).type()))) {
        found.put(
            column,
            each.stream()
                .flatMap(ALTERNATIVES::splitAsStream)
                .collect(Collectors.toCollection(TreeSet::new)));
      }
    }
    return found;
  }

  /**
   * Whether a column moves with the very clock of a fact, so that some row stands for that fact.
   */
  boolean mayShowOneFact() {
    return analysis.needs().dependencies().rules(output).stream()
        .flatMap(
            rule ->
                IntStream.range(0, rule.head().arguments().size())
                    .mapToObj(column -> formula(timeOf(rule, column), rule)))
        .anyMatch(one -> one.contains(CLOCK) && !one.contains(ROUNDED));
  }

  /** Whether some column is computed from a fact's clock or a tick, in every rule. */
  boolean followAClock() {
    List<Rule> rules = analysis.needs().dependencies().rules(output);
    return IntStream.range(0, analysis.program().relation(output).columns().size())
        .anyMatch(
            column ->
                rules.stream()
                    .map(rule -> formula(timeOf(rule, column), rule))
                    .allMatch(one -> one.contains(CLOCK) || one.contains(ROUNDED)));
  }

  boolean waits() {
    return isAwaited("");
  }

  /** Whether the end of some wait is computed from the window. */
  boolean isAwaited(String window) {
    Dependencies order = analysis.needs().dependencies();
    return order.beneath(List.of(output), order::timeless).stream()
        .flatMap(relation -> order.rules(relation).stream())
        .anyMatch(
            rule ->
                Candidates.waitsOf(rule, analysis).stream()
                    .anyMatch(end -> formula(end, rule).contains(window)));
  }

  /** Whether the output rests on an aggregate of facts, as a report does. */
  boolean foldsFacts() {
    return !folds().isEmpty();
  }

  List<Literal> folds() {
    Dependencies order = analysis.needs().dependencies();
    return order.beneath(List.of(output), order::timeless).stream()
        .flatMap(relation -> order.rules(relation).stream())
        .flatMap(rule -> rule.body().stream())
        .filter(one -> one instanceof Literal.Aggregate && !order.timeless(one))
        .toList();
  }

  private String formula(Term term, Rule rule) {
    return switch (term) {
      case Term.Variable variable ->
          once(ofVariables, List.of(rule, variable), () -> source(variable, rule));
      case Term.Call call -> ofCall(call, rule);
      case Term.Symbol symbol -> HexFormat.of().formatHex(symbol.value().getBytes(UTF_8));
      case Term.Numeric number -> "#" + number.bits();
    };
  }

  private String ofCall(Term.Call call, Rule rule) {
    List<String> each = call.arguments().stream().map(one -> formula(one, rule)).toList();
    String text = call.functor() + "(" + String.join(",", each) + ")";
    boolean rounds =
        switch (call.functor()) {
          case BUCKET, START_OF, END_OF -> text.contains(CLOCK);
          case DIVIDE, MODULO ->
              each.getFirst().contains(CLOCK) && !each.getFirst().contains(FIELD);
          default -> false;
        };
    if (rounds) {
      return ROUNDED + text;
    }
    // Only its remainder makes a window of a clock that is not rounded.
    boolean followsClock =
        each.stream().anyMatch(one -> one.contains(CLOCK) && !one.contains(ROUNDED))
            && !text.contains(ROUNDED + Functor.MODULO);
    return followsClock ? text.replace(ROUNDED, "") : text;
  }

  private String operands(Stream<Term> terms, Rule rule) {
    return terms.map(one -> formula(one, rule)).collect(Collectors.joining(",", "(", ")"));
  }

  private String source(Term.Variable variable, Rule rule) {
    var sources = new ArrayList<String>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom && atom.arguments().contains(variable)) {
        sources.add(ofColumn(atom, atom.arguments().indexOf(variable)));
      } else if (literal instanceof Literal.Range(var value, var from, var to, var step, _)
          && value.equals(variable)) {
        sources.add("range" + operands(Stream.concat(Stream.of(from, to), step.stream()), rule));
      } else if (literal instanceof Literal.Aggregate fold
          && fold.result().equals(variable)
          && analysis.needs().timeless(fold)) {
        boolean alike =
            Literals.atoms(List.of(literal)).stream().allMatch(one -> isAlike.test(one.relation()));
        sources.add(alike ? fold.fold().toString() : UNKNOWN);
      }
    }
    definitions(variable, rule).forEachOrdered(one -> sources.add(formula(one, rule)));
    sources.removeIf(one -> one.contains(UNKNOWN));
    return Stream.concat(
            sources.stream().filter(one -> one.contains(CLOCK) || one.contains(ROUNDED)),
            sources.stream())
        .findFirst()
        .orElse(UNKNOWN);
  }

  private static Stream<Term> definitions(Term term, Rule rule) {
    return rule.body().stream()
        .flatMap(
            one ->
                one instanceof Literal.Comparison(var operator, var left, var right, _)
                        && operator == Literal.Operator.EQUAL
                        && (left.equals(term) || right.equals(term))
                    ? Stream.of(left.equals(term) ? right : left)
                    : Stream.empty());
  }

  private String ofColumn(Literal.Atom atom, int column) {
    Relation relation = analysis.program().relation(atom.relation());
    if (analysis.needs().timeless(atom) && !isAlike.test(relation.name())) {
      return UNKNOWN;
    }
    String name = relation.name() + "." + column;
    return switch (relation.kind()) {
      case Relation.Tick tick -> ROUNDED + tick.period();
      case Relation.Stream _ ->
          StretchGuards.clockOf(atom, analysis.program())
                  .equals(Optional.of(atom.arguments().get(column)))
              ? CLOCK
              : FIELD + relation.columns().get(column).name();
      case Relation.Derived _ ->
          once(
              ofColumns,
              name,
              () ->
                  anyOf(
                      analysis.needs().dependencies().rules(relation.name()).stream()
                          .map(rule -> formula(rule.head().arguments().get(column), rule))));
      default -> name;
    };
  }

  private static String anyOf(Stream<String> formulas) {
    return formulas.distinct().sorted().collect(Collectors.joining("|"));
  }

  /** What is defined by itself is unknown, and so is what takes too long to write. */
  private static <K> String once(Map<K, String> known, K key, Supplier<String> formula) {
    if (known.putIfAbsent(key, UNKNOWN) instanceof String found) {
      return found;
    }
    String made = formula.get();
    String kept = made.length() > MAX_FORMULA ? UNKNOWN : made;
    known.put(key, kept);
    return kept;
  }
}
