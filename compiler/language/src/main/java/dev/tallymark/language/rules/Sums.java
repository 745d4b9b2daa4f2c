package dev.tallymark.language.rules;

import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.text.Findings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes each {@code sum} and {@code mean} count every fact that {@link SumRows} finds it to be
 * over, so that two sales at one price add up. It reports those for which that is unclear.
 */
public final class Sums {
  private static final String CODE = "uncounted-wildcard";

  /** No repeat changes their results. */
  private static final Set<Literal.Fold> PICKS =
      Set.of(Literal.Fold.MIN, Literal.Fold.MAX, Literal.Fold.TOP, Literal.Fold.BOTTOM);

  /** How the sums of a text that an earlier build planned compare with today's. */
  public enum Stored {
    THE_SAME,
    /** Some sum counts more facts today. */
    SHORT,
    /** Some sum is refused today, and its author was never warned. */
    UNCLEAR
  }

  private final Program program;

  /** The relations that follow from a stream or a tick. All others are tables. */
  private final Set<String> changing = new HashSet<>();

  private Sums(Program program) {
    this.program = program;
    var readers = new HashMap<String, List<String>>();
    for (Rule rule : program.rules()) {
      rule.body().stream()
          .flatMap(SumRows::atomsIn)
          .map(atom -> readers.computeIfAbsent(atom.relation(), _ -> new ArrayList<>()))
          .forEach(heads -> heads.add(rule.head().relation()));
    }
    var open = new ArrayDeque<String>();
    program.relations().values().stream()
        .filter(one -> one.kind() instanceof Relation.Stream || one.kind() instanceof Relation.Tick)
        .forEach(one -> open.add(one.name()));
    while (open.poll() instanceof String name) {
      if (changing.add(name)) {
        open.addAll(readers.getOrDefault(name, List.of()));
      }
    }
  }

  /** The program with its sums over every fact. It warns of those that a fleet would refuse. */
  public static Program overEveryFact(Program program, Findings findings) {
    var sums = new Sums(program);
    sums.doubts(Diagnostic::warning).forEach(findings::add);
    program.rules().stream()
        .flatMap(rule -> sums(rule.body()))
        .flatMap(sum -> RepeatedFacts.warningOf(sum, sums.rowsOf(sum), sums::kindOf).stream())
        .forEach(findings::add);
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> new Rule(rule.head(), sums.widened(rule.body()), rule.span()))
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  /** One error for each unclear sum, however many rules its clause has become. */
  public static List<Diagnostic> refusals(Program program) {
    return new Sums(program).doubts(Diagnostic::error);
  }

  /**
   * @param written as it is before {@link #overEveryFact}
   * @param isOfFormats10 if not, its sums counted only the columns that they name
   */
  public static Stored stored(Program written, boolean isOfFormats10) {
    var sums = new Sums(written);
    List<SumRows> changed =
        usedRules(written).stream()
            .flatMap(rule -> sums(rule.body()))
            .map(sums::rowsOf)
            .filter(
                rows -> isOfFormats10 ? rows.onceCountedOnlyKeys() : !rows.alsoCounted().isEmpty())
            .toList();
    if (isOfFormats10 && changed.stream().anyMatch(rows -> rows.doubtful().isPresent())) {
      return Stored.UNCLEAR;
    }
    return changed.isEmpty() ? Stored.THE_SAME : Stored.SHORT;
  }

  /**
   * By how many columns the outputs' aggregates tell the rows of streams and tables apart. It grows
   * with the schema just where an added column can change a total.
   */
  public static long countedColumns(Program written) {
    var sums = new Sums(written);
    return usedRules(written).stream()
        .mapToLong(rule -> sums.countedColumns(sums.widened(rule.body())))
        .sum();
  }

  private long countedColumns(List<Literal> body) {
    long columns = 0;
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point) {
        columns += countedColumns(point.body());
      }
      if (literal instanceof Aggregate total && !PICKS.contains(total.fold())) {
        columns +=
            total.body().stream()
                .flatMap(one -> one instanceof Atom atom ? Stream.of(atom) : Stream.empty())
                .filter(atom -> !relationOf(atom).isReference())
                .flatMap(atom -> atom.arguments().stream())
                .filter(term -> term instanceof Variable one && total.over().contains(one))
                .count();
      }
    }
    return columns;
  }

  private static List<Rule> usedRules(Program program) {
    Map<String, List<Rule>> unused =
        program.rules().stream()
            .collect(
                Collectors.groupingBy(
                    rule -> rule.head().relation(), HashMap::new, Collectors.toList()));
    var used = new ArrayList<Rule>();
    var open = new ArrayDeque<>(program.outputs());
    while (open.poll() instanceof String name) {
      for (Rule rule : Objects.requireNonNullElse(unused.remove(name), List.<Rule>of())) {
        used.add(rule);
        rule.body().stream().flatMap(SumRows::atomsIn).map(Atom::relation).forEach(open::add);
      }
    }
    return used;
  }

  static boolean adds(Literal.Fold fold) {
    return fold == Literal.Fold.SUM || fold == Literal.Fold.MEAN;
  }

  private List<Literal> widened(List<Literal> body) {
    return body.stream().map(this::widened).toList();
  }

  private Literal widened(Literal literal) {
    return switch (literal) {
      case Literal.Negation(var outer, var inner, var span) ->
          new Literal.Negation(outer, widened(inner), span);
      case Aggregate one -> {
        List<Variable> more = adds(one.fold()) ? rowsOf(one).alsoCounted() : List.of();
        yield new Aggregate(
            one.result(),
            one.fold(),
            one.target(),
            Stream.concat(one.over().stream(), more.stream()).toList(),
            one.outer(),
            widened(one.body()),
            one.span());
      }
      default -> literal;
    };
  }

  private SumRows rowsOf(Aggregate sum) {
    CompileBudget.spend(sum.body().size() * (1 + sum.over().size()));
    return new SumRows(sum, this::kindOf);
  }

  private SumRows.Kind kindOf(Atom atom) {
    if (relationOf(atom).isReference()) {
      return namesWholeKey(atom) ? SumRows.Kind.LOOKUP : SumRows.Kind.KEYS;
    }
    if (relationOf(atom).kind() instanceof Relation.Stream) {
      return SumRows.Kind.STREAM;
    }
    return changing.contains(atom.relation()) ? SumRows.Kind.DERIVED : SumRows.Kind.TABLE;
  }

  private boolean namesWholeKey(Atom read) {
    return Reference.of(relationOf(read)).key().stream()
        .map(read.arguments()::get)
        .noneMatch(
            term ->
                term instanceof Variable one
                    && Names.isWildcard(one.name())
                    && !Names.isCopy(one.name()));
  }

  private Relation relationOf(Atom atom) {
    return program.relation(LateUnions.writtenName(atom.relation()));
  }

  private interface Severity {
    Diagnostic of(String code, String message, Span span, String label);
  }

  private List<Diagnostic> doubts(Severity severity) {
    var found = new LinkedHashMap<Span, Diagnostic>();
    for (Aggregate sum : program.rules().stream().flatMap(rule -> sums(rule.body())).toList()) {
      rowsOf(sum)
          .doubtful()
          .ifPresent(atom -> found.putIfAbsent(sum.span(), doubt(severity, sum, atom)));
    }
    return List.copyOf(found.values());
  }

  private static Stream<Aggregate> sums(List<Literal> body) {
    return body.stream()
        .flatMap(
            literal ->
                switch (literal) {
                  case Aggregate sum when adds(sum.fold()) ->
                      Stream.concat(Stream.of(sum), sums(sum.body()));
                  case Literal.Point point -> sums(point.body());
                  default -> Stream.empty();
                });
  }

  private Diagnostic doubt(Severity severity, Aggregate sum, Atom blamed) {
    String word = sum.fold().name().toLowerCase(Locale.ROOT);
    String once = "once(" + writtenVariables(sum) + ")";
    return severity
        .of(
            CODE,
            "this `%s` would count rows of `%s` once if they differ only in the columns left out"
                .formatted(word, LateUnions.writtenName(blamed.relation())),
            blamed.span(),
            "two rows with equal values count as one")
        .note(
            "every fact counts only of a stream's atom that gives the value, or of the only"
                + " stream's atom if the value is a constant or comes from a table or a reference")
        .help(
            ("to count every row, give a variable to each column: `%s`. To count equal values"
                    + " once, derive them first, by `%s :- ...` with this body, and take the `%s`"
                    + " over `{ %s }`")
                .formatted(withEveryColumn(sum, blamed), once, word, once));
  }

  private String withEveryColumn(Aggregate sum, Atom atom) {
    Set<String> taken =
        Stream.concat(sum.outer().stream(), sum.over().stream())
            .map(variable -> Names.written(variable.name()))
            .collect(Collectors.toSet());
    List<String> columns = program.relation(atom.relation()).columnNames();
    return rowsOf(sum)
        .leftOut(atom)
        .map(variable -> columns.get(atom.arguments().indexOf(variable)))
        .filter(column -> !relationOf(atom).isReference() || isKey(atom, column))
        .map(column -> column + ": _" + column + (taken.contains("_" + column) ? "2" : ""))
        .collect(Collectors.joining(", ", LateUnions.writtenName(atom.relation()) + "{..., ", "}"));
  }

  private boolean isKey(Atom read, String column) {
    Relation reference = relationOf(read);
    return Reference.of(reference).key().contains(reference.columnNames().indexOf(column));
  }

  private static String writtenVariables(Aggregate sum) {
    Set<Term> read =
        sum.body().stream()
            .flatMap(one -> one instanceof Atom atom ? atom.arguments().stream() : Stream.empty())
            .collect(Collectors.toSet());
    return Stream.concat(sum.outer().stream().filter(read::contains), sum.over().stream())
        .map(Variable::name)
        .filter(name -> !Names.isWildcard(name))
        .map(Names::written)
        .collect(Collectors.joining(", "));
  }
}
