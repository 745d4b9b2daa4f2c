package dev.tallymark.simulator;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the form of a program's rules says, with no help from the analyzer. */
record RuleShapes(Program program) {
  static RuleShapes of(Deployment run) {
    return new RuleShapes(
        Language.check(Revisions.schema(run.schemaRevision()), new Source(run.name(), run.source()))
            .orElseThrow());
  }

  /** The same program, with the rows of these tables written in it as facts. */
  Program withRows(Map<String, List<List<Object>>> tables) {
    var relations = new LinkedHashMap<>(program.relations());
    var rules = new ArrayList<>(program.rules());
    for (Relation table : program.schema().statics()) {
      relations.put(
          table.name(),
          new Relation(table.name(), table.columns(), new Relation.Derived(), table.span()));
      for (List<Object> row : tables.getOrDefault(table.name(), List.of())) {
        var values = new ArrayList<Term>();
        for (Object value : row) {
          values.add(
              value instanceof Long number
                  ? new Term.Numeric(number, table.columns().get(values.size()).type())
                  : new Term.Symbol((String) value));
        }
        rules.add(
            new Rule(
                new Literal.Atom(table.name(), values, table.span()), List.of(), table.span()));
      }
    }
    return new Program(program.schema(), relations, rules, program.outputs());
  }
}
