package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.OfficeFleet.SCHEMA;
import static dev.tallymark.simulator.OfficeFleet.row;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.Recount;
import dev.tallymark.depot.SourceClaim;
import dev.tallymark.depot.SourceState;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The office's part in a fleet, one rule at a time. */
class OfficeTest {
  private static final String TIERS =
      """
      .decl o(p: symbol, k: symbol)
      .output o
      o(p, k) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t.
      """;
  private static final String MISSING =
      """
      .decl o(p: symbol)
      .output o
      o(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1s }.
      """;
  private static final int ACCOUNT = SCHEMA.streamNumber("account");

  private final OfficeFleet fleet = new OfficeFleet(1, 2, 2, 2).withOffice();

  @Test
  void aReadWaitsForTheOfficeThroughJustBeforeItsTimeAndForNoDepot() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    fleet.change("account", false, "ann", 10L, "gold", 1L);
    fleet.send("booked", "p1", "d000", 100L, "ann");
    fleet.close(98, OFFICE);
    assertThat(fleet.rows(tiers)).isEmpty();
    fleet.change("account", false, "ann", 99L, "basic", 1L);
    fleet.change("account", false, "ann", 100L, "silver", 1L);
    fleet.close(99, OFFICE);
    assertThat(fleet.rows(tiers)).containsExactly(List.of("p1", "basic"));
    assertThat(fleet.answers("t0", tiers).getFirst().need())
        .isEqualTo(new Need(List.of(new Need.Part(ACCOUNT, 99, Depots.OFFICE))));
  }

  @Test
  void theDepotsClosesDoNotCloseAReference() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    fleet.change("account", false, "ann", 10L, "gold", 1L);
    fleet.send("booked", "p1", "d000", 100L, "ann");
    fleet.close(1_000, "d000", "d001");
    assertThat(fleet.rows(tiers)).isEmpty();
    assertThat(fleet.nodes.progressOf("t0", tiers)).isEqualTo(Time.NEVER);
  }

  @Test
  void norDoesACloseAheadThatTheCatalogHasOfThem() {
    fleet.change("account", false, "ann", 10L, "gold", 1L);
    List.of("d000", "d001")
        .forEach(
            depot ->
                fleet.call(depot, (node, done) -> node.closeAhead(1_000, Depot.ALL_STREAMS, done)));
    List.of("d000", "d001")
        .forEach(
            depot -> ScriptedFleet.site(depot).forEach(node -> fleet.nodes.member(node).unplug()));
    Deployment then =
        fleet.deploy("then", ".decl o(k: symbol) .output o o(k) :- account{tier: k} @ 500.");
    assertThat(fleet.rows(then)).isEmpty();
    fleet.change("account", false, "ann", 20L, "basic", 1L);
    fleet.close(499, OFFICE);
    assertThat(fleet.rows(then)).containsExactly(List.of("basic"));
  }

  @Test
  void aProgramOfScansNeverWaitsForTheOffice() {
    ScriptedFleet.site(OFFICE).forEach(node -> fleet.nodes.member(node).unplug());
    Deployment missing = fleet.deploy("missing", MISSING);
    fleet.send("scan", "p1", "d000", 100L, "arrive");
    fleet.close(2_000, "d000", "d001");
    assertThat(fleet.rows(missing)).containsExactly(List.of("p1"));
    assertThat(fleet.nodes.progressOf("t0", missing)).isEqualTo(2_000);
  }

  @Test
  void theOfficesClosesBringNoTick() {
    Deployment ticks =
        fleet.deploy(
            "ticks",
            ".decl o(w: time) .output o o(w) :- tick(1s, w), !account{customer: \"ann\"} @ w + 1.");
    fleet.close(5_000, OFFICE);
    fleet.close(1_500, "d000");
    assertThat(fleet.rows(ticks)).containsExactlyInAnyOrder(List.of(0L), List.of(1_000L));
  }

  @Test
  void theLastTicksWaitForAnOfficeThatIsBehindTheDepots() {
    Deployment ticks =
        fleet.deploy(
            "ticks",
            ".decl o(w: time) .output o o(w) :- tick(1s, w), !account{customer: \"ann\"} @ w + 1.");
    fleet.close(500, OFFICE);
    fleet.close(2_000, "d000", "d001");
    fleet.close(Time.FOR_EVER, "d000", "d001");
    assertThat(fleet.rows(ticks)).containsExactly(List.of(0L));
    fleet.close(2_000, OFFICE);
    assertThat(fleet.rows(ticks))
        .containsExactlyInAnyOrder(List.of(0L), List.of(1_000L), List.of(2_000L));
  }

  @Test
  void theOfficeSponsorsNoNewcomer() {
    fleet.close(100, OFFICE);
    fleet.close(5_000, "d000", "d001");
    Runnable heal = fleet.nodes.world.network().isolate(List.of("d000-a", "d001-a"));
    fleet.nodes.catalog.apply(new Change.AddSite("d002", ScriptedFleet.site("d002"), "another"));
    fleet.nodes.startDepot("d002");
    fleet.nodes.world.run(60_000);
    heal.run();
    fleet.nodes.world.run(60_000);
    assertThat(requireNonNull(fleet.nodes.catalog.fleet().sites().get("d002")).joinedAt())
        .hasValue(5_000);
  }

  @Test
  void eachKindOfSiteRefusesTheOthersFacts() {
    assertThat(fleet.append("d000", "account", List.of(row(false, "ann", 1L, "gold", 1L))))
        .isInstanceOf(Depot.Refused.class);
    assertThat(
            fleet.append(
                OFFICE, "scan", List.of(Values.encode(List.of("p1", OFFICE, 1L, "arrive")))))
        .isInstanceOf(Depot.Refused.class);
  }

  @Test
  void aKeyHasOneRowAtATimeAndACallIsAllOrNothing() {
    byte[] gold = row(false, "ann", 10L, "gold", 1L);
    byte[] other = row(false, "bob", 10L, "gold", 1L);
    assertThat(fleet.append(OFFICE, "account", List.of(gold, row(false, "ann", 10L, "basic", 1L))))
        .isEqualTo(new Depot.Conflict(List.of(1)));
    assertThat(fleet.append(OFFICE, "account", List.of(gold, gold)))
        .isInstanceOf(Depot.Acked.class);
    assertThat(fleet.append(OFFICE, "account", List.of(other, row(true, "ann", 10L, "", 0L))))
        .isEqualTo(new Depot.Conflict(List.of(1)));
    fleet.close(10, OFFICE);
    assertThat(fleet.append(OFFICE, "account", List.of(gold, other)))
        .isEqualTo(new Depot.Late(List.of(1)));
    assertThat(fleet.append(OFFICE, "account", List.of(gold))).isInstanceOf(Depot.Acked.class);
    assertThat(fleet.audit("account")).containsExactly(Values.decode(gold));
  }

  @Test
  void aCloseCountsTheChangesUpToItsTime() {
    LongStream.of(Reference.BEGINNING, 5, 10, 11)
        .forEach(at -> fleet.change("account", false, "ann", at, "gold", 1L));
    Deployment then =
        fleet.deploy("then", ".decl o(k: symbol) .output o o(k) :- account{tier: k} @ 11.");
    fleet.close(5, OFFICE);
    fleet.close(10, OFFICE);
    fleet.nodes.settle();
    var recounts = new ArrayList<Optional<Recount>>();
    fleet
        .nodes
        .member("office-a")
        .call(node -> node.recount(ACCOUNT, 10, Optional.empty(), recounts::add));
    fleet.nodes.settle();
    assertThat(recounts.getFirst().orElseThrow().held()).isEqualTo(3);
    assertThat(
            fleet
                .nodes
                .tally("t0")
                .node()
                .evidence(fleet.answers("t0", then).getFirst().seal().orElseThrow()))
        .isEqualTo(
            new Tally.Marks(
                List.of(new Tally.Witness(OFFICE, "account", new Mark(10, 3))), List.of()));
  }

  @Test
  void aSnapshotsClaimHoldsBackEveryCloseOfItsReference() {
    Deployment then =
        fleet.deploy("then", ".decl o(k: symbol) .output o o(k) :- account{tier: k} @ 50.");
    claim("account");
    fleet.change("account", false, "ann", 1L, "gold", 1L);
    fleet.close(100, OFFICE);
    assertThat(fleet.rows(then)).isEmpty();
    assertThat(fleet.change("rate", false, 1L, 100L, 5L)).isInstanceOf(Depot.Late.class);
    claim("");
    fleet.close(100, OFFICE);
    assertThat(fleet.rows(then)).containsExactly(List.of("gold"));
  }

  @Test
  void aSourcesFirstLoadHoldsBackOnlyTheFirstClose() {
    var claims =
        Map.of(
            "first-load/g/accounts", new SourceClaim("account", Time.NEVER),
            "first-load/g/rates", new SourceClaim("rate", Time.NEVER));
    fleet.call(OFFICE, (node, done) -> node.close(1, List.of(ACCOUNT), done));
    fleet.call(
        OFFICE,
        (node, done) -> node.changeSources(new SourceState(Map.of(), Map.of(), claims, 0), done));
    fleet.close(100, OFFICE);
    assertThat(fleet.change("account", false, "ann", 50L, "gold", 1L))
        .isInstanceOf(Depot.Late.class);
    assertThat(fleet.change("rate", false, 1L, 50L, 5L)).isInstanceOf(Depot.Acked.class);
  }

  @Test
  void theWallClockClosesAReferenceOnlyAfterItsFirstSnapshot() {
    fleet.call(OFFICE, (node, done) -> node.setClock(OptionalLong.of(1_000), done));
    fleet.nodes.settle();
    assertThat(fleet.change("account", false, "ann", Reference.BEGINNING, "gold", 1L))
        .isInstanceOf(Depot.Acked.class);
    fleet.call(OFFICE, (node, done) -> node.close(Reference.BEGINNING, List.of(ACCOUNT), done));
    fleet.nodes.settle();
    long past = fleet.nodes.world.wallMillis() - 3_000;
    assertThat(fleet.change("account", false, "bob", past, "gold", 1L))
        .isInstanceOf(Depot.Late.class);
    assertThat(fleet.change("rate", false, 1L, past, 5L)).isInstanceOf(Depot.Acked.class);
  }

  @Test
  void aReaderThatComesAfterScansHaveExpiredSeesEveryUnchangedRow() {
    fleet.change("account", false, "ann", Reference.BEGINNING, "gold", 1L);
    fleet.change("account", false, "bob", 10L, "basic", 1L);
    fleet.send("booked", "p0", "d000", 100L, "ann");
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(16_000), OptionalLong.empty()));
    fleet.close(100_000, OFFICE, "d000", "d001");
    fleet.nodes.world.run(60_000);
    assertThat(fleet.nodes.catalog.fleet().retention().expiredThrough())
        .isGreaterThanOrEqualTo(100);
    Deployment tiers = fleet.deploy("tiers", TIERS, StartPoint.at(100_000), LocalWork.AT_DEPOTS);
    fleet.send("booked", "p1", "d000", 100_500L, "ann");
    fleet.send("booked", "p2", "d001", 100_500L, "bob");
    fleet.close(101_000, OFFICE);
    assertThat(fleet.rows(tiers))
        .containsExactlyInAnyOrder(List.of("p1", "gold"), List.of("p2", "basic"));

    fleet.close(200_000, OFFICE, "d000", "d001");
    fleet.nodes.world.run(60_000);
    String edited = TIERS.replace("@ t", "@ t + 1s");
    assertThat(new Reviser(fleet.nodes, "t0").replace(tiers, edited))
        .isInstanceOf(ReplaceOutcome.Done.class);
    fleet.send("booked", "p3", "d000", 200_500L, "ann");
    fleet.close(210_000, OFFICE, "d000", "d001");
    assertThat(fleet.rows(tiers)).hasSize(3).contains(List.of("p3", "gold"));
  }

  @Test
  void readersShareOneCopy() {
    List<byte[]> rows =
        IntStream.range(0, 20_000)
            .mapToObj(
                i ->
                    row(
                        false,
                        i == 7 ? "customer 7" : Long.toString(new Random(i).nextLong()),
                        Reference.BEGINNING,
                        "gold",
                        new Random(i).nextLong()))
            .toList();
    fleet.append(OFFICE, "account", rows);
    fleet.close(1_000, OFFICE);
    long[] sent = {0};
    fleet
        .nodes
        .world
        .network()
        .tap(
            message ->
                sent[0] +=
                    message.from().startsWith(OFFICE) && message.to().startsWith("t")
                        ? message.body().length
                        : 0);
    fleet.send("booked", "p1", "d000", 500L, "customer 7");
    assertThat(fleet.rows(fleet.deploy("first", TIERS))).hasSize(1);
    long forOne = sent[0];
    List<Deployment> more =
        IntStream.range(1, 20)
            .mapToObj(i -> fleet.deploy("p" + i, TIERS.replace("@ t", "@ t + " + i)))
            .toList();
    more.forEach(reader -> assertThat(fleet.rows(reader)).containsExactly(List.of("p1", "gold")));
    assertThat(forOne).isGreaterThan(200_000);
    assertThat(sent[0] - forOne).isLessThan(forOne / 2);
  }

  private void claim(String reference) {
    var change =
        new SourceState(
            Map.of(),
            Map.of(),
            Map.of("snapshot/account/1", new SourceClaim(reference, Time.NEVER)),
            0);
    fleet.call(OFFICE, (node, done) -> node.changeSources(change, done));
  }
}
