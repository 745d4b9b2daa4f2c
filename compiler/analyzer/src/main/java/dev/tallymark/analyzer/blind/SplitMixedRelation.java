package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.AnyInsertBefore;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Splits a relation that has both listed and blinded values in one column, as a recursion has that
 * starts from a constant parcel. A rule that read it then exists once for each part, and a negation
 * of it becomes one of each part. An aggregate cannot be split, since the parts may overlap.
 */
final class SplitMixedRelation {
  /** Each atom of the relation doubles a body. */
  private static final int MOST_ATOMS_A_RULE = 3;

  private final Namespace names;
  private final BlindedColumns blinded;
  private final String relation;
  private final int column;
  private final String openPart;
  private final String blindedPart;

  /**
   * Whether the open part follows from constants and tables alone, so that nothing waits for it.
   */
  private final boolean isFixed;

  private SplitMixedRelation(
      String relation, int column, boolean isFixed, BlindedColumns blinded, Namespace names) {
    this.isFixed = isFixed;
    this.names = names;
    this.blinded = blinded;
    this.relation = relation;
    this.column = column;
    openPart = names.declareLike(relation + "/listed", relation);
    blindedPart = names.declareLike(relation + "/found", relation);
    BitSet others = blinded.in(relation);
    others.clear(column);
    blinded.declare(openPart, others);
    blinded.declare(blindedPart, blinded.in(relation));
  }

  /** Splits the first such relation, if there is one, and adds that split to the earlier ones. */
  static List<Rule> apply(List<Rule> rules, Namespace names, List<SplitMixedRelation> earlier) {
    Program program = names.program(rules);
    BlindedColumns blinded = BlindedColumns.of(program);
    Feeds feeds = Feeds.of(program);
    var sorted = new ArrayList<>(rules);
    earlier.forEach(split -> sorted.replaceAll(rule -> split.sortedAgain(rule, feeds, blinded)));
    if (!sorted.equals(rules)) {
      return sorted;
    }
    for (Rule rule : rules) {
      String relation = rule.head().relation();
      for (int column : blinded.in(relation).stream().toArray()) {
        Term value = rule.head().arguments().get(column);
        if (isOpen(rule, column, blinded)
            && ListedValues.of(value, rule.body(), feeds, blinded, names).isPresent()
            && rules.stream().anyMatch(reader -> atomsOf(relation, reader.body()) > 0)
            && rules.stream().allMatch(reader -> canSplit(relation, reader))) {
          boolean isFixed =
              rules.stream()
                  .filter(
                      it -> it.head().relation().equals(relation) && isOpen(it, column, blinded))
                  .allMatch(it -> it.body().stream().allMatch(feeds::fixed));
          boolean isRecursive =
              rules.stream()
                  .anyMatch(
                      it ->
                          it.head().relation().equals(relation)
                              && atomsOf(relation, it.body()) > 0);
          earlier.add(
              new SplitMixedRelation(relation, column, isFixed && !isRecursive, blinded, names));
          return earlier.getLast().split(program);
        }
      }
    }
    return rules;
  }

  /**
   * A recursion can bring listed values round to the blinded part, which would be split without
   * end. Such a rule goes to the open part, if it adds nothing to the lists that were made of that.
   */
  private Rule sortedAgain(Rule rule, Feeds feeds, BlindedColumns now) {
    if (isFixed
        || !rule.head().relation().equals(blindedPart)
        || feeds.dependencies().rules(openPart).isEmpty()
        || feeds.dependencies().timeless(openPart)
        || !isOpen(rule, column, now)) {
      return rule;
    }
    Atom open = names.whole(openPart);
    for (int i = 0; i < open.arguments().size(); i++) {
      var lists = ListedValues.asWritten(open.arguments().get(i), List.of(open), feeds, now, names);
      var own =
          ListedValues.asWritten(rule.head().arguments().get(i), rule.body(), feeds, now, names);
      if (isOpen(rule, i, now) == now.has(openPart, i)
          || (lists.isPresent() && own.filter(lists.get()::containsAll).isEmpty())) {
        return rule;
      }
    }
    return new Rule(Steps.renamed(rule.head(), openPart), rule.body(), rule.span());
  }

  private static boolean isOpen(Rule rule, int column, BlindedColumns blinded) {
    return Collections.disjoint(
        Variables.of(rule.head().arguments().get(column)), blinded.variables(rule.body()));
  }

  private static long atomsOf(String relation, List<Literal> body) {
    return Literals.atoms(body).stream().filter(atom -> atom.relation().equals(relation)).count();
  }

  private static boolean canSplit(String relation, Rule reader) {
    return atomsOf(relation, reader.body()) <= MOST_ATOMS_A_RULE
        && Literals.points(reader.body()).stream()
            .noneMatch(p -> p instanceof Literal.Aggregate && atomsOf(relation, p.body()) > 0);
  }

  private List<Rule> split(Program program) {
    var rules = new ArrayList<Rule>();
    for (Rule rule : program.rules()) {
      for (List<Literal> body : alternatives(rule.body(), Variables.of(rule.head()))) {
        var one = new Rule(rule.head(), body, rule.span());
        String part = isOwn(rule) && isOpen(one, column, blinded) ? openPart : blindedPart;
        rules.add(
            isOwn(rule) ? new Rule(Steps.renamed(rule.head(), part), body, rule.span()) : one);
      }
    }
    if (program.outputs().contains(relation)) {
      rules.add(Steps.asRule(Steps.copy(relation, openPart, names)));
      rules.add(Steps.asRule(Steps.copy(relation, blindedPart, names)));
    }
    return rules;
  }

  private boolean isOwn(Rule rule) {
    return rule.head().relation().equals(relation);
  }

  /** The bodies over the two parts, of which one holds exactly if this body does. */
  private List<List<Literal>> alternatives(List<Literal> body, Collection<Term.Variable> kept) {
    List<Literal.Negation> needless = isFixed ? AnyInsertBefore.needlessIn(body, kept) : List.of();
    List<List<Literal>> bodies = List.of(List.of());
    for (Literal literal : body) {
      List<List<Literal>> choices =
          literal instanceof Literal.Negation negation && needless.contains(negation)
              ? List.of(List.of(ofBlindedPart(negation)))
              : choices(literal);
      bodies =
          bodies.stream()
              .flatMap(
                  start ->
                      choices.stream().map(c -> Stream.concat(start.stream(), c.stream()).toList()))
              .toList();
    }
    return bodies;
  }

  /** It is there only for its wait. A shard could not look a token up in the open part. */
  private Literal ofBlindedPart(Literal.Negation needless) {
    return Points.with(
        needless,
        needless.body().stream()
            .map(
                it ->
                    it instanceof Atom atom && atom.relation().equals(relation)
                        ? Steps.renamed(atom, blindedPart)
                        : it)
            .toList());
  }

  private List<List<Literal>> choices(Literal literal) {
    if (atomsOf(relation, List.of(literal)) == 0) {
      return List.of(List.of(literal));
    }
    if (literal instanceof Literal.Negation negation) {
      return List.of(
          alternatives(negation.body(), negation.outer()).stream()
              .map(body -> names.apart(negation.outer()).apply(Points.with(negation, body)))
              .toList());
    }
    Atom atom = (Atom) literal;
    return List.of(
        List.of(Steps.renamed(atom, openPart)), List.of(Steps.renamed(atom, blindedPart)));
  }
}
