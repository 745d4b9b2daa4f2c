package dev.tallymark.oracle;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.oracle.naive.Budget;
import dev.tallymark.oracle.naive.Derivations;
import dev.tallymark.oracle.naive.Evaluator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * What a program means, by a naive evaluator that shares only the parser with the real one. It
 * takes the program to be one that the compiler accepts, and lacks {@code unsigned} and the rarer
 * functors. A value is a {@code String}, a {@code Long} or a {@code Double}.
 */
public final class Oracle {
  private final Evaluator evaluator;
  private final Map<String, List<List<Object>>> statics;
  private final List<String> outputs;
  private final long since;

  public Oracle(
      String schema, Map<String, List<List<Object>>> statics, String program, long since) {
    Tree tree = parse("program", program);
    this.evaluator = new Evaluator(parse("schema", schema), tree);
    this.statics = statics;
    this.since = since;
    this.outputs =
        tree.all(Statement.Io.class).stream()
            .filter(io -> io.kind() == Directive.Kind.OUTPUT)
            .map(io -> io.relation().text())
            .toList();
  }

  /** Each output's rows, if there are no other facts and {@code horizon} is the greatest close. */
  public Map<String, Set<List<Object>>> model(Collection<Fact> facts, long horizon) {
    return model(facts, horizon, new Budget(Long.MAX_VALUE));
  }

  public List<String> outputs() {
    return outputs;
  }

  /** How each row of the model follows. */
  public Derivations derivations(Collection<Fact> facts, long horizon) {
    return evaluator.derivations(inputs(facts), since, horizon);
  }

  /** Whether the model can be had by trying this many bindings. A cross product's cannot. */
  public boolean affords(Collection<Fact> facts, long horizon, long bindings) {
    try {
      model(facts, horizon, new Budget(bindings));
      return true;
    } catch (Budget.Spent _) {
      return false;
    }
  }

  private Map<String, Set<List<Object>>> model(
      Collection<Fact> facts, long horizon, Budget budget) {
    Function<String, Set<List<Object>>> model =
        evaluator.model(inputs(facts), since, horizon, budget);
    var answers = new LinkedHashMap<String, Set<List<Object>>>();
    outputs.forEach(output -> answers.put(output, model.apply(output)));
    return answers;
  }

  private Map<String, List<List<Object>>> inputs(Collection<Fact> facts) {
    var inputs = new HashMap<>(statics);
    for (Fact fact : facts) {
      if (fact.clock() >= since || evaluator.isReference(fact.stream())) {
        inputs.computeIfAbsent(fact.stream(), _ -> new ArrayList<>()).add(fact.values());
      }
    }
    return inputs;
  }

  private static Tree parse(String name, String text) {
    return Language.parse(new Source(name, text)).orElseThrow();
  }
}
