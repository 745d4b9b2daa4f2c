package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.disclose.LedgerTotals;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Token;
import dev.tallymark.node.Health;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.ledger.LedgerMessage;
import dev.tallymark.node.link.DisclosureReplies;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The depots count what leaves them, and keep to the operator's caps. */
class LedgerTest {
  private static final List<String> DEPOTS = List.of("d000", "d001", "d002");

  private final ScriptedFleet fleet = ScriptedFleet.blinded(DEPOTS.size(), 3, 2);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
  private long day;

  @Test
  void twoDepotsCountEachValueOnceHoweverManyTwinsAsk() {
    lose(50);

    assertThat(DEPOTS.stream().map(depot -> totals(depot + "-a", "missing").values()))
        .containsExactlyInAnyOrder(50L, 50L, 0L);
    for (String depot : DEPOTS) {
      assertThat(ledger(depot + "-b")).isEqualTo(ledger(depot + "-a"));
    }
  }

  @Test
  void rowsExtractsAndPartialCountsAreChargedToTheirPrograms() {
    fleet.deploy("unarranged", ScriptedFleet.unarrangedMissing());
    fleet.deploy("late", ScriptedFleet.example("late_per_route"));
    fleet.deploy("customs", ".decl c(at: time)\n.output c\nc(t) :- customs{at: t}.");
    fleet.scans(List.of("a", "b", "c"), "d000", HOUR, "delivered");
    fleet.close(30 * HOUR, "d000");
    fleet.settle();

    assertThat(totals("d000-b", "missing").tuples()).as("three rows, to two twins").isEqualTo(6);
    assertThat(totals("d000-b", "missing").bytes()).isGreaterThan(6L * Token.SHORT_BYTES);
    assertThat(totals("d000-b", "unarranged").tuples()).isPositive();
    assertThat(totals("d000-b", "late").tuples()).isPositive();
    assertThat(totals("d000-b", "customs").tuples()).isZero();
    assertThat(ledger("d001-a")).isEmpty();
  }

  @Test
  void aSiteThatMendsItsDamagedStoresKeepsItsLedger() {
    lose(50);
    for (String depot : DEPOTS) {
      var before = ledger(depot + "-a");
      fleet.settle();
      for (String node : ScriptedFleet.site(depot)) {
        fleet.member(node).disk().keepAsDamaged(Space.FACTS::has);
        fleet.member(node).wipe();
      }
      ScriptedFleet.site(depot).forEach(node -> fleet.member(node).start());
      fleet.settle();

      assertThat(ledger(depot + "-a")).isEqualTo(before);
    }
  }

  @Test
  void aSiteWhoseDisksHaveAllLostTheLedgerGetsItBack() {
    lose(50);
    forgetTheLedgers();

    assertThat(valuesInAllLedgers()).isBetween(100L, 600L);
  }

  @Test
  void whatItDisclosesBeforeThatIsAddedToIt() {
    lose(500);
    Runnable mend =
        fleet
            .world
            .network()
            .lose(
                message ->
                    message.topic() == Topic.LEDGER
                        && message.from().startsWith("t")
                        && LedgerMessage.decode(message.body()).kind() == LedgerMessage.Kind.PAGE);
    forgetTheLedgers();
    lose(1_500);
    assertThat(fleet.answers("t0", missing)).hasSize(2_000);
    mend.run();

    assertThat(valuesInAllLedgers()).as("two depots count each").isGreaterThanOrEqualTo(4_000);
  }

  /** The tally nodes' copies stay within reach, and must not stand in for the partner's. */
  private Runnable partTheMembersLedgers() {
    return fleet
        .world
        .network()
        .lose(
            message ->
                message.topic() == Topic.LEDGER
                    && message.from().startsWith("d")
                    && message.to().startsWith("d"));
  }

  private long valuesInAllLedgers() {
    return DEPOTS.stream()
        .flatMap(depot -> ledger(depot + "-a").values().stream())
        .mapToLong(LedgerTotals::values)
        .sum();
  }

  private void forgetTheLedgers() {
    List<String> members =
        DEPOTS.stream().flatMap(depot -> ScriptedFleet.site(depot).stream()).toList();
    for (String node : members) {
      var copy = fleet.member(node).disk().copy();
      copy.items().keySet().removeIf(Space.LEDGER::has);
      fleet.member(node).restore(copy);
    }
    members.forEach(node -> fleet.member(node).start());
    fleet.settle();
  }

  @Test
  void theLastQuarterOfTheFleetsCapIsKeptBeforeAnyProgramIsCritical() {
    fleet.catalog.apply(new Change.CapDisclosures(DisclosureCap.FLEET, OptionalLong.of(100)));
    lose(45);
    fleet.world.run(10_000);

    assertThat(fleet.catalog.fleet().blinding().cap(DisclosureCap.FLEET).orElseThrow().drawn())
        .isBetween(45L, 75L);
  }

  @Test
  void aMemberWithANewDiskSaysWhileItLacksTheLedger() {
    lose(5);
    Runnable mend = partTheMembersLedgers();
    fleet.member("d000-b").wipe();
    fleet.member("d000-b").start();
    fleet.settle();
    assertThat(fleet.member("d000-b").node().hasLedger()).isFalse();

    mend.run();
    fleet.settle();
    assertThat(fleet.member("d000-b").node().hasLedger()).isTrue();
  }

  @Test
  void andItWaitsForTheLedgerBeforeItServes() {
    lose(5);
    ScriptedFleet.site("d000").forEach(this::refillWhileTheLedgerIsLate);
  }

  private void refillWhileTheLedgerIsLate(String emptied) {
    Runnable mend = fleet.world.network().lose(message -> message.topic() == Topic.LEDGER);
    fleet.member(emptied).wipe();
    fleet.member(emptied).start();
    fleet.world.after(1_000, mend);
    var node = fleet.member(emptied);

    assertThat(fleet.world.runUntil(() -> node.node().health() instanceof Health.Serving, 5_000))
        .isTrue();
    assertThat(node.node().hasLedger()).isTrue();
  }

  @Test
  void aValueIsOnBothDisksBeforeItLeaves() {
    Runnable mend = partTheMembersLedgers();
    lose(5);
    assertThat(fleet.answers("t0", missing)).isEmpty();

    mend.run();
    assertThat(fleet.answers("t0", missing)).hasSize(5);
  }

  @Test
  void aPowerCutAtEveryMemberJustAfterADisclosureUndercountsNothing() {
    fleet.scans(List.of("a", "b", "c"), "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();
    List<String> members =
        DEPOTS.stream().flatMap(depot -> ScriptedFleet.site(depot).stream()).toList();
    members.forEach(node -> fleet.member(node).disk().setSyncMillis(50, 50));
    var disclosers = new TreeSet<String>();
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.DISCLOSURE
                  && message.from().startsWith("d")
                  && !DisclosureReplies.decode(message.body()).replies().isEmpty()) {
                disclosers.add(message.from());
              }
            });
    fleet.close(30 * HOUR, "d002");
    assertThat(fleet.world.runUntil(() -> !disclosers.isEmpty(), 5_000)).isTrue();
    fleet.world.network().lose(message -> message.topic() == Topic.DISCLOSURE);
    String first = disclosers.first();
    for (String node : members) {
      // A power cut that keeps nothing which was not synced.
      fleet.member(node).restore(fleet.member(node).disk().durableCopy());
      fleet.member(node).start();
    }

    assertThat(totals(first, "missing").values()).isPositive();
  }

  @Test
  void aMemberWithAnEmptyDiskGoesOnFromItsPartnersCopy() {
    lose(40);
    assertThat(disclosed("missing")).isEqualTo(80);
    Runnable mend =
        fleet
            .world
            .network()
            .lose(
                message ->
                    message.topic() == Topic.LEDGER
                        && LedgerMessage.decode(message.body()).entries().stream()
                            .findAny()
                            .isPresent()
                        && message.to().endsWith("-a"));
    for (String depot : DEPOTS) {
      fleet.member(depot + "-a").wipe();
      fleet.member(depot + "-a").start();
    }
    lose(10);
    mend.run();

    assertThat(fleet.answers("t0", missing)).hasSize(50);
    assertThat(disclosed("missing")).isGreaterThanOrEqualTo(80 + 10);
  }

  @Test
  void aQuietDepotCountsExactlyAfterACrash() {
    lose(7);
    fleet.world.run(20_000);
    for (String depot : DEPOTS) {
      ScriptedFleet.site(depot).forEach(node -> fleet.member(node).powerCut());
      ScriptedFleet.site(depot).forEach(node -> fleet.member(node).start());
    }

    assertThat(disclosed("missing")).isEqualTo(14);
  }

  @Test
  void aProgramAtItsCapIsSuspendedAndLosesNoAnswer() {
    cap(DisclosureCap.ofProgram("missing"), 100);
    lose(30);
    assertThat(fleet.answers("t0", missing)).hasSize(30);
    lose(200);
    assertThat(fleet.tally("t0").node().suspended(missing))
        .hasValueSatisfying(
            reason -> assertThat(reason).contains("the cap of 100 on program missing"));
    assertThat(disclosed("missing")).isBetween(60L, 100L);

    cap(DisclosureCap.ofProgram("missing"), 1_000);
    fleet.catalog.apply(new Change.ResumeProgram(missing.id(), 1));
    assertThat(fleet.answers("t0", missing)).hasSize(230);
  }

  @Test
  void anAuthorsCapCoversAllOfTheirProgramsAndNobodyElses() {
    cap(DisclosureCap.ofAuthor("ann"), 50);
    List<String> names = List.of("a", "b", "c");
    names.forEach(
        name -> fleet.catalog.apply(new Change.AddProgram(name, missing.source(), 0, true, "ann")));
    lose(20);

    assertThat(names.stream().mapToLong(this::disclosed).sum()).isBetween(20L, 50L);
    assertThat(fleet.answers("t0", missing)).hasSize(20);
  }

  @Test
  void aCappedProgramWaitsForTheCatalogAndOthersDoNot() {
    cap(DisclosureCap.ofProgram("capped"), 1_000);
    Deployment capped = fleet.deploy("capped", missing.source());
    fleet.catalog.setDown(true);
    lose(5);
    assertThat(fleet.answers("t0", missing)).hasSize(5);
    assertThat(fleet.answers("t0", capped)).isEmpty();

    fleet.catalog.setDown(false);
    fleet.settle();
    assertThat(fleet.answers("t0", capped)).hasSize(5);
  }

  @Test
  void heldRowsAreChargedToWhoeverAsks() {
    fleet.scan("held-parcel", "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    cap(DisclosureCap.ofAuthor("eve"), 0);

    assertThat(held("eve").capped()).isPresent();
    assertThat(held("ann").rows())
        .singleElement()
        .matches(row -> Values.decode(row.values()).contains("held-parcel"));
    assertThat(
            DEPOTS.stream()
                .flatMap(depot -> ledger(depot + "-a").entrySet().stream())
                .filter(entry -> entry.getValue().values() > 0)
                .map(Map.Entry::getKey))
        .containsOnly(new Account("missing", "ann"));
  }

  /** So many parcels are scanned once, and a day later every depot has closed. */
  private void lose(int parcels) {
    long start = 30 * HOUR * day++;
    fleet.scans(
        IntStream.range(0, parcels).mapToObj(i -> day + "-" + i).toList(),
        "d000",
        start + HOUR,
        "arrive");
    fleet.close(start + 30 * HOUR, DEPOTS.toArray(String[]::new));
    fleet.settle();
  }

  private void cap(String scope, long values) {
    fleet.catalog.apply(new Change.CapDisclosures(scope, OptionalLong.of(values)));
    fleet.settle();
  }

  private Tally.Held held(String asker) {
    var replies = new ArrayList<Optional<Tally.Held>>();
    fleet.tally("t1").call(node -> node.held(missing, asker, replies::add));
    fleet.settle();
    return replies.getFirst().orElseThrow();
  }

  private long disclosed(String program) {
    return DEPOTS.stream().mapToLong(depot -> totals(depot + "-b", program).values()).sum();
  }

  private LedgerTotals totals(String node, String program) {
    return ledger(node).entrySet().stream()
        .filter(entry -> entry.getKey().program().equals(program))
        .map(Map.Entry::getValue)
        .reduce(new LedgerTotals(0, 0, 0), LedgerTotals::plus);
  }

  private SortedMap<Account, LedgerTotals> ledger(String node) {
    var replies = new ArrayList<Optional<SortedMap<Account, LedgerTotals>>>();
    fleet.member(node).call(depot -> depot.ledger(replies::add));
    fleet.world.runUntil(() -> !replies.isEmpty(), 5_000);
    return replies.getFirst().orElseThrow();
  }
}
