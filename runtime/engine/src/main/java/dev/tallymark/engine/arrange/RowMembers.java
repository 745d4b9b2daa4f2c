package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.WindowedCount;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.row.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the members that one row gives to a {@link WindowedCount}. It computes what it can. For the
 * rest it asks a stateless engine, once for each value of the question's inputs in a window, and
 * for each row whose arithmetic fails.
 */
final class RowMembers {
  private static final int FUEL_PER_TURN = 4_096;

  /**
   * What only an engine can tell of a member.
   *
   * @param labels in the form of {@link Values}
   * @param owners the depots that its total waits for, unless the question names one
   */
  record Outcome(int number, ByteBuffer labels, Depots owners) {}

  /** An engine's answer. {@code values} are the question's, if the row gives a member. */
  record Verdict(List<Outcome> outcomes, List<Object> values) {}

  /** A question over the columns of one arrangement. Equal ones have equal totals. */
  record Compiled(
      List<Filter> filters,
      Term window,
      List<BatchExpression> values,
      int groupValues,
      Optional<List<BatchExpression>> inputs,
      Optional<BatchExpression> depot,
      Depots others) {
    static Compiled of(WindowedCount.Question question, ArrangedTable table) {
      Function<Term, BatchExpression> compile = term -> table.compile(term, question.row());
      return new Compiled(
          table.compile(question.filters(), question.row()),
          Substitution.by(clock -> new Variable("", clock.type())).apply(question.window()),
          question.values().stream().map(compile).toList(),
          question.group().size(),
          question.inputs().map(inputs -> inputs.stream().map(compile).toList()),
          question.depot().map(compile),
          question.others());
    }

    /**
     * An engine can fail in the middle of a row, and rules that compute alike may differ where that
     * overflows.
     */
    boolean mayBeShared() {
      return inputs.isEmpty()
          && Stream.concat(
                  values.stream(),
                  filters.stream().flatMap(one -> Stream.of(one.left(), one.right())))
              .allMatch(one -> one.nodes() == 1);
    }
  }

  private final Depots others;
  private final List<Outcome> unlabelled;
  private final LongFunction<byte[]> rows;
  private final Engine.Setup setup;
  private final String source;
  private final Filter[] filters;
  private final BatchExpression[] values;
  private final BatchExpression @Nullable [] inputs;
  private final Set<ByteBuffer> members = new LinkedHashSet<>();
  private final Set<ByteBuffer> awaited = new LinkedHashSet<>();
  private @Nullable Engine engine;

  /** Takes the verdict on the row that the engine is working on. */
  private @Nullable Consumer<Verdict> asked;

  RowMembers(Engine.Setup ofProgram, ArrangedTable table, ArrangedRead read, Compiled question) {
    others = question.others;
    unlabelled = List.of(new Outcome(0, ByteBuffer.allocate(0), others));
    rows = table.rowReader();
    setup =
        new Engine.Setup(
            ofProgram.schema(),
            read.count().orElseThrow().evaluator(),
            ofProgram.statics(),
            Time.NEVER);
    source = read.relation();
    filters = question.filters.toArray(Filter[]::new);
    values = question.values.toArray(BatchExpression[]::new);
    inputs = question.inputs.map(all -> all.toArray(BatchExpression[]::new)).orElse(null);
  }

  private BatchExpression expression(int number) {
    return number < values.length ? values[number] : requireNonNull(inputs)[number - values.length];
  }

  /**
   * One outcome for each member, or null if the engine needs more turns, and this must be called
   * again.
   *
   * @param words gets the question's values, with words that are exact within the window
   */
  @Nullable List<Outcome> of(
      Segment segment, int row, CountedWindow window, long[] words, RowBatch batch) {
    List<Outcome> known = asked == null ? find(segment, row, window, words, true) : null;
    if (asked == null) {
      return known;
    }
    long before = requireNonNull(engine).work();
    boolean isDone = run(engine);
    batch.work += (engine.work() - before) * RowBatch.VALUES_PER_FUEL;
    if (!isDone) {
      return null;
    }
    asked.accept(takeVerdict(window));
    asked = null;
    return ofEarlier(segment, row, window, words);
  }

  /** A search for holdups survives such a failure, and the program must then meet it itself. */
  private boolean run(Engine evaluator) {
    try {
      return evaluator.run(FUEL_PER_TURN);
    } catch (Runaway | StackOverflowError failure) {
      engine = null;
      asked = null;
      members.clear();
      awaited.clear();
      throw failure;
    }
  }

  /** The same for a row that has been asked about, or that is known to give no member. */
  List<Outcome> ofEarlier(Segment segment, int row, CountedWindow window, long[] words) {
    return find(segment, row, window, words, false);
  }

  long bytes() {
    return engine == null ? 0 : engine.stateBytes();
  }

  long undefinedResults() {
    return engine == null ? 0 : engine.undefinedResults();
  }

  private long wordOf(int number, Segment segment, int row, CountedWindow window) {
    BatchExpression value = expression(number);
    return window.exactWord(value.valueAt(segment, row), value, segment, row);
  }

  private List<Outcome> find(
      Segment segment, int row, CountedWindow window, long[] words, boolean mayAsk) {
    long name = 0;
    try {
      for (int i = 0; i < filters.length; i++) {
        if (!filters[i].passes(segment, row)) {
          return List.of();
        }
      }
      for (int value = 0; value < values.length; value++) {
        words[value] = wordOf(value, segment, row, window);
      }
      if (inputs == null) {
        return unlabelled;
      }
      for (int input = 0; input < inputs.length; input++) {
        long word = wordOf(values.length + input, segment, row, window);
        name = input == 0 ? word : window.pair(name, word);
      }
    } catch (ArithmeticException _) {
      return findByEngineAlone(segment, row, window, words, mayAsk);
    }
    List<Outcome> known = window.verdictOn(name);
    if (known == null && mayAsk) {
      long named = name;
      ask(segment.start() + row, given -> window.noteVerdict(named, given.outcomes));
    }
    return known == null ? List.of() : known;
  }

  private List<Outcome> findByEngineAlone(
      Segment segment, int row, CountedWindow window, long[] words, boolean mayAsk) {
    long position = segment.start() + row;
    Verdict verdict = window.verdictsByPosition.get(position);
    if (verdict == null) {
      if (mayAsk) {
        ask(position, given -> window.verdictsByPosition.put(position, given));
      }
      return List.of();
    }
    for (int value = 0; value < verdict.values.size(); value++) {
      words[value] =
          verdict.values.get(value) instanceof Long number
              ? number
              : wordOf(value, segment, row, window);
    }
    return verdict.outcomes;
  }

  private void ask(long position, Consumer<Verdict> then) {
    if (engine == null) {
      engine =
          Engines.create(
              setup,
              (send, tuple) ->
                  (send == 0 ? members : awaited).add(ByteBuffer.wrap(tuple.values())));
    }
    engine.receive(source, new Tuple(rows.apply(position), 0, Need.NOTHING));
    asked = then;
  }

  private Verdict takeVerdict(CountedWindow window) {
    var depots = new LinkedHashMap<ByteBuffer, List<String>>();
    members.forEach(member -> depots.put(from(values.length, member), new ArrayList<>()));
    awaited.forEach(
        one ->
            requireNonNull(depots.get(from(1, one)))
                .add((String) Values.decode(one.array()).getFirst()));
    var verdict =
        new Verdict(
            depots.entrySet().stream()
                .map(
                    one ->
                        window.outcome(
                            one.getKey(),
                            one.getValue().isEmpty() ? others : Depots.named(one.getValue())))
                .toList(),
            members.isEmpty()
                ? List.of()
                : Values.decode(members.iterator().next().array()).subList(0, values.length));
    members.clear();
    awaited.clear();
    return verdict;
  }

  private static ByteBuffer from(int column, ByteBuffer tuple) {
    byte[] bytes = tuple.array();
    return ByteBuffer.wrap(Arrays.copyOfRange(bytes, Values.offset(bytes, column), bytes.length));
  }
}
