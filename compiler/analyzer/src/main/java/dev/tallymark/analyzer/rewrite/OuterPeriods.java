package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * A count that uses an outer time only by its period, as in {@code bucket(u, 1h) = bucket(t, 1h)},
 * with that period named outside its braces. It then has a group for each period, and not for each
 * time.
 *
 * @param definitions where one has no value, the count had no member
 */
public record OuterPeriods(List<Literal> definitions, Aggregate count) {
  /** The periods of an outer variable, if any aggregate's result depends on it by those alone. */
  public static List<Term> standingFor(Variable time, Aggregate aggregate) {
    if (time.type() != Type.TIME) {
      return List.of();
    }
    var periods = new LinkedHashSet<Term>();
    List<Literal> without =
        replaced(
            aggregate.body(),
            time,
            period -> {
              periods.add(period);
              return new Term.Numeric(0, period.type());
            });
    Set<Variable> used = Variables.of(without);
    used.addAll(aggregate.over());
    aggregate.target().ifPresent(target -> used.addAll(Variables.of(target)));
    return used.contains(time) ? List.of() : List.copyOf(periods);
  }

  static Optional<OuterPeriods> of(Aggregate count, Namespace names) {
    return count.outer().stream()
        .filter(time -> !standingFor(time, count).isEmpty())
        .findFirst()
        .map(time -> named(time, count, names));
  }

  private static OuterPeriods named(Variable time, Aggregate count, Namespace names) {
    var periods = new LinkedHashMap<Term, Variable>();
    List<Literal> body =
        replaced(
            count.body(),
            time,
            period -> periods.computeIfAbsent(period, _ -> names.fresh("period", period.type())));
    var outer = new ArrayList<>(count.outer());
    outer.remove(time);
    outer.addAll(periods.values());
    var definitions = new ArrayList<Literal>();
    periods.forEach((period, name) -> definitions.add(Literals.equal(name, period)));
    return new OuterPeriods(
        List.copyOf(definitions),
        new Aggregate(
            count.result(),
            count.fold(),
            count.target(),
            count.over(),
            List.copyOf(outer),
            body,
            count.span()));
  }

  private static List<Literal> replaced(
      List<Literal> body, Variable time, Function<Term, Term> name) {
    return body.stream()
        .map(
            literal ->
                literal instanceof Comparison(var operator, var left, var right, var span)
                    ? new Comparison(
                        operator, replaced(left, time, name), replaced(right, time, name), span)
                    : literal)
        .toList();
  }

  /** It looks only into sums, which have no value unless all their parts have. */
  private static Term replaced(Term term, Variable time, Function<Term, Term> name) {
    if (!(term instanceof Term.Call call)) {
      return term;
    }
    if (isPeriodOf(time, call)) {
      return name.apply(call);
    }
    return call.functor() == Functor.ADD || call.functor() == Functor.SUBTRACT
        ? new Term.Call(
            call.functor(),
            call.arguments().stream().map(part -> replaced(part, time, name)).toList(),
            call.type())
        : call;
  }

  private static boolean isPeriodOf(Variable time, Term.Call call) {
    boolean rounds =
        CalendarPeriods.areUsedBy(call)
            || ((call.functor() == Functor.BUCKET || call.functor() == Functor.DIVIDE)
                && call.arguments().getLast() instanceof Term.Numeric(long width, _)
                && width > 0);
    return rounds && call.arguments().getFirst().equals(time) && Variables.of(call).size() == 1;
  }
}
