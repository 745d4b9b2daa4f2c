package dev.tallymark.oracle.random;

import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongBiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Gives a random case a lateness, and has some of its facts come after their closes. */
public final class LateCases {
  private static final List<Integer> LATENESS_MILLIS = List.of(0, 1, 2, 4, 4, 9, 30);
  private static final int LATE_PERCENT = 40;

  private record Lane(String stream, String depot) {}

  private final Map<Lane, Long> closes = new HashMap<>();
  private final List<Event> history = new ArrayList<>();

  private LateCases() {}

  /** The lateness is stated by the schema, by the program or by both. */
  public static Case of(Case punctual, long seed) {
    var random = new SplittableRandom(seed ^ 0x1A7E);
    String schema = punctual.schema();
    String program = punctual.program();
    boolean inSchema = random.nextBoolean();
    if (inSchema) {
      schema = schema.replaceAll("(?m)^\\.stream.*", "$0 late " + lateness(random) + "ms");
    }
    if (!inSchema || program.contains("_late") || random.nextInt(4) == 0) {
      program = withLateness(program, random);
    }
    List<Event> history = new LateCases().delayed(punctual.history(), random);
    return new Case(
        schema, punctual.statics(), punctual.depots(), program, punctual.since(), history);
  }

  /** The program with a {@code .late} for each stream. */
  public static String withLateness(String program, RandomGenerator random) {
    return World.STREAMS.stream()
        .map(stream -> ".late " + stream.name() + " " + lateness(random) + "ms\n")
        .collect(Collectors.joining("", program + "\n", ""));
  }

  public static boolean hasLateness(Case subject) {
    return subject.schema().contains(") late ") || subject.program().contains(".late ");
  }

  /** As {@link RandomCases#continuation}, with late facts that are stamped as early as can be. */
  public static List<Fact> continuation(
      Case subject, long seed, ToLongBiFunction<String, String> closed) {
    var random = new SplittableRandom(seed);
    String read = subject.program().replaceAll("\\b(scan|move|pack)[({]", "$0 $1_late(");
    var facts = new ArrayList<Fact>();
    for (Fact fact : RandomCases.continuation(subject.withProgram(read), seed, closed)) {
      var row = new ArrayList<>(fact.values());
      World.STREAMS.stream()
          .filter(stream -> stream.late().name().equals(fact.stream()))
          .forEach(
              stream -> row.set(stream.anchor(), fact.clock() - Math.max(1, lateness(random))));
      facts.add(new Fact(fact.stream(), fact.depot(), fact.clock(), List.copyOf(row)));
    }
    return facts;
  }

  private static int lateness(RandomGenerator random) {
    return LATENESS_MILLIS.get(random.nextInt(LATENESS_MILLIS.size()));
  }

  /** The history's own late facts are left out, since no depot would have stamped them so. */
  private List<Event> delayed(List<Event> events, RandomGenerator random) {
    var isLate = new HashMap<Fact, Boolean>();
    var offline = new LinkedHashSet<Fact>();
    for (Event event : events) {
      if (event instanceof Event.Close close) {
        close(close);
        if (!close.stream().endsWith("_late") && random.nextBoolean()) {
          close(new Event.Close(close.stream() + "_late", close.depot(), close.through()));
        }
      } else if (event instanceof Fact fact && !fact.stream().endsWith("_late")) {
        if (!isLate.containsKey(fact) && random.nextInt(100) < LATE_PERCENT) {
          isLate.put(fact, true);
          offline.add(fact);
        } else if (!isLate.computeIfAbsent(fact, _ -> false)) {
          history.add(fact);
        }
      }
      offline.removeIf(fact -> random.nextInt(3) == 0 && uploads(fact));
    }
    offline.forEach(this::uploads);
    return List.copyOf(history);
  }

  private void close(Event.Close close) {
    String source = close.stream().replace("_late", "");
    // A companion that is closed far ahead of its stream would make every late fact too late.
    long through =
        source.equals(close.stream())
            ? close.through()
            : Math.min(close.through(), closed(source, close.depot()));
    if (through > closed(close.stream(), close.depot())) {
      closes.put(new Lane(close.stream(), close.depot()), through);
      history.add(new Event.Close(close.stream(), close.depot(), through));
    }
  }

  /** Stamps the fact as a depot does, unless its time is still open or nothing can be kept. */
  private boolean uploads(Fact fact) {
    String companion = fact.stream() + "_late";
    long closed = closed(fact.stream(), fact.depot());
    if (closed < fact.clock() || closed == Event.FOR_EVER) {
      return false;
    }
    var row = new ArrayList<>(fact.values());
    row.add(closed + 1);
    history.add(new Fact(companion, fact.depot(), closed + 1, List.copyOf(row)));
    return true;
  }

  private long closed(String stream, String depot) {
    return closes.getOrDefault(new Lane(stream, depot), Event.NEVER);
  }
}
