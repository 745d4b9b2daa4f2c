package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** What the times in a row show of how early a program can have found it final. */
public final class LeastStamps {
  private final Program program;
  private final Needs needs;
  private final Map<String, Map<Integer, Long>> known = new HashMap<>();

  private LeastStamps(Program program) {
    this.program = program;
    needs = Needs.of(program);
  }

  /**
   * By output and column: no derivation has a stamp before the row's value plus so much. A column
   * is left out unless that is proved.
   */
  public static Map<String, Map<Integer, Long>> of(Program program) {
    var stamps = new LeastStamps(program);
    var byOutput = new TreeMap<String, Map<Integer, Long>>();
    program.outputs().forEach(output -> byOutput.put(output, stamps.of(output)));
    return byOutput;
  }

  private Map<Integer, Long> of(String name) {
    if (known.get(name) instanceof Map<Integer, Long> found) {
      return found;
    }
    known.put(name, Map.of()); // A cycle proves nothing.
    Relation relation = program.relation(name);
    var offsets = new TreeMap<Integer, Long>();
    if (relation.kind() instanceof Relation.Tick) {
      offsets.put(0, 0L);
    } else if (relation.kind() instanceof Relation.Stream && !relation.isReference()) {
      offsets.put(relation.indexOf(Column.Role.CLOCK), 0L);
    } else if (relation.kind() instanceof Relation.Derived) {
      for (int column = 0; column < relation.columns().size(); column++) {
        if (relation.columns().get(column).type() == Type.TIME) {
          addColumn(needs.dependencies().rules(name), column, offsets);
        }
      }
    }
    known.put(name, offsets);
    return offsets;
  }

  private void addColumn(List<Rule> rules, int column, Map<Integer, Long> offsets) {
    List<OptionalLong> each =
        rules.stream().map(rule -> offsetOf(rule.head().arguments().get(column), rule)).toList();
    if (each.stream().allMatch(OptionalLong::isPresent)) {
      each.stream()
          .mapToLong(OptionalLong::getAsLong)
          .min()
          .ifPresent(least -> offsets.put(column, least));
    }
  }

  private OptionalLong offsetOf(Term shown, Rule rule) {
    var times = new ArrayList<Linear>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Atom atom) {
        of(atom.relation())
            .forEach((at, offset) -> times.add(Linear.of(atom.arguments().get(at)).plus(offset)));
      } else if (literal instanceof Literal.Negation negation && readsOnlyFacts(negation)) {
        for (Wait wait : needs.need(negation)) {
          if (wait instanceof Wait.Close(_, Wait.Every _, List<Term> through)
              && through.size() == 1) {
            times.add(Linear.of(through.getFirst()));
          }
        }
      }
    }
    return times.stream().flatMapToLong(time -> offsetsFrom(shown, time, rule)).max();
  }

  /** Each says that the time is at least so much after the shown one. */
  private LongStream offsetsFrom(Term shown, Linear time, Rule rule) {
    Linear gap = time.minus(Linear.of(shown));
    if (gap.isConstant()) {
      return LongStream.of(gap.constant());
    }
    return time.plus(-time.constant()).toTerm() instanceof Variable later
        ? needs.upperBounds(rule.body(), Set.of(later), shown).stream()
            .map(bound -> time.minus(Linear.of(bound)))
            .filter(Linear::isConstant)
            .mapToLong(Linear::constant)
        : LongStream.empty();
  }

  /** What waits beneath any other negation may be settled sooner than its rules say. */
  private boolean readsOnlyFacts(Literal.Negation negation) {
    return negation.body().stream()
        .allMatch(
            literal ->
                literal instanceof Literal.Comparison
                    || (literal instanceof Atom atom
                        && program.relation(LateUnions.writtenName(atom.relation())).kind()
                            instanceof Relation.Stream));
  }
}
