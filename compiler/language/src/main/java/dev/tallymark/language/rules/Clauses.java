package dev.tallymark.language.rules;

import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.declare.Declarations;
import dev.tallymark.language.declare.Signature;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Takes each clause through the passes: expand, scope, type, lower. */
public final class Clauses {
  private final Declarations declarations;
  private final Findings findings;
  private final RepeatedWords repeatedWords;
  private final Budget budget = new Budget();
  private final Set<String> statesWithDeletes;
  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private final List<Rule> rules = new ArrayList<>();

  private Clauses(List<Statement.Clause> clauses, Declarations declarations, Findings findings) {
    this.declarations = declarations;
    this.findings = findings;
    repeatedWords = new RepeatedWords(declarations.schema());
    statesWithDeletes =
        clauses.stream()
            .flatMap(clause -> clause.heads().stream())
            .filter(head -> head.effect() == Statement.Effect.DELETE)
            .map(head -> head.atom().relation().text())
            .collect(Collectors.toSet());
    for (Signature signature : declarations.all()) {
      var parts =
          signature.isState()
              ? List.of(signature.inserts(), signature.deletes())
              : List.of(signature.relation());
      parts.forEach(relation -> relations.put(relation.name(), relation));
    }
  }

  /** The rules, and every relation that they may name. */
  public record Lowered(Map<String, Relation> relations, List<Rule> rules) {}

  public static Lowered lower(Tree tree, Declarations declarations, Findings findings) {
    List<Statement.Clause> clauses = tree.all(Statement.Clause.class);
    var pass = new Clauses(clauses, declarations, findings);
    try {
      clauses.forEach(pass::add);
    } catch (Refusal tooLarge) {
      findings.add(tooLarge.diagnostic());
    }
    return new Lowered(Collections.unmodifiableMap(pass.relations), List.copyOf(pass.rules));
  }

  private void add(Statement.Clause clause) {
    if (findings.isFull()) {
      return;
    }
    findings
        .attempt(() -> addRules(clause))
        .ifPresent(drafts -> LoneVariables.check(clause, drafts, repeatedWords, findings));
  }

  /** Gives the drafts that the rules were made from. */
  private List<Draft> addRules(Statement.Clause clause) {
    // Names start afresh, so that a rule does not depend on the rules before it.
    var names = new Names();
    List<Draft> drafts = new Expansion(declarations, findings, budget, names).expand(clause);
    for (Draft draft : drafts) {
      Draft scoped = Scoping.scope(draft, findings, budget, names);
      findings
          .attempt(() -> Typing.infer(scoped, declarations.sorts(), findings))
          .ifPresent(
              typing -> {
                Subtyping.check(scoped, findings, budget);
                var states = new StateReads(statesWithDeletes, names);
                rules.add(
                    new Lowering(
                            new Terms(typing, findings),
                            new Variables(budget),
                            states,
                            names,
                            relations)
                        .lower(scoped));
              });
    }
    return drafts;
  }
}
