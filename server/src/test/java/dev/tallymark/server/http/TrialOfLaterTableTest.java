package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.server.Json;
import dev.tallymark.server.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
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
  private static final String REQUEST =
      """
      {"source": ".decl seen(name: symbol) .output seen seen(r) :- scan(_, _), region(r).",
       "facts": {"scan": [{"depot": "d000", "at": 200}]}}""";

  /** K36. */
  @Test
  @KnownBug("reads the table in force")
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

    assertThat(trial(genesis)).as("a trial reads the table in force").contains("south");
  }

  private static List<byte[]> rows(String region) {
    return List.of(Values.encode(List.of(region)));
  }

  private static String trial(Genesis genesis) {
    return new Drafts(genesis).trial(Json.MAPPER.readTree(REQUEST), () -> {});
  }
}
