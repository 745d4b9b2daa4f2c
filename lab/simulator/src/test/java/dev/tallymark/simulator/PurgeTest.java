package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.OfficeFleet.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.NewRules;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules by which the retention purges a reference. */
class PurgeTest {
  private static final long RETENTION = 16_000;
  private static final String TIERS =
      """
      .decl o(p: symbol, k: symbol)
      .output o
      o(p, k) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t.
      o(p, "unknown") :- booked{parcel: p, customer: c, at: t}, !account{customer: c} @ t.
      """;

  private static final String SEEN = ".decl o(p: symbol) .output o o(p) :- scan{parcel: p}.";

  /** A booking may come for a parcel of any age. */
  private static final String ALERT =
      """
      .decl missing(p: symbol, t: time)
      missing(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 2s }.
      .decl o(p: symbol, k: symbol)
      .output o
      o(p, k) :- missing(p, t), booked{parcel: p, customer: c}, account{customer: c, tier: k} @ t.
      o(p, "unknown") :- missing(p, t), booked{parcel: p, customer: c}, !account{customer: c} @ t.
      """;

  private final OfficeFleet fleet = new OfficeFleet(1, 3, 2, 1).withOffice();

  PurgeTest() {
    fleet.retain(RETENTION);
    fleet.change("account", false, "ann", Reference.BEGINNING, "gold and more", 1L);
    fleet.change("account", false, "one who leaves", Reference.BEGINNING, "a secret tier", 1L);
  }

  @Test
  void aDepotThatWasCutOffStillFindsTheRowsOfItsTime() {
    Deployment tiers = deploy("tiers", 1);
    deleteTheLeaver();
    fleet.close(100_000, "d000", "d001", OFFICE);
    rest();
    assertThat(fleet.nodesWith("a secret tier")).containsExactlyInAnyOrder("t0", "t1");

    fleet.send("booked", "old", "d002", 5_000L, "one who leaves");
    closeAll(100_000);
    rest();

    assertThat(fleet.rows(tiers)).containsExactly(List.of("old", "a secret tier"));
    assertThat(fleet.nodesWith("one who leaves")).isEmpty();
  }

  @Test
  void aReadAsOfAPurgedTimeIsRefusedAndALaterOneSharesTheCopy() {
    deploy("tiers", 1);
    fleet.change("account", false, "ann", 5_000L, "basic", 1L);
    deleteTheLeaver();
    closeAll(100_000);
    rest();
    long purged = fleet.purgedThrough();
    String asOf = ".decl o(c: symbol) .output o o(c) :- account{customer: c} @ %d.";

    assertThat(
            fleet.offer("past", asOf.formatted(purged), StartPoint.BEGINNING, LocalWork.AT_DEPOTS))
        .isEqualTo(Catalog.Outcome.REFUSED);
    assertThat(fleet.rows(fleet.deploy("next", asOf.formatted(purged + 1))))
        .containsExactly(List.of("ann"));
  }

  @Test
  void aPurgeExpiresNoFact() {
    deploy("tiers", 1);
    deleteTheLeaver();
    fleet.send("scan", "p", "d000", 99_000L, "arrive");
    closeAll(100_000);
    rest();

    assertThat(fleet.nodesWith("one who leaves")).isEmpty();
    assertThat(fleet.nodes.catalog.fleet().retention().expiredThrough()).isEqualTo(Time.NEVER);
    assertThat(fleet.rows(fleet.deploy("all", SEEN))).containsExactly(List.of("p"));
  }

  @Test
  void aCorrectedFirstLoadBarsNoReaderAndGoesWithTheFirstFacts() {
    fleet.change("account", true, "one who leaves", Reference.BEGINNING + 1, "", 0L);
    fleet.send("booked", "p", "d000", 99_000L, "ann");
    closeAll(100_000);
    rest();

    assertThat(fleet.rows(fleet.deploy("tiers", TIERS)))
        .containsExactly(List.of("p", "gold and more"));

    fleet.send("booked", "q", "d000", 199_000L, "ann");
    closeAll(200_000);
    rest();
    assertThat(fleet.nodesWith("a secret tier")).isEmpty();
  }

  @Test
  void factsExpireAfterARestartWhileTheOfficeIsOff() {
    fleet.deploy("all", SEEN);
    deploy("tiers", 1);
    fleet.send("scan", "old", "d000", 1_000L, "arrive");
    closeAll(30_000);
    rest();
    ScriptedFleet.site(OFFICE).forEach(node -> fleet.nodes.member(node).crash());
    fleet.nodes.tally("t0").crash();
    fleet.nodes.tally("t0").start();

    fleet.send("scan", "p", "d000", 40_000L, "a status that expires");
    fleet.send("scan", "q", "d000", 99_000L, "arrive");
    fleet.close(100_000, "d000", "d001", "d002");
    rest();

    assertThat(fleet.nodes.tally("t0").node().isWhole()).isTrue();
    assertThat(fleet.nodesWith("a status that expires")).isEmpty();
  }

  @Test
  void aTwinOnAnEmptyDiskIsNotWholeWhileTheOfficeMayYetRefuseIt() {
    deploy("tiers", 1);
    deleteTheLeaver();
    closeAll(100_000);
    rest();
    ScriptedFleet.site(OFFICE).forEach(node -> fleet.nodes.member(node).crash());
    fleet.nodes.tally("t0").crash();

    fleet.nodes.wipeAndStart("t1");
    rest();

    assertThat(fleet.nodes.tally("t1").node().isWhole()).isFalse();
  }

  @Test
  void theOfficeKeepsWhatATwinThatIsDownHasYetToGet() {
    deploy("tiers", 1);
    rest();
    fleet.nodes.tally("t1").crash();
    deleteTheLeaver();
    closeAll(100_000);
    rest();
    assertThat(fleet.audit("account")).hasSize(3);

    fleet.nodes.tally("t1").start();
    rest();

    assertThat(fleet.audit("account")).hasSize(1);
    assertThat(fleet.nodesWith("one who leaves")).isEmpty();
  }

  @Test
  void aNewReaderHearsOfNoCloseBeforeItHasAllKeptRows() {
    List<byte[]> many =
        IntStream.range(0, 30_000)
            .mapToObj(i -> row(false, "c" + i, Reference.BEGINNING, "basic", 1L))
            .toList();
    assertThat(fleet.append(OFFICE, "account", many)).isInstanceOf(Depot.Acked.class);
    deleteTheLeaver();
    fleet.send("booked", "p", "d000", 99_000L, "c29999");
    closeAll(100_000);
    rest();
    assertThat(fleet.nodesWith("a secret tier")).isEmpty();
    IntStream.range(1, 200).forEach(later -> fleet.close(100_000 + later, OFFICE));

    Deployment tiers = deploy("tiers", 90_000);
    rest();

    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "basic"));
  }

  @Test
  void aTwinWithAnOldDiskDoesNotKeepARowWhoseDeletionItHasMissed() {
    Deployment tiers = deploy("tiers", 200_000);
    fleet.close(0, OFFICE);
    rest();
    assertThat(fleet.nodesWith("a secret tier")).contains("t1");
    FakeDisk.Copy old = fleet.nodes.tally("t1").disk().durableCopy();
    deleteTheLeaver();
    closeAll(100_000);
    rest();
    assertThat(fleet.nodesWith("a secret tier")).isEmpty();

    fleet.nodes.tally("t1").restore(old);
    fleet.nodes.tally("t1").start();
    rest();
    fleet.nodes.tally("t0").crash();
    fleet.send("booked", "p", "d000", 200_000L, "one who leaves");
    closeAll(200_000);

    assertThat(fleet.nodes.answers("t1", tiers)).containsExactly(List.of("p", "unknown"));
  }

  @Test
  void aDeletionStaysWhileAnEarlierRowCanStillCome() {
    deleteTheLeaver();
    fleet.change("account", false, "ann", 1_000L, "basic", 1L);
    fleet.change("account", false, "one who leaves", 1_000L, "basic", 1L);
    fleet.close(2_000, OFFICE);
    fleet.send("booked", "ages", "d000", 50_000L, "ann");
    fleet.close(100_000, "d000", "d001", "d002");
    rest();
    assertThat(fleet.nodesWith("gold and more")).isEmpty();

    assertThat(fleet.currentRows("account")).hasSize(2);

    fleet.change("account", false, "one who leaves", 3_000L, "silver", 1L);
    fleet.close(100_000, OFFICE);

    assertThat(fleet.currentRows("account")).extracting(List::getFirst).containsExactly("ann");
  }

  @Test
  void membersThatBeganAfterAPurgeHaveAndCountEachChangeOnce() {
    deleteTheLeaver();
    fleet.change("account", false, "ann", 200_000L, "basic", 1L);
    fleet.change("account", false, "ann", 300_000L, "silver", 1L);
    closeAll(100_000);
    rest();
    for (String member : ScriptedFleet.site(OFFICE)) {
      fleet.nodes.member(member).wipe();
      fleet.nodes.member(member).start();
      rest();
    }

    assertThat(fleet.audit("account"))
        .extracting(row -> row.get(2))
        .containsExactly("gold and more", "basic", "silver");
    assertThat(fleet.currentRows("account"))
        .extracting(row -> row.get(2))
        .containsExactly("gold and more");
    assertThat(fleet.change("account", false, "ann", 200_000L, "other", 1L))
        .isInstanceOf(Depot.Conflict.class);
    Deployment tiers = deploy("tiers", 250_000);
    fleet.send("booked", "p", "d000", 250_000L, "ann");
    closeAll(250_000);
    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "basic"));
    assertThat(fleet.closedCount("account")).isEqualTo(4);
  }

  @Test
  void aChangeDoesNotDropAWaitWhoseDeadlineAnExpiredRowGave() {
    String late =
        """
        .decl o(p: symbol)
        .output o
        o(p) :- booked{parcel: p, customer: c, at: t}, account{customer: c, zone: z} @ t,
          !{ scan{parcel: p, at: u}, t < u, u <= t + z }.
        """;
    fleet.change("account", false, "ann", 1_000L, "slow", 200_000L);
    Deployment reader = fleet.deploy("late", late);
    fleet.send("booked", "p", "d000", 2_000L, "ann");
    fleet.change("account", false, "ann", 3_000L, "quick", 1L);
    fleet.send("booked", "ages", "d000", 50_000L, "nobody");
    closeAll(100_000);
    rest();

    var _ = new Reviser(fleet.nodes, "t0").replace(reader, ReferencePlay.indirect(late));
    closeAll(300_000);
    rest();

    assertThat(fleet.rows(reader)).containsExactly(List.of("p"));
  }

  @Test
  void readersByAConstantKeyOrByAValueKeepNoCopy() {
    var three = new OfficeFleet(1, 2, 3, 3).withOffice();
    three.retain(RETENTION);
    three.change("account", false, "ann", Reference.BEGINNING, "a secret tier", 1L);
    three.change("account", false, "one who leaves", Reference.BEGINNING, "gold", 2L);
    three.change("account", false, "bob", Reference.BEGINNING, "gold", 3L);
    String start =
        ".decl o(p: symbol, z: number) .output o o(p, z) :- scan{parcel: p, at: t, status: s}, ";
    Deployment byConstant =
        three.deploy(
            "constant", start + "account{customer: \"ann\", tier: k} @ t, z = strlen(k), s != k.");
    Deployment byValue = three.deploy("value", start + "account{tier: s, zone: z} @ t.");
    three.change("account", false, "ann", 5_000L, "basic", 1L);
    three.change("account", true, "one who leaves", 10_000L, "", 0L);
    three.send("scan", "early", "d000", 4_000L, "gold");
    three.close(4_000, "d000", "d001", OFFICE);
    three.nodes.world.run(90_000);
    assertThat(three.nodesWith("a secret tier")).contains("t0");
    three.close(100_000, "d000", "d001", OFFICE);
    three.nodes.world.run(180_000);
    three.send("scan", "late", "d000", 100_001L, "gold");
    three.close(100_001, "d000", "d001", OFFICE);

    assertThat(three.nodesWith("a secret tier")).isEmpty();
    assertThat(three.nodesWith("one who leaves")).isEmpty();
    assertThat(three.rows(byConstant))
        .containsExactlyInAnyOrder(List.of("early", 13L), List.of("late", 5L));
    assertThat(three.rows(byValue))
        .containsExactlyInAnyOrder(List.of("early", 2L), List.of("early", 3L), List.of("late", 3L));
  }

  @Test
  void norDoThoseThatTestABlindedColumn() {
    var three = new OfficeFleet(1, 2, 3, 3).withOffice();
    three.retain(RETENTION);
    three.change("person", false, "ann", Reference.BEGINNING, "a secret name", "ann@old");
    three.change("person", false, "bob", Reference.BEGINNING, "one who leaves", "bob@old");
    three.change("person", false, "cy", Reference.BEGINNING, "Cy", "cy@old");
    String start =
        ".decl o(t: time, n: number) .output o .decl vip(id: symbol) vip(\"ann\"). vip(\"bob\"). o(t, strlen(k)) :- scan{at: t}, ";
    Deployment byConstant = three.deploy("constant", start + "person{id: \"ann\", name: k} @ t.");
    Deployment byList = three.deploy("list", start + "vip(c), person{id: c, name: k} @ t.");
    Deployment byValue =
        three.deploy("value", start + "person{name: k, mail: m} @ t, contains(\"old\", m).");
    three.change("person", false, "ann", 5_000L, "Ann", "ann@new");
    three.change("person", true, "bob", 10_000L, "", "");
    three.close(100_000, "d000", OFFICE);
    three.nodes.world.run(180_000);
    assertThat(three.nodesWith("a secret name")).contains("t0");
    three.send("scan", "p", "d001", 5_000L, "arrive");
    three.close(100_000, "d001");
    three.nodes.world.run(180_000);
    three.send("scan", "p", "d000", 100_001L, "arrive");
    three.close(100_001, "d000", "d001", OFFICE);

    assertThat(three.nodesWith("a secret name")).isEmpty();
    assertThat(three.nodesWith("one who leaves")).isEmpty();
    assertThat(three.rows(byConstant))
        .containsExactlyInAnyOrder(List.of(5_000L, 13L), List.of(100_001L, 3L));
    assertThat(three.rows(byList))
        .containsExactlyInAnyOrder(
            List.of(5_000L, 13L), List.of(5_000L, 14L), List.of(100_001L, 3L));
    assertThat(three.rows(byValue))
        .containsExactlyInAnyOrder(
            List.of(5_000L, 13L), List.of(5_000L, 14L), List.of(5_000L, 2L), List.of(100_001L, 2L));
  }

  @Test
  void aReaderWhoseTimeHasNoBoundLetsThePurgeGoOn() {
    Deployment alert = fleet.deploy("alert", ALERT);
    deleteTheLeaver();
    fleet.send("booked", "p", "d000", 1_000L, "ann");
    fleet.send("scan", "p", "d000", 2_000L, "arrive");
    fleet.send("scan", "q", "d001", 99_000L, "arrive");
    closeAll(100_000);
    rest();
    fleet.send("booked", "q", "d000", 110_000L, "ann");
    closeAll(110_000);
    rest();

    assertThat(fleet.nodesWith("a secret tier")).isEmpty();
    assertThat(fleet.nodesWith("one who leaves")).isEmpty();
    assertThat(fleet.rows(alert))
        .containsExactlyInAnyOrder(List.of("p", "gold and more"), List.of("q", "gold and more"));
  }

  @Test
  void soDoesOneThatLooksAScanUpByValue() {
    expectErasureBesideALateLookUp(LocalWork.AT_DEPOTS);
  }

  @Test
  void soDoesOneThatLooksAScanUpByValueOnTheShards() {
    expectErasureBesideALateLookUp(LocalWork.ON_SHARDS);
  }

  private static void expectErasureBesideALateLookUp(LocalWork where) {
    var three = new OfficeFleet(1, 2, 3, 3).withOffice();
    three.retain(RETENTION);
    three.change("account", false, "one who leaves", Reference.BEGINNING, "gold", 2L);
    Deployment reader =
        three.deploy("value", ReferenceCampaignTest.SHAPES.get(34), StartPoint.BEGINNING, where);
    three.change("account", true, "one who leaves", 10_000L, "", 0L);
    three.send("scan", "p", "d000", 1_000L, "gold");
    three.close(4_000, "d000", "d001", OFFICE);
    three.nodes.world.run(90_000);
    three.close(100_000, "d000", "d001", OFFICE);
    three.nodes.world.run(300_000);

    assertThat(three.rows(reader)).containsExactly(List.of("p", 2L));
    assertThat(three.purgedThrough()).isGreaterThanOrEqualTo(10_000);
    assertThat(three.nodesWith("one who leaves"))
        .as("the nodes that have the deleted key")
        .isEmpty();
  }

  @Test
  void soDoesOneThatTestsABlindedColumn() {
    fleet.change("person", false, "ann", Reference.BEGINNING, "a secret name", "ann@old");
    Deployment reader =
        fleet.deploy(
            "blinded",
            ".decl o(p: symbol, n: number) .output o o(p, strlen(k)) :- scan{parcel: p, at: t},"
                + " booked{parcel: p}, person{id: \"ann\", name: k} @ t.");
    fleet.send("scan", "p", "d000", 2_000L, "arrive");
    fleet.send("booked", "p", "d000", 12_000L, "ann");
    fleet.change("person", true, "ann", 10_000L, "", "");
    closeAll(12_000);
    rest();
    assertThat(fleet.nodesWith("a secret name")).contains("t0");
    closeAll(100_000);
    rest();

    assertThat(fleet.rows(reader)).containsExactly(List.of("p", 13L));
    assertThat(fleet.nodesWith("a secret name")).isEmpty();
  }

  @Test
  void aRunningReaderThatMeetsALateReadIsSuspendedBeforeItsProgressPassesIt() {
    List<Deployment> readers =
        List.of(
            fleet.deploy("row", ReferenceCampaignTest.SHAPES.get(1)),
            fleet.deploy("none", ALERT.replaceFirst("o\\(p, k\\) :- .*\n", "")));
    deleteTheLeaver();
    fleet.send("scan", "p", "d000", 2_000L, "arrive");
    fleet.send("booked", "p", "d000", 2_000 + RETENTION, "one who leaves");
    closeAll(2_000 + RETENTION);
    assertThat(fleet.rows(readers.getFirst())).containsExactly(List.of("p", "a secret tier"));
    readers.forEach(one -> assertThat(fleet.nodes.tally("t0").node().suspended(one)).isEmpty());

    fleet.send("booked", "p", "d000", 110_000L, "nobody");
    closeAll(120_000);
    rest();

    for (Deployment reader : readers) {
      assertThat(fleet.nodes.tally("t0").node().suspended(reader))
          .get()
          .asString()
          .contains("late-read");
      assertThat(fleet.nodes.progressOf("t0", reader)).isLessThan(110_000);
    }
  }

  @Test
  void newRulesWithALateReadAreRefusedAndTheBoundsThatAreAdvisedPass() {
    String rules = ALERT.replace("customer: c},", "customer: c, at: b},");
    List<Diagnostic> refusals = refusalsOf(rules);
    assertThat(refusals).extracting(Diagnostic::code).containsExactly("late-read", "late-read");
    String advised = refusals.getFirst().help().orElseThrow().split("`", -1)[1];

    assertThat(refusalsOf(rules.replace("@ t.", "@ t, " + advised + "."))).isEmpty();
    assertThat(refusalsOf(ALERT)).allMatch(one -> one.help().orElseThrow().contains("`at: b`"));
  }

  @Test
  void soIsAJoinThatKeepsEachCustomerForEver() {
    String join =
        ".decl o(c: symbol) .output o o(c) :- booked{parcel: p, customer: c, at: t}, scan{parcel: p, at: u}%s.";
    List<Diagnostic> refusals = refusalsOf(join.formatted(""));
    assertThat(refusals).extracting(Diagnostic::code).containsExactly("keeps-erased");
    assertThat(refusalsOf(join.formatted(", t < u"))).hasSize(1);
    String advised = refusals.getFirst().help().orElseThrow().split("`", -1)[1];

    assertThat(
            List.of(
                join.formatted(", " + advised),
                join.formatted("").replace("o(c) :-", "o(p) :-").replace("customer: c, ", ""),
                """
                .state of(p: symbol, c: symbol)
                +of(p, c) @ t :- booked{parcel: p, customer: c, at: t}.
                -of(p, c) @ t :- scan{parcel: p, at: t, status: "delivered"}, of(p, c) @ t.
                .decl o(c: symbol) .output o
                o(c) :- scan{parcel: p, at: t}, of(p, c) @ t.
                """,
                TIERS))
        .allSatisfy(rules -> assertThat(refusalsOf(rules)).isEmpty());

    var open = new OfficeFleet(1, 2, 2, 1).withOffice();
    open.deploy("join", join.formatted(""));
    assertThat(
            open.nodes.catalog.apply(
                new Change.Retain(OptionalLong.of(RETENTION), OptionalLong.empty())))
        .isEqualTo(Catalog.Outcome.REFUSED);
  }

  @Test
  void alsoUnderAnotherNameByWhichItLooksTheCustomerUp() {
    String inOneRule =
        ".decl o(s: symbol) .output o o(s) :- scan{parcel: p, status: s, at: t}, booked{parcel: p, at: u}, u >= t, account{customer: s} @ u%s.";

    assertThat(refusalsOf(inOneRule.formatted("")))
        .extracting(Diagnostic::code)
        .containsExactly("keeps-erased");
    assertThat(refusalsOf(inOneRule.formatted(", u <= t + 7d"))).isEmpty();
  }

  @Test
  void andInARelationThatItDerives() {
    String rules =
        """
        .decl known(p: symbol, c: symbol)
        known(p, c) :- booked{parcel: p, customer: c, at: t}, account{customer: c} @ t.
        .decl o(c: symbol) .output o
        o(c) :- known(p, c), scan{parcel: p}.
        """;

    assertThat(refusalsOf(rules)).extracting(Diagnostic::code).containsExactly("keeps-erased");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          customer: symbol         | customer: symbol key, at: time clock, name: symbol | true
          customer: number         | customer: number key, at: time clock, name: symbol | true
          customer: symbol         | customer: symbol key, n: number key, at: time clock, name: symbol | true
          customer: symbol         | customer: symbol key, at: time clock | false
          customer: symbol blinded | customer: symbol blinded key, at: time clock, name: symbol | false
          """)
  void andWhateverTheKeyIsLike(String column, String reference, boolean isRefused) {
    String schema =
        """
        .stream signup(%1$s, depot: symbol owner, at: time clock)
        .stream complaint(%1$s, depot: symbol owner, at: time clock)
        .reference account(%2$s)
        """
            .formatted(column, reference);
    String rules =
        ".decl o(t: time) .output o o(t) :- signup{customer: c}, complaint{customer: c, at: t}.";
    Result<Program> program =
        Language.check(
            Language.schema(new Source("schema.dl", schema)).orElseThrow(), new Source("p", rules));
    var layout = new Layout.Fleet(2, LocalWork.ON_SHARDS).keeping(RETENTION);

    assertThat(
            NewRules.refusals(
                program.orElseThrow(),
                Compiler.compileAndExplain(program, layout, StartPoint.BEGINNING).orElseThrow(),
                layout))
        .hasSize(isRefused ? 1 : 0);
  }

  @Test
  void aTallyNodeWithNoTwinErasesItsFilesAtEachStepToo() {
    var three = new OfficeFleet(1, 2, 3, 1).withOffice();
    three.retain(RETENTION);
    three.change("account", false, "one who leaves", Reference.BEGINNING, "gold", 2L);
    three.change("account", true, "one who leaves", 10_000L, "", 0L);
    three.close(100_000, "d000", "d001", OFFICE);
    three.nodes.world.run(300_000);

    assertThat(List.of("t0", "t1", "t2"))
        .allMatch(node -> three.nodes.tally(node).disk().erasures() > 0);
  }

  @Test
  void aMinimumThatReadsAReferenceAmongLateFactsIsPlannedForOneProcess() {
    String schema =
        """
        .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, route: symbol) late 6h
        .reference route(name: symbol key, at: time clock, kind: symbol)
        """;
    String next =
        """
        .decl o(p: symbol, at: time) .output o
        o(p, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u, route: r}, u > t,
                                                         u <= t + 1d, route{name: r, kind: "x"} @ u }.
        """;

    assertThat(
            Language.schema(new Source("schema.dl", schema))
                .then(declared -> Language.check(declared, new Source("p.dl", next)))
                .then(program -> Compiler.forGivenFacts(program, 0))
                .value())
        .isPresent();
  }

  @Test
  void aReadAsOfARecentMaximumIsBounded() {
    Deployment last =
        fleet.deploy(
            "last",
            """
            .decl o(p: symbol, k: symbol) .output o
            o(p, k) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ w,
                       w = max u : { scan{parcel: p, at: u}, t - 60s < u, u <= t }.
            """);
    deleteTheLeaver();
    fleet.send("scan", "p", "d000", 9_000L, "arrive");
    closeAll(68_000);
    rest();
    fleet.send("booked", "p", "d000", 68_999L, "one who leaves");
    closeAll(200_000);
    rest();

    assertThat(fleet.rows(last)).containsExactly(List.of("p", "a secret tier"));
    assertThat(fleet.nodesWith("one who leaves")).isEmpty();
  }

  @Test
  void soIsAStateThatFollowsAReferenceFromAStart() {
    String gold =
        """
        .state o(c: symbol) .output o
        +o(c) @ w :- tick(2s, w), account{customer: c, tier: "gold and more"} @ w + 1.
        -o(c) @ w :- tick(2s, w), account{customer: c, tier: "gold and more"} @ w + 1 - 2s,
                     !account{customer: c, tier: "gold and more"} @ w + 1.
        """;
    Deployment state = fleet.deploy("gold", gold, StartPoint.at(5_000), LocalWork.AT_DEPOTS);
    deleteTheLeaver();
    closeAll(100_000);
    rest();

    assertThat(fleet.holding("t0", state)).extracting(List::getFirst).containsExactly("ann");
    assertThat(fleet.nodesWith("a secret tier")).isEmpty();
  }

  @Test
  void aLateReaderOutlastsARetentionUntilItsScheduledSuccessorIsNear() {
    var open = new OfficeFleet(1, 2, 2, 1).withOffice();
    Deployment alert = open.deploy("alert", ALERT);
    String bounded =
        ALERT.replace("customer: c},", "customer: c, at: b}, b <= t + 1s, t <= b + 1s,");
    open.close(1_000, "d000", "d001", OFFICE);
    assertThat(new Reviser(open.nodes, "t0").replace(alert, bounded, 900_000))
        .isInstanceOf(ReplaceOutcome.Done.class);
    Retention wanted = Retention.FOR_EVER.keeping(OptionalLong.of(RETENTION), OptionalLong.empty());

    assertThat(wanted.outlastedBy(open.nodes.catalog.fleet(), _ -> 1_000)).containsExactly("alert");
    assertThat(wanted.outlastedBy(open.nodes.catalog.fleet(), _ -> 899_000)).isEmpty();
  }

  private static List<Diagnostic> refusalsOf(String rules) {
    Result<Program> checked = Language.check(OfficeFleet.SCHEMA, new Source("p.dl", rules));
    Layout layout = new Layout.Fleet(1).keeping(RETENTION);
    return NewRules.refusals(
        checked.orElseThrow(), Compiler.compileAndExplain(checked, layout).orElseThrow(), layout);
  }

  @Test
  void aTotalThatCouldLackSuchARowIsRefused() {
    String total =
        """
        .decl gold(p: symbol, s: time)
        gold(p, s) :- scan{parcel: p, at: s}, booked{parcel: p, customer: c, at: b}, b <= s,
                      account{customer: c, tier: "gold"} @ b.
        .decl o(w: time, n: number)
        .output o
        o(w, n) :- tick(2s, w), n = count : { gold(_p, s), w <= s, s < w + 2s }.
        """;

    assertThatThrownBy(() -> fleet.deploy("total", total)).hasMessageContaining("late-read");
    fleet.deploy("bounded", total.replace("b <= s,", "b <= s, s <= b + 9s,"));
  }

  @Test
  void soIsAReadThatNothingCanBound() {
    String start = ".decl o(s: symbol) .output o o(s) :- scan{status: s}, ";
    for (String read : List.of("!account{customer: s}", "!person{id: \"ann\", name: s}")) {
      assertThatThrownBy(() -> fleet.deploy("past", start + read + " @ 9000."))
          .hasMessageContaining("late-read");
    }
  }

  @Test
  void noRetentionIsShorterThanALateReaderWasPlannedFor() {
    Deployment alert = fleet.deploy("alert", ALERT);
    var shorter = new Change.Retain(OptionalLong.of(RETENTION - 1), OptionalLong.empty());
    assertThat(fleet.nodes.catalog.apply(shorter)).isEqualTo(Catalog.Outcome.REFUSED);

    fleet.nodes.catalog.apply(new Change.RemoveProgram(alert.origin()));
    assertThat(fleet.nodes.catalog.apply(shorter)).isEqualTo(Catalog.Outcome.CHANGED);

    var plannedBefore = new Change.AddProgram("alert", ALERT, 0, true).with(alert.options());
    assertThat(fleet.nodes.catalog.apply(plannedBefore)).isEqualTo(Catalog.Outcome.REFUSED);
  }

  private Deployment deploy(String name, long since) {
    return fleet.deploy(name, TIERS, StartPoint.hidingBefore(since), LocalWork.AT_DEPOTS);
  }

  private void deleteTheLeaver() {
    fleet.change("account", true, "one who leaves", 10_000L, "", 0L);
  }

  private void closeAll(long through) {
    fleet.close(through, "d000", "d001", "d002", OFFICE);
  }

  private void rest() {
    fleet.nodes.world.run(90_000);
  }
}
