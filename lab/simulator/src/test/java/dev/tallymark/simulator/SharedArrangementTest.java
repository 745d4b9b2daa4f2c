package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the depots send for programs that come to a twin which has an arrangement already. */
class SharedArrangementTest {
  private static final int HOURS = 80;

  /** It reads the route, which {@code missing} does not. */
  private static final String WIDER =
      example("missing").replace("status: s},", "status: s, route: r}, r != \"none\",");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Deployment live = fleet.deploy("live", example("missing"));
  private final List<Envelope> sent = new ArrayList<>();

  SharedArrangementTest() {
    for (int hour = 1; hour <= HOURS; hour++) {
      fleet.scan("p" + hour, "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000", "d001");
    }
    fleet.settle();
    fleet.world.network().tap(sent::add);
  }

  @Test
  void aProgramWhoseRowsAreThereAsksNoDepotForThem() {
    Deployment late = add("late", example("missing").replace("24h }", "12h }"), 60 * HOUR);

    assertThat(fleet.answers("t0", late)).hasSize(HOURS - 12 - 59);
    assertThat(rowsSent()).isEmpty();
  }

  @Test
  void aScanTravelsOnceForAllProgramsAndWithOnlyTheirColumns() {
    add("late", example("missing").replace("24h }", "12h }"), 60 * HOUR);
    add("short", example("missing").replace("24h }", "1h }"), 70 * HOUR);
    fleet.scan("new", "d000", 90 * HOUR, "arrive");
    fleet.settle();

    assertThat(rowsSent()).containsExactly(List.of("new", "d000", 90 * HOUR, "arrive"));
  }

  @Test
  void aNewColumnBringsANewArrangementWhichThenServesEveryone() {
    Deployment wider = add("wider", WIDER, 70 * HOUR);
    fleet.world.run(15_000);
    sent.clear();
    fleet.scan("new", "d000", 90 * HOUR, "arrive");
    fleet.close(200 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", live)).hasSize(HOURS + 1);
    assertThat(fleet.answers("t0", wider)).hasSize(HOURS - 69 + 1);
    assertThat(rowsSent()).containsExactly(List.of("new", "d000", 90 * HOUR, "r", "arrive"));
  }

  @Test
  void aBurstOfDeploysEndsWithOneArrangementThoughOneOfThemKeepsItsRowsForEver() {
    String forEver =
        """
        .decl carried(container: symbol, at: time)
        .output carried
        carried(c, t) :- packed{item: "p1", container: c}, scan{parcel: c, at: t}.""";
    fleet.catalog.apply(new Change.AddProgram("all", forEver, Time.NEVER, true));
    add("wider", WIDER, 50 * HOUR);
    fleet.world.run(15_000);
    sent.clear();
    fleet.scan("new", "d000", 90 * HOUR, "arrive");
    fleet.settle();

    assertThat(rowsSent()).containsExactly(List.of("new", "d000", 90 * HOUR, "r", "arrive"));
  }

  @Test
  void aHistoryThatIsLittleLongerThanTheWindowServesTheNextProgramThatReadsEverything() {
    String longer = example("missing").replace("24h }", "70h }");
    add("first", longer, Time.NEVER);
    fleet.world.run(15_000);
    sent.clear();
    Deployment second = add("second", longer, Time.NEVER);

    assertThat(fleet.answers("t0", second)).hasSize(HOURS - 70);
    assertThat(rowsSent()).isEmpty();
  }

  @Test
  void anArrangementThatOneDepotCannotBackfillHoldsUpNoLiveProgram() {
    fleet.close(200 * HOUR, "d000", "d001");
    fleet.scan("new", "d000", 201 * HOUR, "arrive");
    fleet.close(300 * HOUR, "d001");
    fleet.settle();
    fleet.world.network().isolate(ScriptedFleet.site("d001"));
    Deployment late = add("late", WIDER, 0);
    fleet.close(300 * HOUR, "d000");
    fleet.world.run(15_000);
    assertThat(fleet.answers("t0", live)).hasSize(HOURS + 1);
    assertThat(fleet.answers("t0", late)).isEmpty();

    fleet.world.network().heal();
    fleet.world.run(15_000);
    assertThat(fleet.answers("t0", late)).hasSize(HOURS + 1);
  }

  @Test
  void aNewJoinSkipsOldRowsButNotOneThatComesLate() {
    String source =
        """
        .decl moved(parcel: symbol, at: time)
        .output moved
        moved(p, u) :- scan{parcel: p, depot: d, at: t}, scan{parcel: p, depot: e, at: u}, d != e, t < u, u <= t + 12h.""";
    fleet.scan("old", "d000", 81 * HOUR, "depart");
    fleet.scan("old", "d001", 82 * HOUR, "arrive");
    fleet.scan("under way", "d000", 83 * HOUR, "depart");
    fleet.settle();
    var compiled =
        CompiledProgram.compile(
                ScriptedFleet.SCHEMA, 1, new Source("moved", source), StartPoint.at(90 * HOUR))
            .orElseThrow();
    fleet.catalog.apply(new Change.AddProgram("moved", source, 0, true).with(compiled));
    fleet.settle();
    fleet.scan("under way", "d001", 91 * HOUR, "arrive");
    fleet.scan("overtaken", "d001", 92 * HOUR, "arrive");
    fleet.settle();
    fleet.scan("overtaken", "d000", 84 * HOUR, "depart");

    assertThat(fleet.answers("t0", requireNonNull(fleet.catalog.fleet().programs().get("moved"))))
        .containsExactly(List.of("under way", 91 * HOUR), List.of("overtaken", 92 * HOUR));
  }

  @Test
  void noRowLeavesOnceTheLastReaderHasGone() {
    fleet.catalog.apply(new Change.RemoveProgram(live.origin()));
    fleet.settle();
    fleet.scan("new", "d000", 90 * HOUR, "arrive");
    fleet.settle();

    assertThat(rowsSent()).isEmpty();
  }

  private Deployment add(String name, String source, long since) {
    fleet.catalog.apply(new Change.AddProgram(name, source, since, true));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  /** To one of the twins. Each entry of these logs has one fact. */
  private List<List<Object>> rowsSent() {
    return sent.stream()
        .filter(message -> message.topic() == Topic.FLOW && message.to().equals("t0"))
        .flatMap(SharedArrangementTest::itemsFromDepot)
        .map(item -> Values.decode(((Item.Rows) item).rows()))
        .toList();
  }

  static Stream<Item> itemsFromDepot(Envelope message) {
    var in = new In(message.body());
    return Route.read(in).from() == Route.DEPOT && Forward.read(in) instanceof Forward.Data data
        ? Item.readAll(Squeeze.unpack(data.body())).stream()
        : Stream.empty();
  }
}
