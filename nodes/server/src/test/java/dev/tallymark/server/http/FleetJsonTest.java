package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Health;
import dev.tallymark.node.RunawayGuard;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.SiteStatus;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.view.TwinView;
import dev.tallymark.tally.view.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Two shards. Of the first, t0 is current and t1 recovers; of the second, only t0 has replied. */
class FleetJsonTest {
  private static final long NOW = 1_000_000;

  private final Schema schema =
      Language.schema(new Source("", ".stream scan(depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private final View view = view();
  private final Genesis genesis = new Genesis(schema, Map.of(), OptionalLong.empty(), view.fleet());

  @Test
  void aDepotIsAsFarAsAnyTwinHasHeard() {
    JsonNode json = new FleetJson(view, genesis, NOW, Set.of()).json();
    assertThat(json.at("/leading/scan").asLong()).isEqualTo(900);
    assertThat(
            json.get("depots")
                .valueStream()
                .map(depot -> depot.get("depot").asString() + " " + depot.get("behind_ms")))
        .containsExactly("first 0", "gone 0", "never null", "slow 400", "unheard null");
    assertThat(json.at("/depots/3/closes/scan/since").asLong()).isEqualTo(NOW - 500);
    assertThat(json.at("/depots/3/late_facts").asLong()).isEqualTo(2);
    assertThat(json.at("/depots/2/closes/scan/through").isNull()).isTrue();
  }

  @Test
  void sitesThatStandStillTogetherAreBehindTheClock() {
    String reader = ".decl o(t: time) .output o o(t) :- scan{at: t}.";
    JsonNode json = standingAt(500_000, 500_000, reader, OptionalLong.of(5000));

    assertThat(json.at("/depots/0/overdue").toString()).isEqualTo("[\"scan\"]");
    assertThat(json.at("/depots/0/behind_ms").asLong()).isEqualTo(495_000);
    assertThat(json.at("/depots/1").has("overdue")).as("a reference that nobody reads").isFalse();
    assertThat(standingAt(500_000, 500_000, reader, OptionalLong.empty()).findValues("overdue"))
        .isEmpty();
  }

  @Test
  void anOfficeThatIsReadIsBehindTheDepots() {
    String reader = ".decl o(t: time) .output o o(t) :- scan{at: t}, account{} @ t.";
    JsonNode manual = standingAt(900_000, 100_000, reader, OptionalLong.empty());
    assertThat(manual.at("/depots/1/behind_ms").asLong()).isEqualTo(800_000);
    assertThat(manual.at("/due/account").asLong()).isEqualTo(900_000);

    JsonNode wall = standingAt(NOW - 5000, Time.NEVER, reader, OptionalLong.of(5000));
    assertThat(wall.findValues("overdue").toString()).isEqualTo("[[\"account\"]]");
    assertThat(wall.at("/depots/1/behind_ms").isNull()).isTrue();
  }

  /** A depot and the office, whose closes have not moved for a minute. */
  private static JsonNode standingAt(
      long depot, long office, String program, OptionalLong allowance) {
    Schema withReference =
        Language.schema(
                new Source(
                    "",
                    ".stream scan(depot: symbol owner, at: time clock)\n.reference account(c: symbol key, at: time clock)"))
            .orElseThrow();
    var sites = new TreeMap<String, Site>();
    var heard = new ArrayList<TwinView.Depot>();
    Map.of("d000", depot, "office", office)
        .forEach(
            (name, through) -> {
              SiteStatus status = name.equals("office") ? SiteStatus.OFFICE : SiteStatus.ORDINARY;
              sites.put(
                  name,
                  new Site(
                      name,
                      0,
                      "a",
                      "b",
                      List.of(),
                      OptionalLong.empty(),
                      OptionalLong.of(Time.NEVER),
                      status));
              var close = new TwinView.Close(new Mark(through, 0), 60_000);
              heard.add(new TwinView.Depot(name, 0, 0, 0, 0, Collections.nCopies(4, close)));
            });
    var fleet =
        new Fleet(
            1,
            sites,
            List.of("t0"),
            List.of(List.of("t0")),
            new TreeMap<>(Map.of("p", new Deployment(1, "p", program, 0))),
            new TreeMap<>(),
            Retention.FOR_EVER);
    var view =
        new View(
            fleet,
            new TreeMap<>(),
            new TreeMap<>(),
            List.of(new TreeMap<>(Map.of("t0", twin(true, heard, 0, 0)))),
            Map.of(),
            List.of(),
            new TreeMap<>(),
            Set.of());
    return new FleetJson(
            view, new Genesis(withReference, Map.of(), allowance, fleet), NOW, Set.of())
        .json();
  }

  @Test
  void aTwinsRecoveryIsMeasuredAgainstTheOthers() {
    JsonNode json = new FleetJson(view, genesis, NOW, Set.of()).json();
    assertThat(json.get("twins").valueStream().map(twin -> twin.get("state").asString()))
        .containsExactly("current", "catching up", "current", "unreachable");
    assertThat(json.at("/twins/1/entries").asLong()).isEqualTo(10);
    assertThat(json.at("/twins/1/entries_known").asLong()).isEqualTo(50);
  }

  @Test
  void costsAddUpOverShardsButNotOverTwins() {
    assertThat(
            CostsJson.of(view, new Quotas(1_000, 2_000, 40), NOW, Set.of())
                .at("/programs/0/cost")
                .toString())
        .isEqualTo(
            "{\"work\":130,\"state_bytes\":13,\"work_owed\":7,\"work_quota\":1000,\"output_owed\":0,\"output_quota\":2000}");
  }

  private static View view() {
    var sites = new TreeMap<String, Site>();
    for (String depot : List.of("first", "gone", "never", "slow", "unheard")) {
      sites.put(
          depot,
          new Site(
              depot, 0, "a", "b", List.of(), OptionalLong.empty(), OptionalLong.of(Time.NEVER)));
    }
    var fleet =
        new Fleet(
            1,
            sites,
            List.of("t0", "t1", "t2"),
            List.of(List.of("t0", "t1"), List.of("t0", "t2")),
            new TreeMap<>(Map.of("p", new Deployment(1, "p", "", 0))),
            new TreeMap<>(),
            Retention.FOR_EVER);
    var all =
        List.of(
            depot("first", 900),
            depot("gone", Time.FOR_EVER),
            depot("never", Time.NEVER),
            depot("slow", 500));
    return new View(
        fleet,
        new TreeMap<>(Map.of("t0", new Health.Serving(), "t1", new Health.NotServing("behind"))),
        new TreeMap<>(),
        List.of(
            new TreeMap<>(
                Map.of(
                    "t0",
                    twin(true, all, 100, 5),
                    "t1",
                    twin(false, List.of(depot("slow", 100)), 20, 0))),
            new TreeMap<>(Map.of("t0", twin(true, all, 30, 7)))),
        Map.of(1L, new View.Output(0, Time.NEVER, Optional.empty())),
        List.of(),
        new TreeMap<>(),
        Set.of());
  }

  private static TwinView twin(boolean current, List<TwinView.Depot> depots, long work, long owed) {
    return new TwinView(
        current,
        0,
        depots,
        List.of(new TwinView.Cost(1, new RunawayGuard.Bill(work, work / 10, owed, 0))));
  }

  /** Its other numbers follow from how far it has closed. */
  private static TwinView.Depot depot(String name, long through) {
    long number = Math.clamp(through, 0, 1_000);
    return new TwinView.Depot(
        name,
        0,
        number / 10,
        number / 10,
        0,
        List.of(
            new TwinView.Close(new Mark(through, 40), number),
            new TwinView.Close(new Mark(through, 2), number)));
  }
}
