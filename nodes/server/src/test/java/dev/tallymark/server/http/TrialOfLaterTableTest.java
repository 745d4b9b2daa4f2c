package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Modules;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.server.Json;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrialOfLaterTableTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(depot: symbol owner, at: time clock)
                  .static region(name: symbol)"""))
          .orElseThrow();
  private static final String SEEN =
      ".decl seen(name: symbol) .output seen seen(r) :- scan(_, _), region(r).";

  /** K36. */
  @Test
  void aTrialReadsTheTableThatIsInForceAtItsFacts() {
    var genesis =
        new Genesis(
            SCHEMA,
            Map.of("region", rows("north")),
            OptionalLong.empty(),
            SmallFleet.genesis(SCHEMA, 1, 0, 2, 1).fleet());
    assertThat(trial(genesis)).contains("north");

    var world = new World(1);
    var catalog = new FakeCatalog(world, genesis);
    world.start("t0", catalog::at).call(genesis.knownStatics()::follow);
    var table = new StaticTable(2, 100, "admin", 0, StaticTable.Rows.of("region", rows("south")));
    var put = new Change.ScheduleRuns(Optional.empty(), Optional.of(table), List.of(), List.of());
    assertThat(catalog.apply(put)).isEqualTo(Catalog.Outcome.CHANGED);
    world.run(1_000);
    assertThat(genesis.statics().get(table.rows().name())).hasSize(1);

    assertThat(trial(genesis))
        .as("a trial reads the table in force")
        .contains("south")
        .doesNotContain("north");
    assertThat(trial(genesis, SEEN, 100)).contains("north").doesNotContain("south");
    assertThat(trial(genesis, SEEN, 100, 101)).contains("north", "south");

    // It becomes final under the later table, though its fact is earlier.
    String quiet =
        ".decl seen(name: symbol) .output seen seen(r) :- scan(_, t), !{ scan(_, u), t < u, u <= t + 50 }, region(r).";
    assertThat(trial(genesis, quiet, 50)).contains("north").doesNotContain("south");
    assertThat(trial(genesis, quiet, 51)).contains("south").doesNotContain("north");
    // The founding table waits for 50 ms, and the later one for 10.
    String shorter =
        quiet
            .replace("!{", "n = count : { region(\"south\") }, !{")
            .replace("t + 50", "t + 50 - 40 * n");
    assertThat(trial(genesis, shorter, 60))
        .contains("south", "\"catch_up\":true")
        .doesNotContain("north");
    assertThat(trial(genesis, ".output region")).contains("south").doesNotContain("north");
    assertThat(genesis.knownStatics().newest("region")).containsExactlyElementsOf(rows("south"));
  }

  private static List<byte[]> rows(String region) {
    return List.of(Values.encode(List.of(region)));
  }

  private static String trial(Genesis genesis) {
    return trial(genesis, SEEN, 200);
  }

  private static String trial(Genesis genesis, String source, long... times) {
    var scans = LongStream.of(times).mapToObj(at -> Map.of("depot", "d000", "at", at)).toList();
    return new Drafts(genesis)
        .trial(
            Modules.NONE.link(new Source("draft.dl", source)),
            Json.tree(Map.of("source", source, "facts", Map.of("scan", scans))),
            TimeRule.MILLISECONDS,
            () -> {});
  }
}
