package dev.tallymark.engine.wait;

import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.query.Check;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Scope;
import dev.tallymark.engine.query.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The words of a row that decide its group of depots. Rows with equal keys share one search. No two
 * scans have the same time, so a time enters the key only as far as the group's tables can tell it
 * from another: by its day in {@code day = bucket(at, 1d)}, and by the two deadlines that it lies
 * between in {@code at <= due}.
 */
final class GroupKey {
  private final Waiting.Context context;
  private final List<Check> checks = new ArrayList<>();
  private final IntLinkedOpenHashSet chosen = new IntLinkedOpenHashSet(2);
  private final Check[] compute;
  private final int[] words;

  /**
   * The scope knows the variables that the group takes from the row, and learns what follows from
   * them.
   */
  GroupKey(Waiting.Context context, Scope scope, Wait.Group group) {
    this.context = context;
    addBody(scope, group.body(), List.of());
    if (knows(scope, group.depot())) {
      chosen.add(scope.register(group.depot().name()));
    }
    compute = checks.toArray(Check[]::new);
    words = chosen.toIntArray();
  }

  /** Their registers. */
  int[] words() {
    return words;
  }

  /** Fills those. False if the row has no key, and must be searched for by itself. */
  boolean load(long[] registers) {
    Machine machine = context.machine();
    machine.spend(compute.length / Machine.WORDS_PER_FUEL);
    long undefined = machine.undefined();
    boolean hasKey = Check.all(compute, registers);
    machine.setUndefined(undefined);
    return hasKey;
  }

  private void addBody(Scope scope, List<Literal> body, List<Literal> around) {
    var left = new ArrayList<>(body);
    for (int before = -1; before != left.size(); ) {
      before = left.size();
      left.removeIf(
          literal ->
              literal instanceof Comparison(Operator operator, Term one, Term other, _)
                  && operator == Operator.EQUAL
                  && (define(scope, one, other) || define(scope, other, one)));
    }
    List<Literal> visible = Stream.concat(left.stream(), around.stream()).toList();
    for (Literal literal : left) {
      List<String> known = Variables.of(literal).filter(scope::knows).toList();
      if (literal instanceof Literal.Negation negation) {
        addBody(scope.inner(known), negation.body(), visible);
      } else if (!known.isEmpty()
          && !(literal instanceof Comparison test && addCoarsely(scope, test, visible))) {
        known.forEach(name -> chosen.add(scope.register(name)));
      }
    }
  }

  private boolean define(Scope scope, Term target, Term value) {
    if (target instanceof Variable variable
        && variable.type() != Type.FLOAT
        && !scope.knows(variable.name())
        && knows(scope, value)) {
      scope.bind(variable.name(), scope.compile(value, checks));
      return true;
    }
    return false;
  }

  private boolean addCoarsely(Scope scope, Comparison test, List<Literal> visible) {
    boolean knowsLeft = knows(scope, test.left());
    Term known = knowsLeft ? test.left() : test.right();
    Term other = knowsLeft ? test.right() : test.left();
    if (!isSigned(known) || !knows(scope, known)) {
      return false;
    }
    int value = scope.compile(known, checks);
    if (knows(scope, other)) {
      addSign(scope.fresh(), value, scope.compile(other, checks));
      return true;
    }
    if (Variables.of(other).anyMatch(scope::knows)) {
      return test.operator() == Operator.EQUAL && addDifference(scope, value, other);
    }
    if (!(TableValues.of(context, scope, other, visible).orElse(null) instanceof TableValues all)) {
      return false;
    }
    int place = scope.fresh();
    checks.add(
        registers -> {
          long[] sorted = all.sorted();
          registers[place] =
              sorted == null ? registers[value] : Arrays.binarySearch(sorted, registers[value]);
          return true;
        });
    chosen.add(place);
    return true;
  }

  private void addSign(int sign, int one, int other) {
    checks.add(
        registers -> {
          registers[sign] = Long.compare(registers[one], registers[other]);
          return true;
        });
    chosen.add(sign);
  }

  /** In {@code due = at + patience}, a table can tell only {@code due - at}. */
  private boolean addDifference(Scope scope, int sum, Term other) {
    if (!(other instanceof Term.Call(Functor functor, List<Term> parts, _))
        || functor != Functor.ADD) {
      return false;
    }
    List<Term> knownFirst = knows(scope, parts.getFirst()) ? parts : parts.reversed();
    if (!knows(scope, knownFirst.getFirst())
        || Variables.of(knownFirst.getLast()).anyMatch(scope::knows)) {
      return false;
    }
    // With the same functor and type, the part overflows as it does in the sum.
    Term zero = new Term.Numeric(0, knownFirst.getLast().type());
    int part =
        scope.compile(
            new Term.Call(functor, List.of(knownFirst.getFirst(), zero), other.type()), checks);
    int difference = scope.fresh();
    checks.add(
        registers -> {
          registers[difference] = registers[sum] - registers[part];
          return (registers[difference] < 0) == (registers[sum] < registers[part]);
        });
    chosen.add(difference);
    return true;
  }

  private static boolean knows(Scope scope, Term term) {
    return Variables.of(term).allMatch(scope::knows);
  }

  private static boolean isSigned(Term term) {
    return term.type() == Type.TIME || term.type() == Type.NUMBER;
  }
}
