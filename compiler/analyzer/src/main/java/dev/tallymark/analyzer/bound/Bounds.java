package dev.tallymark.analyzer.bound;

import dev.tallymark.analyzer.bound.Linear.Floor;
import dev.tallymark.analyzer.bound.Linear.Leaf;
import dev.tallymark.analyzer.bound.Linear.Unit;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Derives upper bounds, in terms of what is known, from a conjunction of inequalities.
 *
 * <p>A lower bound on {@code x} is an upper bound on {@code -x}, so one rule serves for both. Every
 * limit here drops bounds and never invents one, which can only widen a need.
 */
public final class Bounds {
  /** The most leaves that a bound may have. */
  public static final int MAX_SIZE = 12;

  /** The most buckets within one another. Deeper chains are costly and seldom comparable. */
  private static final int MAX_DEPTH = 8;

  private static final int MAX_BOUNDS = 8;
  private static final int MAX_CHOICES = 32;

  /** How many bounds each inference may try, on average, before the search stops where it is. */
  private static final int FUEL_PER_INFERENCE = 12;

  /** A unit or its negative. */
  private record Side(Unit unit, int sign) {}

  /**
   * @param used the inferences behind it. None is applied twice, so no cycle is lapped.
   */
  private record Bound(Linear term, BitSet used) {}

  /** {@code target <= combine(an upper bound of each input)}, with {@code combine} monotone. */
  private record Inference(
      int source, Side target, List<Linear> inputs, Function<List<Linear>, Linear> combine) {}

  private final Function<Term, Optional<Term>> known;
  private final Set<Unit> units = new HashSet<>();
  private final Map<Side, List<Bound>> bounds = new HashMap<>();
  private final List<Inference> inferences = new ArrayList<>();
  private final Map<Side, List<Integer>> readers = new HashMap<>();
  private final LinkedHashSet<Integer> pending = new LinkedHashSet<>();
  private int sources;
  private int fuel = 200;

  /**
   * @param known gives a term as one over the known variables, if they fix its value
   */
  public Bounds(Function<Term, Optional<Term>> known) {
    this.known = known;
  }

  /** Assumes {@code left + gap <= right}. */
  public void assume(Linear left, long gap, Linear right) {
    try {
      assumeAtMostZero(left.plus(gap).minus(right));
    } catch (ArithmeticException tooLarge) {
      // Leaving an inequality out is always safe.
    }
  }

  /** Terms over the known variables that are each at least this one. */
  public List<Linear> above(Linear term) {
    term.parts().keySet().forEach(this::introduce);
    while (!pending.isEmpty() && fuel > 0) {
      infer(inferences.get(pending.removeFirst()));
    }
    pending.clear();
    fuel = Math.max(fuel, 0);
    List<Linear> found =
        Order.least(
            current(term).stream().map(Bound::term).filter(t -> t.size() <= MAX_SIZE).toList());
    return found.stream()
        .filter(bound -> found.stream().noneMatch(other -> onlyAddsTo(bound, other)))
        .toList();
  }

  /**
   * Whether a bound is another one plus something that the inequalities keep from being negative.
   * So {@code x = t + w} and {@code c <= t} give {@code 2 * x - c} beside {@code x}. It never
   * decides, but {@link Order} cannot know that, and it would breed in every rule that follows.
   */
  private boolean onlyAddsTo(Linear bound, Linear other) {
    if (other.isConstant() || bound.parts().equals(other.parts()) || !bound.includes(other)) {
      return false;
    }
    try {
      return current(other.minus(bound)).stream()
          .anyMatch(excess -> excess.term.isConstant() && excess.term.constant() <= 0);
    } catch (ArithmeticException tooLarge) {
      return false;
    }
  }

  private void assumeAtMostZero(Linear sum) {
    if (sum.parts().size() > MAX_SIZE) {
      return;
    }
    sum.parts().keySet().forEach(this::introduce);
    int source = sources++;
    sum.parts()
        .forEach(
            (unit, factor) ->
                add(
                    new Inference(
                        source,
                        new Side(unit, Long.signum(factor)),
                        List.of(sum.without(unit).times(-1)),
                        rest -> divided(rest.getFirst(), Math.abs(factor)))));
  }

  private void add(Inference inference) {
    for (Linear input : inference.inputs) {
      for (var part : input.parts().entrySet()) {
        introduce(part.getKey());
        var side = new Side(part.getKey(), Long.signum(part.getValue()));
        readers.computeIfAbsent(side, _ -> new ArrayList<>()).add(inferences.size());
      }
    }
    fuel += FUEL_PER_INFERENCE;
    pending.add(inferences.size());
    inferences.add(inference);
  }

  /** States what a unit's own form says about it. */
  private void introduce(Unit unit) {
    if (!units.add(unit)) {
      return;
    }
    Linear self = Linear.of(unit);
    switch (unit) {
      case Floor(var inner, var width) -> {
        assume(self, 0, inner);
        assume(inner, 1 - width, self);
      }
      case Leaf(Term.Numeric _) -> {}
      case Leaf(var term) -> {
        Optional<Linear> value = known.apply(term).map(Linear::of);
        for (int sign = -1; sign <= 1 && value.isPresent(); sign += 2) {
          offer(new Side(unit, sign), new Bound(value.get().times(sign), new BitSet()));
        }
        if (term instanceof Term.Call call
            && call.arguments().stream().allMatch(a -> Linear.isInteger(a.type()))) {
          introduce(unit, call, value.isPresent());
        }
        PeriodEdge.of(unit).ifPresent(edge -> introduce(unit, edge, value.isPresent()));
      }
    }
  }

  private void introduce(Unit unit, Term.Call call, boolean known) {
    Linear self = Linear.of(unit);
    List<Linear> arguments = call.arguments().stream().map(Linear::of).toList();
    long divisor = arguments.getLast().isConstant() ? arguments.getLast().constant() : 0;
    if (Order.isExtreme(unit)) {
      int sign = call.functor() == Functor.MAX ? 1 : -1;
      List<Linear> signed = arguments.stream().map(argument -> argument.times(sign)).toList();
      signed.forEach(argument -> assume(argument, 0, self.times(sign)));
      introduceClamp(self.times(sign), call, sign);
      if (!known) {
        add(
            new Inference(
                sources++,
                new Side(unit, sign),
                signed,
                each -> each.stream().reduce(Order::max).orElseThrow()));
      }
    } else if (call.functor() == Functor.DIVIDE && divisor > 0) {
      assume(arguments.getFirst(), 1 - divisor, self.times(divisor));
      if (!known) {
        add(
            new Inference(
                sources++,
                new Side(unit, 1),
                List.of(arguments.getFirst()),
                dividend -> quotient(dividend.getFirst(), divisor)));
      }
    } else if (call.functor() == Functor.MODULO && divisor > 0 && !known) {
      assume(self, 1, Linear.of(divisor));
      assume(Linear.of(-divisor), 1, self);
    } else if (call.functor() == Functor.BUCKET) {
      assume(self, 0, arguments.getFirst());
      assume(arguments.getFirst().minus(self), 1, arguments.getLast());
    }
  }

  /**
   * {@code max(low, min(high, x))} never exceeds {@code high}, if {@code low} does not. The edge of
   * a period in a zone from a table has this form.
   */
  private void introduceClamp(Linear signed, Term.Call extreme, int sign) {
    Functor opposite = extreme.functor() == Functor.MAX ? Functor.MIN : Functor.MAX;
    for (Term argument : extreme.arguments()) {
      if (argument instanceof Term.Call inner && inner.functor() == opposite) {
        inner.arguments().stream()
            .map(limit -> Linear.of(limit).times(sign))
            .filter(limit -> Order.atMost(signed, limit))
            .forEach(limit -> assume(signed, 0, limit));
      }
    }
  }

  /** An edge rises with its time, and the time lies between the two edges of its period. */
  private void introduce(Unit unit, PeriodEdge edge, boolean known) {
    Linear self = Linear.of(unit);
    int source = sources++;
    for (int sign : new int[] {1, -1}) {
      if (!known) {
        add(
            new Inference(
                source,
                new Side(unit, sign),
                List.of(edge.time().times(sign)),
                time -> edge.at(time.getFirst().times(sign)).times(sign)));
      }
    }
    assume(edge.lineBelow(), 0, self);
    assume(self, 0, edge.lineAbove());
    // An inference bounds one unit, so the exact rule is for a time that is one unit and a
    // constant.
    Linear time = edge.time();
    if (time.parts().size() == 1 && time.parts().containsValue(1L)) {
      Unit timeUnit = time.parts().keySet().iterator().next();
      int sign = edge.isStart() ? 1 : -1;
      add(
          new Inference(
              source,
              new Side(timeUnit, sign),
              List.of(self.times(sign)),
              bound ->
                  edge.oppositeAt(bound.getFirst().times(sign))
                      .plus(-time.constant())
                      .times(sign)));
    }
  }

  private void infer(Inference inference) {
    for (List<Bound> choice : choices(inference.inputs.stream().map(this::current).toList())) {
      BitSet used = union(choice);
      if (!used.get(inference.source)) {
        fuel--;
        used.set(inference.source);
        try {
          Linear term = inference.combine.apply(choice.stream().map(Bound::term).toList());
          if (inference.target.unit instanceof Floor floor) {
            term = term.floor(floor.width());
          }
          offer(inference.target, new Bound(shortened(term), used));
        } catch (ArithmeticException tooLarge) {
          // Leaving a bound out is always safe.
        }
      }
    }
  }

  private void offer(Side side, Bound bound) {
    List<Bound> held = bounds.computeIfAbsent(side, _ -> new ArrayList<>());
    if (bound.term.size() > MAX_SIZE
        || held.stream().anyMatch(other -> Order.atMost(other.term, bound.term))
        // A contradiction: the body has no binding. Its need stays as it was written.
        || Order.excess(bound.term, Linear.of(side.unit).times(side.sign)) < 0) {
      return;
    }
    held.removeIf(other -> Order.atMost(bound.term, other.term));
    held.add(bound);
    held.sort(Comparator.comparingInt(each -> each.term.size()));
    if (held.size() <= MAX_BOUNDS || !held.removeLast().equals(bound)) {
      pending.addAll(readers.getOrDefault(side, List.of()));
    }
  }

  /** The upper bounds of a sum that its units' present bounds give. */
  private List<Bound> current(Linear sum) {
    var options = new ArrayList<List<Bound>>();
    sum.parts()
        .forEach(
            (unit, factor) ->
                options.add(bounds.getOrDefault(new Side(unit, Long.signum(factor)), List.of())));
    List<Long> factors = List.copyOf(sum.parts().values());
    var found = new ArrayList<Bound>();
    for (List<Bound> choice : choices(options)) {
      try {
        Linear term = Linear.of(sum.constant());
        for (int i = 0; i < choice.size(); i++) {
          term = term.plus(choice.get(i).term.times(Math.abs(factors.get(i))));
        }
        found.add(new Bound(shortened(term), union(choice)));
      } catch (ArithmeticException tooLarge) {
        // Leaving a bound out is always safe.
      }
    }
    return found;
  }

  /** A long chain of buckets gives up its exactness, and stays a bound. */
  private static Linear shortened(Linear term) {
    return (term.size() <= MAX_SIZE && term.depth() <= MAX_DEPTH) || term.relaxed().equals(term)
        ? term
        : shortened(term.relaxed());
  }

  private static List<List<Bound>> choices(List<List<Bound>> options) {
    List<List<Bound>> choices = List.of(List.of());
    for (List<Bound> next : options) {
      var longer = new ArrayList<List<Bound>>();
      for (int i = 0; i < Math.min(MAX_CHOICES, choices.size() * next.size()); i++) {
        var choice = new ArrayList<>(choices.get(i / next.size()));
        choice.add(next.get(i % next.size()));
        longer.add(choice);
      }
      choices = longer;
    }
    return choices;
  }

  private static BitSet union(List<Bound> bounds) {
    var used = new BitSet();
    bounds.forEach(bound -> used.or(bound.used));
    return used;
  }

  /** An upper bound of {@code x}, given that {@code x * factor <= term}. */
  private static Linear divided(Linear term, long factor) {
    if (factor == 1) {
      return term;
    }
    if (term.parts().values().stream().anyMatch(own -> own % factor != 0)) {
      return quotient(term, factor);
    }
    var parts = new LinkedHashMap<>(term.parts());
    parts.replaceAll((_, own) -> own / factor);
    return new Linear(parts, Math.floorDiv(term.constant(), factor));
  }

  private static Linear quotient(Linear term, long divisor) {
    return term.isConstant()
        ? Linear.of(term.constant() / divisor)
        : Linear.of(Linear.call(Functor.DIVIDE, term.toTerm(), Linear.number(divisor)));
  }
}
