package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Programs that differ in their constants share arrangements, and still get only right answers. */
class UnionOfFiltersTest {
  private static final int HOURS = 80;

  /** Each of these scans is an answer, since no parcel has two. */
  private static final String LAST =
      """
      .decl last(parcel: symbol) .output last
      last(p) :- scan{parcel: p, at: t, %1$s}, !{ scan{parcel: p, at: u, %1$s}, t < u, u <= t + 100h }.
      """;

  private static final String WITH_ROUTE =
      """
      .decl last(parcel: symbol, route: symbol) .output last
      last(p, r) :- scan{parcel: p, at: t, route: r, %1$s}, !{ scan{parcel: p, at: u, %1$s}, t < u, u <= t + 100h }.
      """;

  private static final List<String> STATUSES = List.of("a", "b", "c", "d");
  private static final int EACH = HOURS / STATUSES.size();

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final List<Envelope> sent = new ArrayList<>();

  UnionOfFiltersTest() {
    for (int hour = 1; hour <= HOURS; hour++) {
      fleet.scan("p" + hour, "d000", hour * HOUR, STATUSES.get(hour % STATUSES.size()));
      fleet.close(hour * HOUR, "d000", "d001");
    }
    fleet.settle();
    fleet.world.network().tap(sent::add);
  }

  @Test
  void eachRowIsSentOnceThoughTheUnionsAreMerged() {
    List<Deployment> programs = Stream.of("a", "b", "c").map(this::ofStatus).toList();

    assertThat(rowsSent().mapToInt(Item.Rows::count).sum()).isEqualTo(3 * EACH);
    sent.clear();
    STATUSES.forEach(status -> fleet.scan("new " + status, "d000", 90 * HOUR, status));
    closeAll();

    assertThat(rowsSent().map(Item.Rows::arrangement).distinct()).hasSize(1);
    assertThat(parcelsSent()).containsExactly("new a", "new b", "new c");
    programs.forEach(one -> assertThat(fleet.answers("t0", one)).hasSize(EACH + 1));
  }

  @Test
  void aScanThatPassesSeveralFiltersTravelsOnce() {
    Deployment byRoute = add("by_route", "status: \"a\", route: \"r\"", 0);
    Deployment byDepot = add("by_other_route", "status: \"a\", route: \"q\"", 0);
    Deployment any = add("any", "status: s, route: \"r\"", 0);
    Deployment ofA = add("of_a", "status: \"a\", route: r", 0);
    sent.clear();

    fleet.scan("new", "d000", 90 * HOUR, "a");
    closeAll();

    assertThat(parcelsSent()).containsExactly("new");
    assertThat(Stream.of(byRoute, byDepot, any, ofA).map(one -> fleet.answers("t0", one).size()))
        .containsExactly(EACH + 1, 0, HOURS + 1, EACH + 1);
  }

  @Test
  void theRowsOfARemovedProgramStopAndAreFetchedForTheNextThatNeedsThem() {
    ofStatus("a");
    remove(ofStatus("b"));
    sent.clear();

    fleet.scan("meanwhile", "d000", 90 * HOUR, "b");
    fleet.settle();
    assertThat(rowsSent()).isEmpty();
    Deployment again = ofStatus("b");
    closeAll();

    assertThat(fleet.answers("t0", again)).hasSize(EACH + 1);
  }

  @Test
  void aFurtherReaderOfAUnionDoesNotHaveItsFiltersSentAgain() {
    ofStatus("a");
    ofStatus("an unusual status");
    sent.clear();

    Deployment further = add("further", "status: \"a\"", 0);
    fleet.scan("new", "d000", 90 * HOUR, "a");
    closeAll();

    assertThat(fleet.answers("t0", further)).hasSize(EACH + 1);
    assertThat(sent)
        .filteredOn(message -> message.topic() == Topic.FLOW_REPLY)
        .noneMatch(message -> new String(message.body(), UTF_8).contains("an unusual status"));
  }

  @Test
  void aColumnThatNobodyReadsStopsAndItsBlanksAreNeverTakenForValues() {
    String routes =
        """
        .decl last(parcel: symbol, route: symbol) .output last
        last(p, r) :- scan{parcel: p, at: t, route: r}, !{ scan{parcel: p, at: u}, t < u, u <= t + 100h }.
        """;
    Deployment wider = deploy("wider", routes, 0);
    deploy("plain", LAST.replace(", %1$s", ""), 0);
    remove(wider);
    sent.clear();

    fleet.scan("meanwhile", "d000", 90 * HOUR, "b");
    fleet.settle();
    assertThat(rowsSent().map(rows -> Values.decode(rows.rows())))
        .containsExactly(List.of("meanwhile", 90 * HOUR, ""));
    Deployment again = deploy("again", routes, 0);
    closeAll();

    assertThat(fleet.answers("t0", again)).hasSize(HOURS + 1).contains(List.of("meanwhile", "r"));
  }

  @Test
  void aRowLosesTheColumnOfARemovedReaderThoughOtherRowsKeepIt() {
    Deployment ofA = deploy("a", WITH_ROUTE.formatted("status: \"a\""), 0);
    Deployment removed = deploy("b", WITH_ROUTE.formatted("status: \"b\""), 0);
    Deployment ofB = ofStatus("b");
    remove(removed);
    sent.clear();

    STATUSES.forEach(status -> fleet.scan("new " + status, "d000", 90 * HOUR, status));
    fleet.settle();

    assertThat(rowsSent().map(rows -> Values.decode(rows.rows())))
        .containsExactly(
            List.of("new a", 90 * HOUR, "r", "a"), List.of("new b", 90 * HOUR, "", "b"));
    Deployment again = deploy("again", WITH_ROUTE.formatted("status: \"b\""), 0);
    closeAll();
    assertThat(fleet.answers("t0", ofA)).hasSize(EACH + 1).contains(List.of("new a", "r"));
    assertThat(fleet.answers("t0", ofB)).hasSize(EACH + 1);
    assertThat(fleet.answers("t0", again)).hasSize(EACH + 1).contains(List.of("new b", "r"));
  }

  @Test
  void narrowReadersThatOutlastABroadOneLoseEachOthersColumnsAndMatchNoBlank() {
    Deployment broad = add("broad", "status: s, route: r", 0);
    Deployment ofA = ofStatus("a");
    Deployment withoutRoute = add("without_route", "route: \"\"", 0);
    remove(broad);
    sent.clear();

    fleet.scan("new", "d000", 90 * HOUR, "a");
    closeAll();

    assertThat(rowsSent().map(rows -> Values.decode(rows.rows())))
        .singleElement()
        .satisfies(row -> assertThat(row).contains("new").doesNotContain("r"));
    assertThat(fleet.answers("t0", ofA)).hasSize(EACH + 1);
    assertThat(fleet.answers("t0", withoutRoute)).isEmpty();
  }

  @Test
  void aRowLacksTheColumnsOfReadersThatBeginLater() {
    deploy("later", WITH_ROUTE.formatted("status: \"a\""), 200 * HOUR);
    Deployment removed = deploy("removed", WITH_ROUTE.formatted("status: \"a\""), 0);
    ofStatus("a");
    remove(removed);
    sent.clear();
    fleet.scan("new", "d000", 90 * HOUR, "a");
    fleet.settle();

    assertThat(rowsSent().flatMap(rows -> Values.decode(rows.rows()).stream()))
        .contains("new")
        .as("a row from before the only reader of routes")
        .doesNotContain("r");
  }

  @Test
  void theBlanksBeforeAColumnsFirstReaderAreNeverTakenForValues() {
    String routes = WITH_ROUTE.replace(", %1$s", "");
    deploy("later", routes, 60 * HOUR);
    deploy("plain", LAST.replace(", %1$s", ""), 0);

    Deployment older = deploy("older", routes, 0);
    closeAll();

    assertThat(fleet.answers("t0", older)).hasSize(HOURS).allMatch(row -> row.contains("r"));
  }

  @Test
  void aNewColumnIsNotFetchedForTheLongerLookBackOfOthers() {
    deploy("plain", LAST.replace(", %1$s", ""), 0);
    sent.clear();

    Deployment later = deploy("later", WITH_ROUTE.replace(", %1$s", ""), 61 * HOUR);
    closeAll();

    assertThat(routesSent()).isEqualTo(HOURS - 60);
    assertThat(fleet.answers("t0", later)).hasSize(HOURS - 60).allMatch(row -> row.contains("r"));
  }

  @Test
  void norAnOldOneForFactsThatItsReaderHasDoneWith() {
    String routes = WITH_ROUTE.replace(", %1$s", "").replace("100h", "30h");
    Deployment elder = deploy("elder", routes, 0);
    sent.clear();

    Deployment plain = deploy("plain", LAST.replace(", %1$s", ""), 0);
    assertThat(routesSent()).isEqualTo(30);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    closeAll();

    assertThat(fleet.answers("t0", elder)).hasSize(HOURS).allMatch(row -> row.contains("r"));
    assertThat(fleet.answers("t0", plain)).hasSize(HOURS);
  }

  @Test
  void aFilterIsCompleteOnlyFromItsOwnSince() {
    fleet.catalog.setDown(true);
    fleet.catalog.apply(new Change.AddProgram("old", LAST.formatted("status: \"a\""), 0, true));
    fleet.catalog.apply(
        new Change.AddProgram("young", LAST.formatted("status: \"b\""), 60 * HOUR, true));
    fleet.catalog.setDown(false);
    fleet.world.run(15_000);

    Deployment older = ofStatus("b");
    closeAll();

    assertThat(fleet.answers("t0", older)).hasSize(EACH);
  }

  @Test
  void aProgramThatLacksOnlyOlderRowsEndsOnTheArrangementThatWasThere() {
    String everyScan = LAST.replace(", %1$s", "");
    deploy("young", everyScan, 40 * HOUR);
    long first = rowsSent().findFirst().orElseThrow().arrangement();
    Deployment older = deploy("older", everyScan.replace("100h", "1h"), 0);
    sent.clear();

    fleet.scan("new", "d000", 90 * HOUR, "a");
    closeAll();

    assertThat(rowsSent().map(Item.Rows::arrangement)).containsExactly(first);
    assertThat(fleet.answers("t0", older)).hasSize(HOURS + 1);
  }

  @Test
  void aRestartedTwinStillKnowsWhichRowsAUnionLacks() {
    Deployment before = ofStatus("a");
    ofStatus("b");
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    fleet.catalog.apply(new Change.AddProgram("c", LAST.formatted("status: \"c\""), 0, true));
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    closeAll();

    assertThat(fleet.answers("t0", before)).hasSize(EACH);
    assertThat(fleet.answers("t0", program("c"))).hasSize(EACH);
  }

  @Test
  void unionsAreMergedWholeAfterTheirFactsHaveExpired() {
    Deployment old = ofStatus("a");
    fleet.catalog.apply(
        new Change.Retain(OptionalLong.of(10 * HOUR), OptionalLong.of(1_000 * HOUR)));
    assertThat(fleet.world.runUntil(() -> fleet.member("d000-a").node().log().start() > 0, 120_000))
        .isTrue();

    Deployment young = add("young", "status: \"b\"", 75 * HOUR);
    sent.clear();
    STATUSES.forEach(status -> fleet.scan("new " + status, "d000", 90 * HOUR, status));
    closeAll();

    assertThat(rowsSent().map(Item.Rows::arrangement).distinct()).hasSize(1);
    assertThat(fleet.answers("t0", old)).hasSize(EACH + 1);
    assertThat(fleet.answers("t0", young))
        .containsExactlyInAnyOrder(List.of("p77"), List.of("new b"));
  }

  @Test
  void noMergeGivesALaterProgramTheRowsOfASiteThatIsWrittenOff() {
    fleet.scan("burnt", "d001", 90 * HOUR, "a");
    Deployment before = ofStatus("a");
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.world.run(20_000);
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(20_000);

    add("other", "status: \"b\"", 85 * HOUR);
    Deployment later = add("later", "status: \"a\"", 85 * HOUR);
    fleet.scan("new", "d000", 90 * HOUR, "a");
    fleet.close(300 * HOUR, "d000");
    fleet.world.run(15_000);

    assertThat(fleet.answers("t0", before)).contains(List.of("burnt"));
    assertThat(fleet.answers("t0", later)).containsExactly(List.of("new"));
  }

  @Test
  void oldRowsHoldUpNoLiveSeal() {
    Deployment live = ofStatus("a");
    sent.clear();
    Runnable mend = fleet.world.network().lose(UnionOfFiltersTest::isBackfill);
    Deployment late = ofStatus("b");
    closeAll();

    assertThat(fleet.answers("t0", live)).hasSize(EACH);
    assertThat(fleet.answers("t0", late)).isEmpty();
    sent.removeIf(UnionOfFiltersTest::isBackfill);
    assertThat(rowsSent()).isEmpty();
    mend.run();
    fleet.world.run(60_000);
    assertThat(fleet.answers("t0", late)).hasSize(EACH);
  }

  private Deployment ofStatus(String status) {
    return add("of_" + status, "status: \"%s\"".formatted(status), 0);
  }

  private Deployment add(String name, String constants, long since) {
    return deploy(name, LAST.formatted(constants), since);
  }

  private Deployment deploy(String name, String source, long since) {
    fleet.catalog.apply(new Change.AddProgram(name, source, since, true));
    fleet.world.run(15_000);
    return program(name);
  }

  private Deployment program(String name) {
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private void remove(Deployment program) {
    fleet.catalog.apply(new Change.RemoveProgram(program.origin()));
    fleet.settle();
  }

  private void closeAll() {
    fleet.close(300 * HOUR, "d000", "d001");
    fleet.world.run(15_000);
  }

  /** Each live entry of these logs has one fact. */
  private Stream<Object> parcelsSent() {
    return rowsSent().map(rows -> Values.decode(rows.rows()).getFirst());
  }

  private long routesSent() {
    return rowsSent()
        .flatMap(rows -> Values.decode(rows.rows()).stream())
        .filter("r"::equals)
        .count();
  }

  /** To one of the twins. */
  private Stream<Item.Rows> rowsSent() {
    return sent.stream()
        .filter(message -> message.topic() == Topic.FLOW && message.to().equals("t0"))
        .flatMap(SharedArrangementTest::itemsFromDepot)
        .map(Item.Rows.class::cast);
  }

  private static boolean isBackfill(Envelope message) {
    return message.topic() == Topic.FLOW && Route.read(new In(message.body())).isBackfill();
  }
}
