package dev.tallymark.engine.wait;

import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.query.Check;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Scope;
import dev.tallymark.engine.query.Variables;
import dev.tallymark.engine.query.WordsKey;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One {@link Wait}, compiled: for the row in its scope's registers, a time and a gate. */
final class Part {
  private static final int MOST_CACHED = 1 << 16;

  private static final int FUEL_PER_NAME = 16;

  private final Machine machine;
  private final Scope scope;
  private final Gates gates;
  private final int stream;
  private final Check[] computeTimes;
  private final int[] times;

  private final Depots unsearched;

  // Null if the wait is for those. Otherwise its result depends on the inputs alone.
  private final @Nullable DepotSearch depots;
  // Null if the inputs are columns of the row.
  private final @Nullable GroupKey key;
  private final UnpausedSearches searches;
  private final int[] inputs;
  private final boolean awaitsAllIfEmpty;
  private final Long2ObjectOpenHashMap<Optional<Gate>> byWord = new Long2ObjectOpenHashMap<>(2);
  private final Map<WordsKey, Optional<Gate>> byWords = new HashMap<>();
  private @Nullable Gate every;

  Part(Wait wait, Waiting.Context context, Scope scope, Gates gates) {
    this.scope = scope;
    this.gates = gates;
    machine = context.machine();
    var checks = new ArrayList<Check>();
    times = wait.through().stream().mapToInt(term -> scope.compileTime(term, checks)).toArray();
    computeTimes = checks.toArray(Check[]::new);
    stream =
        wait instanceof Wait.Close close
            ? context.schema().streamNumber(close.stream())
            : Gate.TICKS;
    Wait.Owners owners = wait instanceof Wait.Close close ? close.owners() : new Wait.Every();
    unsearched =
        owners instanceof Wait.AllBut(var excluded) ? new Depots.AllBut(excluded) : Depots.ALL;
    List<Literal> body = owners instanceof Wait.Group group ? group.body() : List.of();
    List<Term> depot =
        switch (owners) {
          case Wait.Every _, Wait.AllBut _ -> List.of();
          case Wait.One one -> List.of(one.depot());
          case Wait.Group group -> List.of(group.depot());
        };
    List<String> given =
        Stream.concat(Variables.of(depot), body.stream().flatMap(Variables::of))
            .filter(scope::knows)
            .distinct()
            .toList();
    awaitsAllIfEmpty = Wait.Group.isWholeTable(body, variable -> given.contains(variable.name()));
    searches = context.searches();
    depots =
        depot.isEmpty() ? null : new DepotSearch(context, scope, given, body, depot.getFirst());
    if (depots != null
        && owners instanceof Wait.Group group
        && !given.isEmpty()
        && !body.stream().allMatch(Literal.Atom.class::isInstance)) {
      Scope computed = scope.inner(given);
      key = new GroupKey(context, computed, group);
      inputs = key.words();
      if (body.stream()
          .filter(Literal.Atom.class::isInstance)
          .flatMap(Variables::of)
          .noneMatch(computed::knows)) {
        depots.tryEachDepot(given, body, group.depot());
      }
    } else {
      key = null;
      inputs = given.stream().mapToInt(scope::register).toArray();
    }
  }

  /** {@link Time#NEVER} if there is nothing to wait for. */
  long time() {
    long[] registers = scope.registers();
    machine.spend(computeTimes.length / Machine.WORDS_PER_FUEL);
    if (!Check.all(computeTimes, registers)) {
      return Time.NEVER;
    }
    long least = Time.FOR_EVER;
    for (int time : times) {
      least = Math.min(least, registers[time]);
    }
    return least;
  }

  /** Whether the cut meets it, whichever depots it names. */
  boolean isMetEverywhere(Cut cut) {
    return time() <= (stream == Gate.TICKS ? cut.ticksKnownThrough() : cut.through(stream));
  }

  /** Null if the wait names no depot. */
  @Nullable Gate gate() {
    if (depots == null) {
      return every != null ? every : (every = gates.of(stream, unsearched));
    }
    long[] registers = scope.registers();
    if (key != null) {
      depots.allowForTables();
      if (!key.load(registers)) {
        return find(depots).orElse(null);
      }
    }
    if (byWord.size() + byWords.size() > MOST_CACHED) {
      forgetGates();
    }
    if (inputs.length <= 1) {
      long word = inputs.length == 0 ? 0 : registers[inputs[0]];
      Optional<Gate> gate = byWord.get(word);
      if (gate == null) {
        gate = find(depots);
        byWord.put(word, gate);
      }
      return gate.orElse(null);
    }
    var words = new WordsKey(inputs.length);
    words.load(registers, inputs);
    return byWords.computeIfAbsent(words, _ -> find(depots)).orElse(null);
  }

  void forgetGates() {
    every = null;
    byWord.clear();
    byWords.clear();
  }

  /** Whether rows that differ only in a time may have different depots. */
  boolean hasComputedKey() {
    return key != null;
  }

  private Optional<Gate> find(DepotSearch search) {
    search.allowForTables();
    LongSet symbols = search.find();
    if (symbols.isEmpty()) {
      return awaitsAllIfEmpty ? Optional.of(gates.of(stream, Depots.ALL)) : Optional.empty();
    }
    var names = new TreeSet<String>();
    for (long symbol : symbols.toLongArray()) {
      String name = machine.symbols().text(symbol);
      searches.spend(FUEL_PER_NAME + name.length());
      names.add(name);
    }
    return Optional.of(gates.of(stream, Depots.named(names)));
  }
}
