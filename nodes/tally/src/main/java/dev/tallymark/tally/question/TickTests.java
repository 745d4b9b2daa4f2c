package dev.tallymark.tally.question;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells which values and subgoals of rules that read no stream vary as their ticks go on. */
final class TickTests {
  /** Each is safe to say in place of those before it. */
  enum Varies {
    NEVER,
    /** As a weekday does: what happens at all happens in every year. */
    IN_CYCLES,
    WITH_THE_DATE;

    Varies or(Varies other) {
      return compareTo(other) < 0 ? other : this;
    }

    Varies and(Varies other) {
      return compareTo(other) < 0 ? this : other;
    }
  }

  private static final long YEAR = 366 * 86_400_000L;

  private record Place(String relation, int column) {}

  private final Program program;
  private final Dependencies graph;
  private final Map<Place, Varies> columns = new HashMap<>();

  /** Of the tests in and beneath each relation. */
  private final Map<String, Varies> tests = new HashMap<>();

  TickTests(Program program) {
    this.program = program;
    graph = Dependencies.of(program);
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Rule rule : program.rules()) {
        Body body = of(rule);
        Literal.Atom head = rule.head();
        grew |= raise(tests, head.relation(), body.testsInAndBeneath());
        for (int i = 0; i < head.arguments().size(); i++) {
          grew |=
              raise(columns, new Place(head.relation(), i), body.value(head.arguments().get(i)));
        }
      }
    }
  }

  Body of(Rule rule) {
    return new Body(rule.body(), Map.of());
  }

  boolean readsTicks(Literal literal) {
    return !graph.timeless(literal);
  }

  /** Whether the term is a tick of every derivation of the rule. */
  boolean isTick(Rule rule, Term term) {
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom(var name, var arguments, _)
          && arguments.contains(term)
          && !graph.timeless(name)
          && graph.componentOf(name) < graph.componentOf(rule.head().relation())
          // A tick's own relation has no rules.
          && graph.rules(name).stream()
              .allMatch(one -> isTick(one, one.head().arguments().get(arguments.indexOf(term))))) {
        return true;
      }
    }
    return false;
  }

  private static <K> boolean raise(Map<K, Varies> known, K key, Varies to) {
    Varies before = known.getOrDefault(key, Varies.NEVER);
    known.put(key, before.or(to));
    return before.or(to) != before;
  }

  private static Varies most(Stream<Varies> all) {
    return all.reduce(Varies.NEVER, Varies::or);
  }

  private Varies column(Literal.Atom atom, int column) {
    return program.relation(atom.relation()).kind() instanceof Relation.Tick
        ? Varies.WITH_THE_DATE
        : columns.getOrDefault(new Place(atom.relation(), column), Varies.NEVER);
  }

  /** The subgoals of one rule or point. */
  final class Body {
    private final List<Literal> literals;
    private final Map<Variable, Varies> values = new HashMap<>();
    private final Set<Literal> definitions = new HashSet<>();

    /** Of the defined variables that vary, over those that have no definition. */
    private final Map<Variable, Term> meanings = new HashMap<>();

    private Body(List<Literal> literals, Map<Variable, Varies> outer) {
      this.literals = literals;
      for (Literal literal : literals) {
        if (literal instanceof Literal.Atom atom) {
          for (int i = 0; i < atom.arguments().size(); i++) {
            if (atom.arguments().get(i) instanceof Variable variable) {
              values.merge(variable, column(atom, i), Varies::and);
            }
          }
        }
      }
      values.putAll(outer);
      for (int known = -1; known < values.size(); ) {
        known = values.size();
        literals.forEach(this::define);
      }
    }

    private void define(Literal literal) {
      Set<Variable> defined = Variables.bound(List.of(literal), values.keySet());
      defined.removeAll(values.keySet());
      for (Variable variable : defined) {
        values.put(variable, operands(literal));
        if (literal instanceof Literal.Comparison(_, var left, var right, _)) {
          definitions.add(literal);
          if (value(variable) != Varies.NEVER) {
            meanings.put(variable, spelledOut().apply(left.equals(variable) ? right : left));
          }
        }
      }
    }

    /** Puts its definition in place of each variable that varies. */
    Substitution spelledOut() {
      return Substitution.of(meanings);
    }

    private Varies operands(Literal literal) {
      return switch (literal) {
        case Literal.Comparison(_, var left, var right, _) -> value(left).or(value(right));
        case Literal.Aggregate one ->
            test(one).or(most(one.target().stream().map(inside(one)::value)));
        default -> most(Variables.of(literal).stream().map(this::value));
      };
    }

    Varies value(Term term) {
      return switch (term) {
        case Variable variable -> values.getOrDefault(variable, Varies.NEVER);
        case Term.Call call ->
            most(call.arguments().stream().map(this::value))
                .and(repeats(call) ? Varies.IN_CYCLES : Varies.WITH_THE_DATE);
        default -> Varies.NEVER;
      };
    }

    /** How the truth of one of its subgoals varies. A join of ticks with ticks does not. */
    Varies test(Literal literal) {
      return switch (literal) {
        case Literal.Atom atom ->
            most(
                IntStream.range(0, atom.arguments().size())
                    .filter(i -> value(atom.arguments().get(i)) != column(atom, i))
                    .mapToObj(i -> value(atom.arguments().get(i)).or(column(atom, i))));
        case Literal.Point point -> inside(point).testsInAndBeneath();
        case Literal.Comparison(_, var left, var right, _) when slides(left) && slides(right) ->
            Varies.NEVER;
        default -> definitions.contains(literal) ? Varies.NEVER : operands(literal);
      };
    }

    private Body inside(Literal.Point point) {
      return new Body(point.body(), values);
    }

    private Varies testsInAndBeneath() {
      return most(literals.stream().map(this::test))
          .or(
              most(
                  Literals.atoms(literals).stream()
                      .map(atom -> tests.getOrDefault(atom.relation(), Varies.NEVER))));
    }

    /** Whether it is a date that varies, give or take a length that does not. */
    private boolean slides(Term term) {
      return term instanceof Term.Call(var functor, var arguments, _)
          ? (functor == Functor.ADD || functor == Functor.SUBTRACT)
              && slides(arguments.getFirst())
              && arguments.getLast() instanceof Term.Numeric(long length, _)
              && 0 <= length
              && length <= YEAR
          : value(term) == Varies.WITH_THE_DATE && !mayStandStill(spelledOut().apply(term));
    }
  }

  private static boolean mayStandStill(Term term) {
    return term instanceof Term.Call(var functor, var arguments, _)
        && (functor == Functor.MIN
            || functor == Functor.MAX
            || functor == Functor.IF
            || arguments.stream().anyMatch(TickTests::mayStandStill));
  }

  private static boolean repeats(Term.Call call) {
    return switch (call.functor()) {
      case MODULO ->
          call.arguments().getLast() instanceof Term.Numeric(long length, _)
              && 0 < length
              && length <= YEAR;
      case PART_OF -> !call.arguments().get(1).equals(new Term.Symbol("year"));
      default -> false;
    };
  }
}
