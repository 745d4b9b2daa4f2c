package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.List;

/** Copies into a draft the tables of an earlier version, and what its rules make of them. */
final class EarlierTables {
  private final Analysis old;
  private final String prefix;
  private final ProgramDraft draft;
  private final Schema schema;
  private int padding;

  EarlierTables(Analysis old, String prefix, ProgramDraft draft, Schema schema) {
    this.old = old;
    this.prefix = prefix;
    this.draft = draft;
    this.schema = schema;
  }

  /** A body of that version which reads no stream and no tick, as the draft must spell it. */
  List<Literal> imported(List<Literal> body) {
    return body.stream()
        .map(
            literal ->
                switch (literal) {
                  case Literal.Atom atom -> imported(atom);
                  case Literal.Point point -> Points.with(point, imported(point.body()));
                  default -> literal;
                })
        .toList();
  }

  private Literal imported(Literal.Atom atom) {
    Relation own = old.program().relation(atom.relation());
    Relation relation = own.kind() instanceof Relation.Static ? table(own.name()) : derived(own);
    // The schema may have gained columns since.
    var arguments = new ArrayList<>(atom.arguments());
    for (Column added : relation.columns().subList(arguments.size(), relation.columns().size())) {
      arguments.add(new Variable("added column " + padding++, added.type()));
    }
    return new Literal.Atom(relation.name(), List.copyOf(arguments), atom.span());
  }

  private Relation table(String name) {
    Relation declared = schema.find(RunScope.relationOf(name)).orElseThrow();
    boolean isTaken = draft.has(name) && !(draft.relation(name).kind() instanceof Relation.Static);
    var table =
        new Relation(
            isTaken ? RunScope.foundingTable(name) : name,
            declared.columns(),
            declared.kind(),
            declared.span());
    draft.declare(table);
    return table;
  }

  private Relation derived(Relation own) {
    String name = prefix + own.name();
    if (!draft.has(name)) {
      draft.declare(ProgramDraft.derived(name, own));
      for (Rule rule : old.needs().dependencies().rules(own.name())) {
        draft.add(name, new Rule(rule.head(), imported(rule.body()), rule.span()));
      }
    }
    return draft.relation(name);
  }
}
