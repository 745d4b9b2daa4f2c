package dev.tallymark.engine.query;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Binds an aggregate's result. A costly one is remembered for others with equal outer values. */
final class Aggregation extends Level {
  private static final int WORTH_REMEMBERING = 4;
  private static final int MOST_REMEMBERED = 1 << 18;

  private static final int BYTES_REMEMBERED = 128;

  private final Machine machine;
  private final Folding folding;
  private final @Nullable WindowFold sliding;
  private final LongPredicate taker;
  private final Accumulator accumulator;
  private final @Nullable RankSearch search;
  private final Type resultType;
  private final Check[] naming;
  private final int[] outer;
  private final int result;
  private final Map<WordsKey, OptionalLong> memo;
  private final WordsKey group;
  private @Nullable OptionalLong remembered;
  private boolean hasGroup;
  private boolean slides;
  private long work;

  /**
   * The body's results are the variables that tell bindings apart, and then the target. The result
   * depends on the registers {@code outer} alone, of which {@code naming} fills some.
   */
  Aggregation(
      Machine machine,
      Literal.Aggregate aggregate,
      Query body,
      Function<Accumulator, @Nullable WindowFold> slidingInto,
      Check[] naming,
      int[] outer,
      int result) {
    this.machine = machine;
    this.naming = naming;
    this.outer = outer;
    this.result = result;
    resultType = aggregate.result().type();
    Type termType = aggregate.target().map(Term::type).orElse(Type.NUMBER);
    accumulator = new Accumulator(machine, aggregate.fold(), termType);
    search = RankSearch.of(aggregate);
    if (search != null) {
      machine.countCode(RankSearch.BYTES);
    }
    memo = machine.memo(outer.length);
    group = new WordsKey(outer.length);
    boolean firstIsGreatest =
        aggregate.fold() == Literal.Fold.MAX
            && (termType == Type.TIME || termType == Type.NUMBER)
            && aggregate.body().stream()
                .anyMatch(
                    l ->
                        l instanceof Literal.Atom atom
                            && body.descendBy(
                                atom.arguments().indexOf(aggregate.target().orElseThrow())));
    folding = new Folding(machine, body, accumulator.ignoresRepeats());
    sliding = firstIsGreatest ? null : slidingInto.apply(accumulator);
    LongConsumer add = search == null ? accumulator::add : search::add;
    taker =
        term -> {
          add.accept(term);
          return !firstIsGreatest;
        };
  }

  boolean movesAWindow() {
    return sliding instanceof MovingFold;
  }

  int result() {
    return result;
  }

  @Override
  @Nullable Level expect(long[] registers, @Nullable Match known) {
    return folding.body().expect(known);
  }

  @Override
  void open(long[] registers) {
    machine.spend(outer.length / Machine.WORDS_PER_FUEL);
    hasGroup = Check.all(naming, registers);
    group.load(registers, outer);
    remembered = hasGroup ? memo.get(group) : null;
    if (remembered == null) {
      accumulator.reset();
      if (search != null) {
        search.reset();
      }
      work = 0;
      slides = sliding != null && sliding.start(registers);
      if (!slides) {
        folding.body().start();
      }
    }
  }

  @Override
  Outcome next(long[] registers) {
    OptionalLong value = remembered;
    if (value == null) {
      if (!fold(registers)) {
        return Outcome.PAUSED;
      }
      if (slides && requireNonNull(sliding).hasGivenUp()) {
        slides = false;
        folding.body().start();
        return next(registers);
      }
      while (!slides && search != null && search.wantsAnotherReading()) {
        folding.body().start();
        if (!fold(registers)) {
          return Outcome.PAUSED;
        }
      }
      if (sliding != null && slides) {
        value = sliding.result();
      } else {
        value = search == null ? accumulator.result(resultType) : search.result();
        if (sliding != null) {
          sliding.noteReading(registers, accumulator.count(), work);
        }
      }
      remember(value);
    }
    finished = true;
    registers[result] = value.orElse(0);
    return value.isPresent() ? Outcome.FOUND : Outcome.DONE;
  }

  private boolean fold(long[] registers) {
    long fuel = machine.fuel();
    boolean isDone = sliding != null && slides ? sliding.fold(registers) : folding.read(taker);
    work += fuel - machine.fuel();
    return isDone;
  }

  private void remember(OptionalLong value) {
    if (hasGroup && work > WORTH_REMEMBERING) {
      if (memo.size() == MOST_REMEMBERED
          || machine.pages().isCrowdedBy((long) BYTES_REMEMBERED * memo.size())) {
        memo.clear();
      }
      memo.put(group.copy(), value);
    }
  }
}
