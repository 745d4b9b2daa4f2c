package dev.tallymark.engine.run;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.query.Accumulator;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Query;
import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that is folded as its rows come, so that they need not be kept until it is decided.
 * It serves a {@link Step.Decide} whose aggregate ranges over one table, grouped by some columns.
 *
 * <p>Each group has rows {@code (group..., slot, value)}. A count, a whole sum, a minimum or a
 * maximum uses one slot. A float sum must be exact, so each rounding error goes to the next slot.
 */
final class RunningAggregate implements Holder {
  /** Holds the sum of the infinities and NaNs, apart from the finite terms. */
  private static final long NOT_FINITE = -1;

  private final Machine machine;
  private final Aggregate aggregate;
  private final Type valueType;
  private final LongBinaryOperator combine;
  private final Store totals;
  private final Index byGroup;
  private final int slotColumn;
  private final int valueColumn;
  private final long[] tuple;
  private final @Nullable Expiry expiry;

  RunningAggregate(
      Machine machine, Aggregate aggregate, Function<Store, @Nullable Expiry> expiring) {
    this.machine = machine;
    this.aggregate = aggregate;
    valueType = term(aggregate).type();
    combine = Accumulator.combiner(machine, aggregate.fold(), valueType);
    var types = new ArrayList<>(aggregate.outer().stream().map(Term::type).toList());
    slotColumn = types.size();
    valueColumn = slotColumn + 1;
    types.addAll(List.of(Type.NUMBER, valueType));
    totals = new Store(types, false, machine.pages());
    byGroup = totals.index(IntStream.range(0, slotColumn).toArray(), slotColumn);
    tuple = new long[types.size()];
    expiry = expiring.apply(totals);
  }

  /**
   * The one atom of an aggregate to which each row adds at most one term, in a group that it names.
   */
  static Optional<Atom> source(Aggregate aggregate) {
    List<Literal> others =
        aggregate.body().stream().filter(l -> !(l instanceof Comparison)).toList();
    if (others.size() != 1 || !(others.getFirst() instanceof Atom atom)) {
      return Optional.empty();
    }
    Set<Variable> columns = Variables.of(atom);
    var distinguishing = new HashSet<>(aggregate.over());
    distinguishing.addAll(aggregate.outer());
    boolean fits =
        aggregate.fold().isDistributive()
            && term(aggregate).type() != Type.SYMBOL
            && columns.containsAll(aggregate.outer())
            && (ignoresRepeats(aggregate) || distinguishing.containsAll(columns));
    return fits ? Optional.of(atom) : Optional.empty();
  }

  static boolean ignoresRepeats(Aggregate aggregate) {
    return aggregate.fold() == Literal.Fold.MIN || aggregate.fold() == Literal.Fold.MAX;
  }

  /** A wait that is met no sooner, and that uses none of these variables. */
  static Wait without(Set<Variable> gone, Wait wait) {
    List<Term> through =
        wait.through().stream()
            .filter(time -> Collections.disjoint(Variables.of(time), gone))
            .toList();
    if (!(wait instanceof Wait.Close(var stream, var owners, _))) {
      return new Wait.Ticks(through);
    }
    Set<Variable> naming =
        switch (owners) {
          case Wait.Every _, Wait.AllBut _ -> Set.of();
          case Wait.One(var depot) -> Variables.of(depot);
          case Wait.Group(_, var body) -> Variables.of(body);
        };
    return new Wait.Close(
        stream, Collections.disjoint(naming, gone) ? owners : new Wait.Every(), through);
  }

  /** What {@link #add} wants of each binding of the aggregate's body: its group, and its term. */
  List<Term> inputs() {
    return Stream.<Term>concat(aggregate.outer().stream(), Stream.of(term(aggregate))).toList();
  }

  /** An aggregate with the same result, over the totals, if a body knows them by this name. */
  Aggregate reading(String relation) {
    var value = new Variable("running value", valueType);
    List<Variable> own = List.of(new Variable("running slot", Type.NUMBER), value);
    List<Term> row = Stream.<Term>concat(aggregate.outer().stream(), own.stream()).toList();
    return new Aggregate(
        aggregate.result(),
        ignoresRepeats(aggregate) ? aggregate.fold() : Literal.Fold.SUM,
        Optional.of(value),
        own,
        aggregate.outer(),
        List.of(new Atom(relation, row, aggregate.span())),
        aggregate.span());
  }

  void add(Query binding) {
    System.arraycopy(binding.results(), 0, tuple, 0, slotColumn);
    long term = binding.results()[slotColumn];
    boolean floatSum = valueType == Type.FLOAT && aggregate.fold() == Literal.Fold.SUM;
    if (floatSum && Double.isFinite(Double.longBitsToDouble(term))) {
      addExactly(Double.longBitsToDouble(term));
      return;
    }
    long slot = floatSum ? NOT_FINITE : 0;
    int row = find(slot);
    put(row, slot, row == Rows.NONE ? term : combine.applyAsLong(tuple[valueColumn], term));
  }

  /** Dekker's error-free sum, slot by slot. A slot that the term would overflow is passed by. */
  private void addExactly(double term) {
    double rest = term;
    for (long slot = 0; rest != 0; slot++) {
      int row = find(slot);
      double held = row == Rows.NONE ? 0 : Double.longBitsToDouble(tuple[valueColumn]);
      double sum = held + rest;
      if (Double.isFinite(sum)) {
        rest = Math.abs(held) >= Math.abs(rest) ? rest - (sum - held) : held - (sum - rest);
        put(row, slot, Values.bits(sum));
      }
      machine.spend(1);
    }
  }

  private int find(long slot) {
    int row = byGroup.first(tuple, slot);
    return row != Rows.NONE && tuple[slotColumn] == slot ? row : Rows.NONE;
  }

  private void put(int row, long slot, long value) {
    if (row != Rows.NONE) {
      totals.update(row, valueColumn, value, Time.NEVER, Need.NOTHING);
      return;
    }
    tuple[slotColumn] = slot;
    tuple[valueColumn] = value;
    int added = totals.add(tuple, Time.NEVER, Need.NOTHING);
    totals.publish(added);
    if (expiry != null) {
      // A group that is spent already has no candidate left to read it, and goes at once.
      expiry.admit(added);
    }
  }

  private static Term term(Aggregate aggregate) {
    return aggregate.target().orElse(new Term.Numeric(1, Type.NUMBER));
  }

  @Override
  public Store store() {
    return totals;
  }

  @Override
  public @Nullable Waiting waiting() {
    return expiry == null ? null : expiry.waiting();
  }

  @Override
  public void restore(long[] saved, long stamp, Need need) {
    int row = totals.add(saved, stamp, need);
    totals.publish(row);
    if (expiry != null) {
      expiry.restore(row);
    }
  }
}
