package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Rewrites a checked program to read the tables of a {@link RunScope}, and to have its outputs. */
public final class ScopedProgram {
  private ScopedProgram() {}

  /** The rules of one run, which also hide the late facts from before its {@code since}. */
  public static Program of(Program program, StartPoint startPoint) {
    long start = startPoint.scope().statesAfter().orElse(startPoint.start());
    Program own =
        StateBeginnings.after(
            start == Time.NEVER ? program : StateLifetimes.boundingReads(program),
            start,
            startPoint.scope().states());
    Program scoped = of(LateUnions.since(own, startPoint.firstFact()), startPoint.scope());
    return startPoint.scope().forerunners().isEmpty()
        ? scoped
        : GivenTotals.leftOut(own, scoped, startPoint);
  }

  /**
   * Each table becomes a relation with a name of its own. So whatever equal plans share, at a depot
   * or on a twin, is never shared by runs that read different tables.
   */
  public static Program of(Program program, RunScope scope) {
    if (scope.tables().isEmpty() && scope.outputs().isEmpty()) {
      return program;
    }
    var relations = new LinkedHashMap<>(program.relations());
    var rules = new ArrayList<Rule>();
    for (Rule rule : program.rules()) {
      rules.add(new Rule(rule.head(), renamed(rule.body(), scope.tables()), rule.span()));
    }
    scope
        .tables()
        .forEach(
            (name, table) -> {
              Relation declared = program.relation(name);
              relations.put(table, as(declared, table, declared.kind()));
              if (program.outputs().contains(name)) {
                relations.put(name, as(declared, name, new Relation.Derived()));
                rules.add(copy(declared, table));
              }
            });
    return new Program(
        program.schema(),
        Collections.unmodifiableMap(relations),
        List.copyOf(rules),
        program.outputs().stream()
            .sorted(Comparator.comparingInt(scope.outputs()::indexOf))
            .toList(),
        program.directives());
  }

  /** The static relations that its outputs depend on. */
  public static SortedSet<String> staticsReadBy(Analysis analysis) {
    Program program = analysis.program();
    var read =
        new TreeSet<>(analysis.needs().dependencies().beneath(program.outputs(), _ -> false));
    read.removeIf(name -> !(program.relation(name).kind() instanceof Relation.Static));
    return read;
  }

  private static Relation as(Relation relation, String name, Relation.Kind kind) {
    return new Relation(name, relation.columns(), kind, relation.span());
  }

  static Rule copy(Relation output, String table) {
    List<Term> row =
        output.columns().stream()
            .<Term>map(column -> new Term.Variable(column.name(), column.type()))
            .toList();
    return new Rule(
        new Literal.Atom(output.name(), row, output.span()),
        List.of(new Literal.Atom(table, row, output.span())),
        output.span());
  }

  /** The program with these relations, and those of the rules that its outputs depend on. */
  static Program withUsedRules(Program program, Map<String, Relation> relations, List<Rule> rules) {
    Map<String, Relation> fixed = Collections.unmodifiableMap(relations);
    var all = new Program(program.schema(), fixed, List.copyOf(rules), program.outputs());
    Set<String> used = Dependencies.of(all).beneath(program.outputs(), _ -> false);
    return new Program(
        program.schema(),
        fixed,
        rules.stream().filter(rule -> used.contains(rule.head().relation())).toList(),
        program.outputs(),
        program.directives());
  }

  static Rule renamed(Rule rule, Map<String, String> names) {
    Literal.Atom head = rule.head();
    return new Rule(
        new Literal.Atom(
            names.getOrDefault(head.relation(), head.relation()), head.arguments(), head.span()),
        renamed(rule.body(), names),
        rule.span());
  }

  static List<Literal> renamed(List<Literal> body, Map<String, String> tables) {
    return body.stream()
        .map(
            literal ->
                switch (literal) {
                  case Literal.Atom atom when tables.get(atom.relation()) instanceof String table ->
                      new Literal.Atom(table, atom.arguments(), atom.span());
                  case Literal.Point point -> Points.with(point, renamed(point.body(), tables));
                  default -> literal;
                })
        .toList();
  }
}
