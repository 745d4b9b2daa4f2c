package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses the points that no close can settle, and says how to bound them. */
final class UnboundedNeeds {
  private final Program program;
  private final Needs needs;

  private UnboundedNeeds(Program program, Needs needs) {
    this.program = program;
    this.needs = needs;
  }

  /**
   * @param badCycles whether a cycle was refused, which is then the cause to fix first
   */
  static List<Diagnostic> find(
      Program program, Needs needs, List<Analysis.Verdict> verdicts, boolean badCycles) {
    var finder = new UnboundedNeeds(program, needs);
    var found = new ArrayList<Diagnostic>();
    for (Analysis.Verdict verdict : verdicts) {
      if (verdict instanceof Analysis.Waits(var rule, var point, var need)
          && need.stream().anyMatch(wait -> wait.through().isEmpty())
          && !(badCycles && finder.recurses(rule, point))) {
        found.add(finder.describe(rule, point));
      }
    }
    return found;
  }

  private boolean recurses(Rule rule, Literal.Point point) {
    int own = needs.dependencies().componentOf(rule.head().relation());
    return Literals.atoms(point.body()).stream()
        .anyMatch(atom -> needs.dependencies().componentOf(atom.relation()) == own);
  }

  private Diagnostic describe(Rule rule, Literal.Point point) {
    Literal.Atom source =
        needs.reasons(point).stream()
            .filter(reason -> reason.waitFor().through().isEmpty())
            .findFirst()
            .orElseThrow()
            .source();
    boolean tick = program.relation(source.relation()).kind() instanceof Relation.Tick;
    String what = tick ? "tick" : "fact of `" + source.relation() + "`";
    Diagnostic diagnostic =
        Diagnostic.error(
                "unbounded-need",
                "this %s could never be final"
                    .formatted(point instanceof Literal.Negation ? "negation" : "aggregate"),
                point.span(),
                "a " + what + " from any later time could still change it")
            .note(
                "depots close a stream through a time, so an answer can wait only for facts whose clock has an upper bound");
    if (!source.span().equals(Span.NOWHERE)) {
      diagnostic = diagnostic.label(source.span(), "nothing bounds this clock from above");
    }
    if (point instanceof Literal.Aggregate aggregate) {
      if (Threshold.of(aggregate, rule, needs.ranges()).isPresent()) {
        diagnostic =
            diagnostic.note(
                "a threshold has to wait if it is read only from within another negation or aggregate");
      } else if (Threshold.ifNothingOverflows(aggregate, rule)) {
        diagnostic =
            diagnostic.note(
                "a later value could make the arithmetic on its result overflow, and undo the comparison. It streams if the result stands alone, as in `m > t + 1h`, or if its values are limited inside the braces, as in `0 <= x, x < 1000000`");
      }
    }
    return diagnostic.help(lookUpOutside(point).orElseGet(() -> help(rule, point, source)));
  }

  /** A limit from a table bounds a clock only once the rule has chosen the table's row. */
  private Optional<String> lookUpOutside(Literal.Point point) {
    return point.body().stream()
        .filter(literal -> literal instanceof Literal.Atom && needs.timeless(literal))
        .filter(
            table -> {
              var known = new LinkedHashSet<>(point.outer());
              known.addAll(Variables.of(table));
              return needs.settle(point.body(), known).stream()
                  .noneMatch(wait -> wait.through().isEmpty());
            })
        .findFirst()
        .map(
            table ->
                "move `%s` out of the braces: a limit that is bound outside can be waited for"
                    .formatted(table.span().text()));
  }

  private String help(Rule rule, Literal.Point point, Literal.Atom source) {
    Literal.Atom read =
        Literals.atoms(point.body()).stream()
            .filter(atom -> atom.equals(source) || reaches(atom, source))
            .min(Comparator.comparing(atom -> !atom.equals(source)))
            .orElse(source);
    Relation relation = program.relation(read.relation());
    int column = timeColumn(relation, read, point);
    if (column < 0) {
      return ("where `%s` is read, put its clock, or a time that is at least its clock, into a time"
              + " column of `%s`; then bound that column here, as in `u <= t + 24h`")
          .formatted(source.relation(), read.relation());
    }
    Set<Term.Variable> taken = Variables.deep(rule.body());
    Term argument = read.arguments().get(column);
    String clock = written(argument) ? Printer.print(argument) : unused("u", taken);
    Optional<Term.Variable> outside =
        Stream.concat(Variables.of(rule.head()).stream(), Variables.of(rule.body()).stream())
            .filter(v -> v.type() == Type.TIME && written(v))
            .filter(v -> !(point instanceof Literal.Aggregate a && a.result().equals(v)))
            .findFirst();
    if (outside.isPresent()) {
      // Only a point that already compares its clock shows that it wants to look ahead.
      boolean ahead =
          point.body().stream()
              .anyMatch(
                  literal ->
                      literal instanceof Literal.Comparison
                          && Variables.of(literal).contains(argument));
      String bound = (ahead ? "%s <= %s + 24h" : "%s <= %s").formatted(clock, outside.get().name());
      return (ahead ? "say how far ahead to look: `%s`" : "say up to when to look: `%s`")
          .formatted(rewritten(point, read, naming(read, column, clock) + ", " + bound));
    }
    String window = unused("w", taken);
    String bound = "bucket(%s, 1h) = %s".formatted(clock, window);
    return "ask it for each hour: `tick(1h, %s)` in the rule, and `%s`"
        .formatted(window, rewritten(point, read, naming(read, column, clock) + ", " + bound));
  }

  /** The point as it was written, with other subgoals in the place of one atom. */
  private static String rewritten(Literal.Point point, Literal.Atom atom, String subgoals) {
    Span whole = point.span();
    Span part = atom.span();
    if (part.start() <= whole.start() || part.end() > whole.end()) {
      return subgoals;
    }
    String before = whole.text().substring(0, part.start() - whole.start());
    String after = whole.text().substring(part.end() - whole.start());
    String inside = after.isEmpty() ? "{ " + subgoals + " }" : subgoals;
    return (before + inside + after).replaceAll("\\s+", " ");
  }

  /** The atom as it was written, with a name for one column. */
  private String naming(Literal.Atom atom, int column, String name) {
    String text = atom.span().text();
    if (written(atom.arguments().get(column))) {
      return text;
    }
    String label = program.relation(atom.relation()).columns().get(column).name();
    if (text.matches("(?s)\\w+\\s*\\{.*:.*}")
        && !text.matches("(?s).*\\b" + Pattern.quote(label) + "\\s*:.*")) {
      return "%s, %s: %s}".formatted(text.substring(0, text.length() - 1).strip(), label, name);
    }
    var arguments = new ArrayList<String>();
    for (Term term : atom.arguments()) {
      arguments.add(term instanceof Term.Variable && !written(term) ? "_" : Printer.print(term));
    }
    arguments.set(column, name);
    return atom.relation() + "(" + String.join(", ", arguments) + ")";
  }

  private boolean reaches(Literal.Atom atom, Literal.Atom source) {
    return needs
        .dependencies()
        .beneath(List.of(atom.relation()), needs::timeless)
        .contains(source.relation());
  }

  /** A column of the atom that, once bounded, settles it. */
  private int timeColumn(Relation relation, Literal.Atom atom, Literal.Point point) {
    for (int i = 0; i < relation.columns().size(); i++) {
      if (relation.columns().get(i).type() == Type.TIME
          && atom.arguments().get(i) instanceof Term.Variable variable
          && !point.outer().contains(variable)
          && needs.settle(List.of(atom), Set.of(variable)).stream()
              .noneMatch(w -> w.through().isEmpty())) {
        return i;
      }
    }
    return -1;
  }

  private static boolean written(Term term) {
    return term instanceof Term.Variable variable && variable.name().matches("[a-zA-Z]\\w*");
  }

  private static String unused(String name, Set<Term.Variable> taken) {
    return taken.stream().anyMatch(v -> v.name().equals(name)) ? unused(name + "2", taken) : name;
  }
}
