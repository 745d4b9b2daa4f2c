package dev.tallymark.oracle.random;

import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;

/**
 * Cases from a seed. All have the same schema and depots; clocks are a few milliseconds, and other
 * domains as small. Most of the programs are accepted. The others are refused for a reason that
 * docs/language.md gives, such as an unbounded need or a private value that would leave.
 */
public final class RandomCases {
  /** Every private value starts with this. */
  public static final String PRIVATE = "SIGNER-";

  public static final String SCHEMA = World.SCHEMA;

  /** The same schema, with every column that holds parcels blinded. */
  public static final String BLINDED_SCHEMA =
      SCHEMA
          .lines()
          .map(
              line ->
                  line.startsWith(".stream")
                      ? line.replaceAll("\\b(parcel|item|container): symbol", "$0 blinded")
                      : line)
          .collect(Collectors.joining("\n", "", "\n"));

  /** In a {@linkplain #blinded blinded case}, this is in parcels that nothing but facts name. */
  public static final String BLINDED = "UNLISTED";

  private RandomCases() {}

  /** The case over {@link #BLINDED_SCHEMA}. Programs that name the parcel "c" no longer find it. */
  public static Case blinded(Case open) {
    List<Event> history =
        open.history().stream()
            .map(event -> event instanceof Fact fact ? withUnlistedParcel(fact) : event)
            .toList();
    return new Case(
        BLINDED_SCHEMA, open.statics(), open.depots(), open.program(), open.since(), history);
  }

  private static Fact withUnlistedParcel(Fact fact) {
    List<Object> values =
        fact.values().stream().map(value -> value.equals("c") ? "c-" + BLINDED : value).toList();
    return new Fact(fact.stream(), fact.depot(), fact.clock(), values);
  }

  public static Case of(long seed) {
    return generate(seed, World.ALL_STREAMS);
  }

  /**
   * As {@link #of}, with numbers near the ends of 64 bits, infinities and NaN, text that is not
   * ASCII, arithmetic in bounds and thresholds, and aggregates wherever an expression may stand.
   */
  public static Case extreme(long seed) {
    var chance = new Chance(seed, true);
    return around(new Programs(chance, World.ALL_STREAMS).text(), chance, World.LAST);
  }

  /** As {@link #around}, with the data of {@link #extreme}. */
  public static Case extremeAround(String program, long seed) {
    return around(program, new Chance(seed, true), World.LAST);
  }

  /** For a real depot, which stamps the facts of a late stream itself. */
  public static Case withoutLateStreams(long seed) {
    return generate(seed, World.STREAMS);
  }

  /** The program of {@link #of}, with a history that is eight times as long. */
  public static Case lengthy(long seed) {
    var chance = new Chance(seed);
    return around(new Programs(chance, World.ALL_STREAMS).text(), chance, 8 * World.LAST);
  }

  /** As {@link #around}, with a history like that of {@link #lengthy}. */
  public static Case lengthyAround(String program, long seed) {
    return around(program, new Chance(seed), 8 * World.LAST);
  }

  /** Random data for a given program over {@link #SCHEMA}. */
  public static Case around(String program, long seed) {
    return around(program, new Chance(seed), World.LAST);
  }

  /**
   * Facts that could still follow, most of them at the first millisecond that is open.
   *
   * @param closed how far a stream (first) is closed at a depot (second)
   */
  public static List<Fact> continuation(
      Case subject, long seed, ToLongBiFunction<String, String> closed) {
    var chance = new Chance(seed, subject.facts().stream().anyMatch(Extremes::isExtreme));
    var facts = new ArrayList<Fact>();
    int most = chance.among(List.of(1, 2, 4));
    for (Shape stream : read(subject.program())) {
      for (String depot : subject.depots()) {
        long through = closed.applyAsLong(stream.name(), depot);
        for (int i = chance.between(0, most); i > 0 && through != Event.FOR_EVER; i--) {
          long clock =
              through < 0
                  ? chance.between(0, World.LAST)
                  : through + (chance.percent(70) ? 1 : chance.between(2, 6));
          facts.add(World.fact(chance, stream, depot, clock));
        }
      }
    }
    return facts;
  }

  private static Case generate(long seed, List<Shape> streams) {
    var chance = new Chance(seed);
    return around(new Programs(chance, streams).text(), chance, World.LAST);
  }

  private static Case around(String program, Chance chance, int last) {
    long since = chance.percent(25) ? chance.between(1, 6) : 0;
    List<Event> history = Histories.of(chance, read(program), last);
    return new Case(SCHEMA, World.statics(chance), World.DEPOTS, program, since, history);
  }

  private static List<Shape> read(String program) {
    return World.ALL_STREAMS.stream()
        .filter(s -> program.contains(s.name() + "(") || program.contains(s.name() + "{"))
        .toList();
  }
}
