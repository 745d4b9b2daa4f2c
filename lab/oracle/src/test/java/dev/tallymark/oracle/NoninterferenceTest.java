package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs a depot's stage twice, on facts that differ only in their private values. The second run
 * renames them one to one and keeps the constants that a program may name, so no allowed comparison
 * can tell. All that leaves must then be the same bytes in the same order, and so must the meters.
 */
class NoninterferenceTest {
  private static final int PROGRAMS = Integer.getInteger("noninterference.programs", 600);
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", SnoopingPrograms.SCHEMA)).orElseThrow();
  private static final Roster DEPOT = new Roster(List.of("d0"));

  private static final List<Long> OTHER_PINS =
      List.of(0L, 1L, 2L, 4L, 5L, 9L, 11L, -1L, 1L << 40, Long.MIN_VALUE, Long.MAX_VALUE);

  /** One of each form that the engine has for symbols, and some that are public values too. */
  private static final List<String> OTHER_HOLDERS =
      List.of(
          "",
          "a",
          "z",
          "4",
          "ann",
          "жук",
          "Alexandra",
          "PK000000012345",
          "a long card number",
          "Wolfeschlegelsteinhausen",
          "x".repeat(300),
          "\0");

  private static final List<String> CARDS = List.of("a", "PK000000012345", "a long card number");
  private static final Map<String, List<byte[]>> STATICS =
      Map.of(
          "twin", LongStream.range(0, 12).mapToObj(n -> Values.encode(List.of(n, n))).toList(),
          "known", OTHER_HOLDERS.stream().map(name -> Values.encode(List.of(name))).toList());

  @Test
  void privateValuesThatNoAllowedComparisonTellsApartLeaveTheSameBytes() throws IOException {
    assertNoLeaks(LocalWork.AT_DEPOTS, PROGRAMS);
  }

  @Test
  void theSameHoldsWhenLocalWorkIsLeftToTheShards() throws IOException {
    assertNoLeaks(LocalWork.ON_SHARDS, PROGRAMS / 3);
  }

  private void assertNoLeaks(LocalWork localWork, int programs) throws IOException {
    var leaks = new ArrayList<String>();
    int accepted = 0;
    int sending = 0;
    for (int seed = 0; seed < programs; seed++) {
      String program = new SnoopingPrograms(new Random(31L * seed * seed + seed)).next();
      var layout = new Layout.Fleet(2, localWork);
      Optional<Plan> plan = Compiler.compile(SCHEMA, new Source("snoop", program), layout).value();
      if (plan.isEmpty()) {
        continue;
      }
      accepted++;
      List<String> first = observe(plan.get(), seed, new Random(seed));
      List<String> second = observe(plan.get(), seed, new Random(~seed));
      sending += first.stream().anyMatch(line -> line.startsWith("send")) ? 1 : 0;
      if (!first.equals(second)) {
        leaks.add("seed %d: %s\n%s".formatted(seed, difference(first, second), program));
      }
    }
    assertThat(leaks.stream().limit(2)).as("%d of %d leak", leaks.size(), accepted).isEmpty();
    assertThat(sending).as("programs that were accepted and sent").isGreaterThan(programs / 4);
    assertThat(accepted).as("programs that were accepted").isLessThan(programs * 9 / 10);
  }

  /**
   * @param seed chooses the public values, which private values are equal, and when to restart
   * @param renaming chooses the private values themselves
   */
  private static List<String> observe(Plan plan, int seed, Random renaming) throws IOException {
    var random = new Random(seed);
    List<Long> pins = renamed(SnoopingPrograms.PINS, OTHER_PINS, renaming);
    List<String> holders = renamed(SnoopingPrograms.HOLDERS, OTHER_HOLDERS, renaming);
    var seen = new ArrayList<String>();
    Engine.Sink sink =
        (send, tuple) -> {
          var bytes = new Out();
          tuple.write(bytes);
          seen.add("send " + send + " " + HexFormat.of().formatHex(bytes.toBytes()));
        };
    var setup = new Engine.Setup(SCHEMA, plan.stages().getFirst(), STATICS, 0);
    Engine engine = Engines.create(setup, sink);
    for (long hour = 0; hour < 4; hour++) {
      for (int facts = 0; facts < 5; facts++) {
        List<Object> fact =
            List.of(
                CARDS.get(random.nextInt(CARDS.size())),
                "d0",
                4 * hour + random.nextInt(4),
                (long) random.nextInt(5),
                pins.get(random.nextInt(6)),
                holders.get(random.nextInt(6)));
        engine.fact(0, Values.encode(fact));
      }
      Cut cut = Cut.level(DEPOT, SCHEMA.streams().size(), hour < 3 ? 4 * hour + 3 : Time.FOR_EVER);
      engine.advance(cut);
      while (!engine.run(50)) {
        seen.add("pause");
      }
      seen.add("undefined " + engine.undefinedResults());
      seen.add("holdups " + engine.holdups(cut));
      seen.add("work " + engine.work());
      if (!plan.stages().getFirst().stateless()) {
        seen.add("state " + engine.stateBytes());
      }
      if (random.nextInt(4) == 0) {
        var saved = new ByteArrayOutputStream();
        engine.save(saved);
        engine = Engines.restore(setup, sink, new ByteArrayInputStream(saved.toByteArray()));
      }
    }
    return seen;
  }

  private static <T> List<T> renamed(List<T> fixed, List<T> others, Random renaming) {
    var shuffled = new ArrayList<>(others);
    Collections.shuffle(shuffled, renaming);
    return Stream.concat(fixed.stream(), shuffled.stream()).toList();
  }

  private static String difference(List<String> first, List<String> second) {
    if (!sorted(first).equals(sorted(second))) {
      return "different tuples leave";
    }
    int at = 0;
    while (first.get(at).equals(second.get(at))) {
      at++;
    }
    return "`" + first.get(at) + "` became `" + second.get(at) + "`";
  }

  private static List<String> sorted(List<String> seen) {
    return seen.stream().filter(line -> line.startsWith("send")).sorted().distinct().toList();
  }
}
