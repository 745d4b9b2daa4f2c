package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.lookup.LookupOutcome;
import dev.tallymark.node.lookup.LookupReply;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.question.Question;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Questions about one parcel, which go straight to the depots. Parcel numbers are blinded. */
class LookupsTest {
  private static final String[] ALL = {"d000", "d001", "d002"};
  private static final String WHERE =
      ".decl seen(depot: symbol) .output seen seen(d) :- scan{parcel: \"P\", depot: d}.";
  private static final String LOST =
      """
      .decl lost(parcel: symbol, at: time) .output lost
      lost(p, t) :- scan{parcel: p, at: t}, p = "P", !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
      """;

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          LesserPromisesTest.schemaText(),
          Map.of("route_stop", List.of(), "region", List.of()),
          2);

  LookupsTest() throws IOException {}

  @Test
  void itTakesOneMessageToEachDepotAndNoChangeOfTheCatalog() {
    scan("P", "d000", 9 * HOUR);
    scan("P", "d000", HOUR);
    scan("P", "d001", 9 * HOUR);
    scan("Q", "d002", HOUR);
    fleet.closeAll(10 * HOUR, "d000", "d001");
    fleet.closeAll(2 * HOUR, "d002");
    fleet.world.run(10_000);
    long version = fleet.catalog.fleet().version();
    var asked = new ArrayList<Topic>();
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.from().equals("t0")) {
                asked.add(message.topic());
              }
            });

    assertThat(rows(ask(WHERE))).containsExactly(List.of("seen", "d000"));
    assertThat(asked).doesNotContain(Topic.LOG_END).filteredOn(Topic.LOOKUP::equals).hasSize(3);
    assertThat(fleet.catalog.fleet().version()).isEqualTo(version);
  }

  @Test
  void anAnswerHasTheNeedOfTheDeployedProgramAndItsValueIsOnTheLedger() {
    scan("P", "d000", HOUR);
    scan("P", "d001", 3 * HOUR);
    fleet.closeAll(3 * HOUR, ALL);
    List<Tally.Answer> answers = ask(LOST);

    assertThat(fleet.deployablePlans).isZero();
    assertThat(rows(answers)).containsExactly(List.of("lost", "P", HOUR));
    assertThat(fleet.chargedForDisclosures()).containsExactly(QuestionName.ASK);
    assertThat(fleet.tally("t1").node().evidence(answers.getFirst().seal().orElseThrow()))
        .isInstanceOf(Tally.Gone.class);
    assertThat(answers.getFirst().need()).isEqualTo(ask(ofAnyParcel(LOST)).getFirst().need());
  }

  @Test
  void aCapKeepsAValueBackThoughTheDepotsHearOfItLate() {
    scan("P", "d000", HOUR);
    fleet.closeAll(3 * HOUR, ALL);
    List<String> members =
        List.of(ALL).stream().flatMap(it -> ScriptedFleet.site(it).stream()).toList();
    members.forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.world.after(2_000, () -> members.forEach(node -> fleet.catalog.setCutOff(node, false)));
    fleet.catalog.apply(
        new Change.CapDisclosures(DisclosureCap.ofAuthor("ann"), OptionalLong.of(0)));

    assertThatThrownBy(() -> ask(LOST)).hasMessageContaining("cap");
    assertThat(fleet.chargedForDisclosures()).isEmpty();
  }

  @Test
  void aJoinAtTheDepotsSeesNothingAfterTheQuestionsEnd() {
    String twice =
        """
        .decl twice(depot: symbol) .output twice
        twice(d) :- scan{parcel: "P", depot: d, at: t, signer: s}, scan{parcel: "P", depot: d, at: u, signer: s}, t < u, u <= t + 1h.
        """;
    for (long at : List.of(9 * HOUR, 9 * HOUR + 1, HOUR, HOUR + 1)) {
      scan("P", "d000", at);
    }
    fleet.closeAll(10 * HOUR, "d000");
    fleet.closeAll(2 * HOUR, "d001", "d002");
    assertThat(rows(ask(twice))).containsExactly(List.of("twice", "d000"));
    assertThat(fleet.deployablePlans).isZero();
  }

  @Test
  void aParcelIsFollowedThroughItsContainersWhoseNumbersStayHidden() {
    String trail =
        """
        .decl inside(item: symbol, container: symbol)
        inside(p, c) :- packed{item: p, container: c}.
        inside(p, c) :- inside(p, b), packed{item: b, container: c}.
        .decl seen(depot: symbol) .output seen
        seen(d) :- inside("P", c), scan{parcel: c, depot: d}.
        """;
    fleet.play(new Fact("packed", "d000", 1, List.of("P", "UNLISTED bag", "d000", 1L)));
    fleet.play(new Fact("packed", "d001", 2, List.of("UNLISTED bag", "UNLISTED van", "d001", 2L)));
    scan("UNLISTED van", "d002", 3);
    scan("another van", "d001", 3);
    fleet.closeAll(HOUR, ALL);
    fleet
        .world
        .network()
        .tap(it -> assertThat(Residency.contains(it.body(), "UNLISTED".getBytes(UTF_8))).isFalse());

    var derived = new ArrayList<LookupOutcome.Sent>();
    fleet
        .world
        .network()
        .tap(
            it -> {
              if (it.topic() == Topic.LOOKUP
                  && it.from().equals("d000-a")
                  && it.to().equals("t0")
                  && LookupReply.decode(it.body()).outcomes().getFirst()
                      instanceof LookupOutcome.Derived(var tuples, _)) {
                derived.addAll(tuples);
              }
            });

    assertThat(rows(ask(trail))).containsExactly(List.of("seen", "d002"));
    assertThat(fleet.deployablePlans).isZero();
    assertThat(fleet.chargedForDisclosures()).isEmpty();
    assertThat(fleet.chargedTuples("d000"))
        .as("its tuples, and the bag's token")
        .isEqualTo(derived.size() + 1);
  }

  @Test
  void aStarvedDepotHoldsBackOnlyTheAnswersThatNeedIt() {
    scan("P", "d000", HOUR);
    scan("P", "d002", HOUR + 1);
    fleet.closeAll(3 * HOUR, ALL);
    Runnable free = fleet.threadsOfLastDepot.occupy("lookups"::equals);

    Ask ask = fleet.start(LOST + WHERE, Optional.empty(), OptionalLong.empty());
    var early = new ArrayList<Tally.Answer>();
    IntStream.range(0, 10).forEach(_ -> early.addAll(ask.next().answers()));
    assertThat(rows(early)).containsExactly(List.of("seen", "d000"));

    free.run();
    assertThat(fleet.finish(ask))
        .containsExactlyInAnyOrder(List.of("seen", "d002"), List.of("lost", "P", HOUR + 1));
    assertThat(fleet.deployablePlans).isZero();
  }

  @Test
  void aRowFromBeforeTheStartIsNoAnswerThoughLaterOnesRestOnIt() {
    List.of(1_000L, 2_000L, 6_000L).forEach(at -> scan("P", "d000", at));
    fleet.closeAll(9_000, ALL);
    String once =
        ".decl o(at: time) .output o o(t) :- scan{parcel: \"P\", at: t}, !{ o(s), t - 700 <= s, s < t }.";
    assertThat(rows(ask(once, Optional.of(StartPoint.at(5_000)))))
        .containsExactly(List.of("o", 6_000L));
    assertThat(fleet.deployablePlans).isZero();
  }

  @Test
  void aScanThatCameLateStillRefutes() {
    scan("P", "d000", HOUR);
    fleet.closeAll(2 * HOUR, ALL);
    byte[] late = Values.encode(List.of("P", "d001", HOUR + 1, "r", "arrive", 0L, "kim"));
    fleet.member("d001-a").call(node -> node.append(0, List.of(late), true, _ -> {}));
    fleet.closeAll(9 * HOUR, ALL);
    assertThat(rows(ask(".late scan 6h\n" + LOST))).containsExactly(List.of("lost", "P", HOUR + 1));
    assertThat(fleet.deployablePlans).isZero();
  }

  @Test
  void itWaitsForACloseThatIsMomentsAway() {
    scan("P", "d000", HOUR);
    fleet.closeAll(HOUR, ALL);
    Ask ask = fleet.start(WHERE, Optional.empty(), OptionalLong.of(HOUR + 5_000));
    assertThat(ask.next().state()).isInstanceOf(Question.Running.class);
    scan("P", "d001", HOUR + 1);
    fleet.closeAll(HOUR + 5_000, ALL);
    assertThat(fleet.finish(ask)).hasSize(2);
    assertThat(fleet.deployablePlans).isZero();
  }

  @Test
  void aParcelWithTooManyFactsIsAnsweredByADeployedQuestion() {
    for (int at = 1; at <= 300; at++) {
      scan("P", "d000", at);
    }
    fleet.closeAll(HOUR, ALL);
    assertThat(ask(".decl o(at: time) .output o o(t) :- scan{parcel: \"P\", at: t}.")).hasSize(300);
    assertThat(fleet.deployablePlans).isOne();
  }

  @Test
  void onlyAQuestionStartsAnIndexAndALostOneIsBuiltAgain() {
    for (long batch = 0; batch < 80; batch++) {
      long at = batch + 1;
      List<byte[]> rows =
          IntStream.range(0, 1_000)
              .mapToObj(row -> row == 0 && at % 40 == 0 ? "P" : at + "." + row)
              .map(parcel -> Values.encode(List.of(parcel, "d000", at, "r", "arrive", 0L, "kim")))
              .toList();
      fleet.member("d000-a").call(node -> node.append(0, rows, false, _ -> {}));
      fleet.world.run(100);
    }
    fleet.closeAll(HOUR, ALL);
    assertThat(fleet.member("d000-a").disk().files().names()).isEmpty();

    String when = ".decl o(at: time) .output o o(t) :- scan{parcel: \"P\", at: t}.";
    assertThat(ask(when)).hasSize(2);
    fleet.world.run(20_000);
    assertThat(fleet.member("d000-a").disk().files().bytes()).isBetween(65_000L, 5 * 80_000L);

    fleet
        .member("d000-a")
        .disk()
        .files()
        .names()
        .forEach(fleet.member("d000-a").disk().files()::lose);
    fleet.member("d000-a").powerCut();
    fleet.member("d000-a").start();
    assertThat(ask(when)).hasSize(2);
    assertThat(fleet.deployablePlans).isZero();
  }

  @Test
  void aNewcomerThatTheCatalogHasNotAdmittedIsWaitedFor() {
    scan("P", "d000", HOUR);
    fleet.closeAll(HOUR, ALL);
    fleet.catalog.setMaxLagMillis(1);
    fleet.catalog.apply(new Change.AddSite("d003", SmallFleet.nodes("d003", 0), "hash"));
    List<String> members =
        List.of(ALL).stream().flatMap(it -> ScriptedFleet.site(it).stream()).toList();
    members.forEach(node -> fleet.member(node).disk().setSyncMillis(200, 200));
    fleet.world.run(150);
    members.forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.closeAll(3 * HOUR, ALL);
    assertThat(fleet.catalog.fleet().sites().values()).anyMatch(site -> site.joinedAt().isEmpty());

    Ask ask = fleet.start(LOST, Optional.empty(), OptionalLong.empty());
    List.of("d000-a", "d001-a").forEach(sponsor -> fleet.catalog.setCutOff(sponsor, false));
    fleet.world.run(10_000);
    members.forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.startDepot("d003");
    scan("P", "d003", 2 * HOUR);
    fleet.closeAll(3 * HOUR, "d003");
    assertThat(fleet.finish(ask)).containsExactly(List.of("lost", "P", 2 * HOUR));
  }

  @Test
  void afterAWriteOffItIsRefusedOrLabeledAsADeployedQuestionIs() {
    fleet.deploy("any", ofAnyParcel(LOST), StartPoint.BEGINNING);
    scan("P", "d000", HOUR);
    fleet.closeAll(HOUR, ALL);
    fleet.world.run(10_000);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(30_000);
    fleet.closeAll(3 * HOUR, "d000", "d002");
    assertThatThrownBy(() -> ask(LOST)).hasMessageContaining("written off");

    Optional<StartPoint> since = Optional.of(StartPoint.hidingBefore(1));
    Question.Batch all = fleet.start(LOST, since, OptionalLong.empty()).next();
    assertThat(fleet.deployablePlans).isZero();
    assertThat(((Question.Complete) all.state()).writtenOff()).containsExactly("d001");
    assertThat(all.answers().getFirst().need().writtenOff()).containsExactly("d001");
    assertThat(all.answers().getFirst().need())
        .isEqualTo(ask(ofAnyParcel(LOST), since).getFirst().need());
  }

  @Test
  void onceFactsHaveExpiredItCoversTheRestInOneRoundTrip() {
    scan("P", "d000", HOUR);
    fleet.closeAll(2 * HOUR, ALL);
    assertThat(ask(WHERE)).hasSize(1);
    scan("P", "d001", 100 * HOUR);
    fleet.closeAll(130 * HOUR, ALL);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(80 * HOUR), OptionalLong.empty()));
    fleet.world.runUntil(() -> fleet.member("d000-a").node().log().start() > 0, 300_000);
    var _ = fleet.world.network().lose(message -> message.topic() == Topic.LOG_END);

    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
    assertThat(rows(ask(WHERE))).containsExactly(List.of("seen", "d001"));
    assertThatThrownBy(() -> ask(WHERE, Optional.of(StartPoint.BEGINNING)))
        .hasMessageContaining("expired");
    assertThat(fleet.deployablePlans).isZero();
  }

  @Test
  void whyAboutOneParcelDeploysNoProbe() {
    Deployment program = fleet.deploy("any", ofAnyParcel(LOST), StartPoint.BEGINNING);
    scan("P", "d000", HOUR);
    scan("P", "d001", HOUR + 1);
    var why = fleet.why(program, "lost", Map.of("parcel", "P", "at", HOUR));
    assertThat(why.verdict()).isEqualTo(Verdict.REFUTED);
    assertThat(why.facts()).hasSize(1);
    assertThat(fleet.deployablePlans).isZero();
  }

  private static String ofAnyParcel(String question) {
    return question.replace("p = \"P\", ", "");
  }

  private List<Tally.Answer> ask(String source) {
    return ask(source, Optional.empty());
  }

  private List<Tally.Answer> ask(String source, Optional<StartPoint> from) {
    Ask ask = fleet.start(source, from, OptionalLong.empty());
    var answers = new ArrayList<Tally.Answer>();
    Question.Batch batch;
    do {
      batch = ask.next();
      answers.addAll(batch.answers());
    } while (batch.state() instanceof Question.Running);
    return answers;
  }

  private static List<List<Object>> rows(List<Tally.Answer> answers) {
    return answers.stream().map(QuestionFleet::rowOf).toList();
  }

  private void scan(String parcel, String depot, long at) {
    fleet.play(new Fact("scan", depot, at, List.of(parcel, depot, at, "r", "arrive", 0L, "kim")));
  }
}
