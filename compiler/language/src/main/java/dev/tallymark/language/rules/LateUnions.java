package dev.tallymark.language.rules;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Gives a program's lateness its meaning. Under {@code .late scan 6h}, rules read this union in the
 * place of {@code scan}:
 *
 * <pre>{@code
 * scan/with late(p, t) :- scan(p, t).
 * scan/with late(p, t) :- scan_late(p, t, r), t >= r - 6h, t <= r.
 * }</pre>
 *
 * <p>Needs, stamps and look-backs then follow as for any rules. {@code t <= r} holds of every fact
 * that a depot has stamped, and is there for those analyses to use.
 */
public final class LateUnions {
  private static final String UNION = "/with late";

  /** The start of the variable for {@code recorded}. Renaming a variable only adds to its end. */
  private static final String RECORDED = "recorded#late";

  /** No fact has a later clock. */
  private static final long LAST_CLOCK = 1L << 53;

  private LateUnions() {}

  /** For an atom on a union, the same on its stream alone. Any other is given back. */
  public static Atom withoutLateFacts(Atom atom) {
    String name = atom.relation();
    return name.endsWith(UNION)
        ? new Atom(name.substring(0, name.length() - UNION.length()), atom.arguments(), atom.span())
        : atom;
  }

  /** With a lateness of 0 the union is only declared, which shows that there is a lateness. */
  public static Program expand(Program program, SortedMap<String, Long> lateness) {
    if (lateness.isEmpty()) {
      return program;
    }
    var read = new HashSet<String>();
    Program renamed =
        replace(
            program,
            literal -> {
              if (literal instanceof Atom atom && lateness.getOrDefault(atom.relation(), 0L) > 0) {
                read.add(atom.relation());
                return List.of(new Atom(atom.relation() + UNION, atom.arguments(), atom.span()));
              }
              return List.of(literal);
            });
    var relations = new LinkedHashMap<>(program.relations());
    var rules = new ArrayList<>(renamed.rules());
    lateness.forEach(
        (name, millis) -> {
          Relation stream = program.relation(name);
          List<Column> columns =
              stream.columns().stream()
                  .map(column -> new Column(column.name(), column.type(), Column.Role.PLAIN))
                  .toList();
          relations.put(
              name + UNION,
              new Relation(name + UNION, columns, new Relation.Derived(), Span.NOWHERE));
          if (read.contains(name)) {
            rules.addAll(rulesOf(stream, program.relation(Schema.companionOf(name)), millis));
          }
        });
    return with(program, Collections.unmodifiableMap(relations), rules);
  }

  /** The same rules under another lateness. */
  public static Program with(Program program, SortedMap<String, Long> lateness) {
    return expand(asWritten(program), lateness);
  }

  /** Whether the relation is such a union, or a copy that a later pass has made of one. */
  public static boolean isUnion(String relation) {
    return relation.contains(UNION);
  }

  public static boolean areIn(Program program) {
    return program.rules().stream().anyMatch(rule -> isUnion(rule.head().relation()));
  }

  /** Whether the program or its schema states a lateness for the stream, if only {@code 0s}. */
  private static boolean hasLateness(Program program, String stream) {
    return program.relations().containsKey(stream + UNION);
  }

  /** In milliseconds, for each stream that the rules read and that has a lateness. */
  public static SortedMap<String, Long> latenessIn(Program program) {
    var lateness = new TreeMap<String, Long>();
    for (Rule rule : program.rules()) {
      var _ =
          replace(
              rule.body(),
              literal -> {
                if (literal instanceof Atom atom && hasLateness(program, atom.relation())) {
                  lateness.putIfAbsent(atom.relation(), 0L);
                } else if (literal instanceof Comparison(_, _, Term.Call earliest, _)
                    && isRecorded(earliest.arguments().getFirst())
                    && earliest.arguments().getLast() instanceof Term.Numeric millis) {
                  lateness.put(writtenName(rule.head().relation()), millis.bits());
                }
                return List.of(literal);
              });
    }
    return lateness;
  }

  /** The name that the analyst wrote: a union's stream, or else the relation's own. */
  public static String writtenName(String relation) {
    return isUnion(relation) ? relation.substring(0, relation.indexOf(UNION)) : relation;
  }

  /** The time of the event, if this is the atom by which a union reads late facts. */
  public static Optional<Term> ownClock(Atom atom, Schema schema) {
    return atom.arguments().stream().anyMatch(LateUnions::isRecorded)
            && schema.sourceOf(atom.relation()).isPresent()
        ? schema.find(atom.relation()).map(schema::ownClockOf).map(atom.arguments()::get)
        : Optional.empty();
  }

  /** The atom of a companion, as if its fact had come in time. */
  public static Atom asPunctual(Atom late, Schema schema) {
    Relation stream = schema.sourceOf(late.relation()).orElseThrow();
    List<String> columns = schema.find(late.relation()).orElseThrow().columnNames();
    List<Term> row =
        stream.columnNames().stream()
            .map(name -> late.arguments().get(columns.indexOf(name)))
            .toList();
    return new Atom(stream.name(), row, late.span());
  }

  /** The rules as they were written, of which a diagnostic should speak. */
  public static Program asWritten(Program program) {
    List<Rule> own =
        program.rules().stream().filter(rule -> !isUnion(rule.head().relation())).toList();
    return replace(
        with(program, program.relations(), own),
        literal ->
            List.of(
                literal instanceof Atom atom
                    ? new Atom(writtenName(atom.relation()), atom.arguments(), atom.span())
                    : literal));
  }

  /**
   * Hides the late facts whose events are before a time. By {@code recorded} alone, a late scan
   * would be seen while the punctual delivery after it is hidden.
   */
  public static Program since(Program program, long first) {
    Schema schema = program.schema();
    if (first < -LAST_CLOCK
        || program.relations().keySet().stream().noneMatch(LateUnions::isUnion)) {
      return program;
    }
    return replace(
        program,
        literal -> {
          if (literal instanceof Atom atom
              && schema.sourceOf(atom.relation()).orElse(null) instanceof Relation stream
              && hasLateness(program, stream.name())) {
            Term clock = atom.arguments().get(schema.ownClockOf(program.relation(atom.relation())));
            return List.of(
                atom, test(clock, Operator.GREATER_OR_EQUAL, new Term.Numeric(first, Type.TIME)));
          }
          return List.of(literal);
        });
  }

  /** For facts that no depot has stamped, whose {@code recorded} may be before their events. */
  public static Program withAnyStamps(Program program) {
    return !areIn(program)
        ? program
        : replace(
            program,
            literal ->
                List.of(
                    literal instanceof Comparison(var operator, var clock, var stamp, _)
                            && isRecorded(stamp)
                        ? test(clock, operator, new Term.Numeric(LAST_CLOCK, Type.TIME))
                        : literal));
  }

  private static List<Rule> rulesOf(Relation stream, Relation companion, long millis) {
    List<Term> row = rowOf(stream);
    Term clock = row.get(stream.indexOf(Column.Role.CLOCK));
    var recorded = new Term.Variable(RECORDED, Type.TIME);
    var lateRow = new ArrayList<>(rowOf(companion));
    lateRow.set(companion.indexOf(Column.Role.CLOCK), recorded);
    var earliest =
        new Term.Call(
            Functor.SUBTRACT, List.of(recorded, new Term.Numeric(millis, Type.NUMBER)), Type.TIME);
    var head = new Atom(stream.name() + UNION, row, Span.NOWHERE);
    return List.of(
        new Rule(head, List.of(new Atom(stream.name(), row, Span.NOWHERE)), Span.NOWHERE),
        new Rule(
            head,
            List.of(
                new Atom(companion.name(), List.copyOf(lateRow), Span.NOWHERE),
                test(clock, Operator.GREATER_OR_EQUAL, earliest),
                test(clock, Operator.LESS_OR_EQUAL, recorded)),
            Span.NOWHERE));
  }

  private static List<Term> rowOf(Relation relation) {
    return relation.columns().stream()
        .<Term>map(column -> new Term.Variable(column.name(), column.type()))
        .toList();
  }

  /** Whether this is the variable by which a union reads the stamp of a late fact. */
  public static boolean isRecorded(Term term) {
    return term instanceof Term.Variable variable && variable.name().startsWith(RECORDED);
  }

  private static Literal test(Term left, Operator operator, Term right) {
    return new Comparison(operator, left, right, Span.NOWHERE);
  }

  private static Program replace(Program program, Function<Literal, List<Literal>> change) {
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> new Rule(rule.head(), replace(rule.body(), change), rule.span()))
            .toList();
    return with(program, program.relations(), rules);
  }

  private static List<Literal> replace(
      List<Literal> body, Function<Literal, List<Literal>> change) {
    var changed = new ArrayList<Literal>();
    for (Literal literal : body) {
      switch (literal) {
        case Literal.Negation(var outer, var inner, var span) ->
            changed.add(new Literal.Negation(outer, replace(inner, change), span));
        case Literal.Aggregate(
                var result,
                var fold,
                var target,
                var over,
                var outer,
                var inner,
                var span) ->
            changed.add(
                new Literal.Aggregate(
                    result, fold, target, over, outer, replace(inner, change), span));
        default -> changed.addAll(change.apply(literal));
      }
    }
    return List.copyOf(changed);
  }

  private static Program with(Program program, Map<String, Relation> relations, List<Rule> rules) {
    return new Program(
        program.schema(), relations, List.copyOf(rules), program.outputs(), program.directives());
  }
}
