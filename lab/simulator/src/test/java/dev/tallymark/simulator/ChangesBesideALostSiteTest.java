package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** d001 burns down. A change must not drop what a program had of it, and must stop no other. */
class ChangesBesideALostSiteTest {
  /** The arguments go into the first scan, between the two, and into the second. */
  private static final String QUIET =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, at: t, status: "arrive"%s}, %s
              !{ scan{parcel: p, at: u%s}, t < u, u <= t + 10h }.
      """;

  private static final String ANYWHERE = QUIET.formatted("", "", "");

  private final ScriptedFleet fleet = new ScriptedFleet(3, 3, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void anEditWaitsUntilItsLookBackHasPassedTheFactsAboveTheClose() {
    Deployment program = ann.deploy("p", ANYWHERE);
    fleet.scan("unclosed", "d001", 30 * HOUR, "arrive");
    fleet.close(12 * HOUR, "d001");
    fleet.close(34 * HOUR, "d000", "d002");
    fleet.world.run(30_000);
    burn();
    restartTheTwins();
    writeOff();

    assertThat(ann.replace(program, edited(ANYWHERE)))
        .isInstanceOfSatisfying(
            ReplaceOutcome.CannotStart.class,
            refusal -> assertThat(refusal.reasons().get("p")).contains("written off"));
    closeTheOthers(72 * HOUR);
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("unclosed"));
    assertThat(ann.replace(program, edited(ANYWHERE))).isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void aMisdatedFactOfAStreamThatNobodyReadsBarsNoEdit() {
    assertThat(editLongAfter(() -> fleet.pack("item", "box", "d001", 80_000 * HOUR)))
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  @KnownBug("an edit beyond the other facts")
  void norDoesOneOfAStreamThatOnlyAnotherProgramReads() {
    ann.deploy("other", ".decl o(item: symbol) .output o o(i) :- packed{item: i}.");

    assertThat(editLongAfter(() -> fleet.pack("item", "box", "d001", 80_000 * HOUR)))
        .as("an edit beyond the other facts")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  private ReplaceOutcome editLongAfter(Runnable fact) {
    Deployment program = ann.deploy("p", ANYWHERE);
    fact.run();
    fleet.scan("unclosed", "d001", 30 * HOUR, "arrive");
    closeTheOthers(34 * HOUR);
    burn();
    writeOff();
    closeTheOthers(72 * HOUR);
    return ann.replace(program, edited(ANYWHERE));
  }

  @Test
  void anEditWhileASiteIsSilentThatHadNeverClosed() {
    Deployment program = ann.deploy("p", ANYWHERE);
    fleet.scan("unclosed", "d001", 30 * HOUR, "arrive");
    closeTheOthers(34 * HOUR);
    burn();
    assertThat(ann.replace(program, edited(ANYWHERE), 35 * HOUR))
        .isInstanceOf(ReplaceOutcome.Done.class);
    writeOff();
    restartTheTwins();
    closeTheOthers(72 * HOUR);

    assertThat(fleet.tally("t0").node().suspended(ann.now("p"))).get().asString().contains("d001");
  }

  @Test
  void aWriteOffSuspendsOnlyTheChangedProgramsThatCanReadTheSite() {
    String named = QUIET.formatted(", depot: \"d000\"", "", ", depot: \"d000\"");
    String north = QUIET.formatted(", depot: d", "region(d, \"north\"),", ", depot: d");
    String south = north.replace("north", "south");
    String seenAnywhere = QUIET.formatted("", "", ", depot: \"d000\"");
    List<String> sources = List.of(named, north, south, seenAnywhere);
    ann.putTable("region", List.of(List.of("d000", "north"), List.of("d001", "south")));
    List<Deployment> programs =
        sources.stream().map(text -> ann.deploy("p" + sources.indexOf(text), text)).toList();
    fleet.scan("here", "d000", 33 * HOUR, "arrive");
    fleet.scan("there", "d001", 30 * HOUR, "arrive");
    fleet.close(34 * HOUR, "d001");
    closeTheOthers(34 * HOUR);
    burn();
    for (int i = 0; i < sources.size(); i++) {
      assertThat(ann.replace(programs.get(i), edited(sources.get(i))))
          .isInstanceOf(ReplaceOutcome.Done.class);
    }
    writeOff();
    closeTheOthers(72 * HOUR);

    assertThat(programs)
        .map(one -> fleet.tally("t0").node().suspended(ann.now(one.name())).isPresent())
        .containsExactly(false, false, true, true);
    assertThat(fleet.answers("t0", programs.get(0))).containsExactly(List.of("here"));
    assertThat(fleet.answers("t0", programs.get(1))).containsExactly(List.of("here"));
  }

  @Test
  void aSecondWriteOffDoesNotSuspendAProgramForTheFirst() {
    checkThatItOutlastsTwoWriteOffs("d000", "d002");
  }

  @Test
  @KnownBug("its state is lost")
  void norIfTheFirstSiteHadClosed() {
    checkThatItOutlastsTwoWriteOffs("d000", "d001", "d002");
  }

  /** Between them it moves to the rows of a later program, which have none of d001's log. */
  private void checkThatItOutlastsTwoWriteOffs(String... closing) {
    Deployment program = ann.deploy("p", ANYWHERE);
    fleet.scan("before", "d001", 30 * HOUR, "arrive");
    fleet.close(34 * HOUR, closing);
    assertThat(ann.replace(program, ANYWHERE.replace("10h", "11h"), 35 * HOUR))
        .isInstanceOf(ReplaceOutcome.Done.class);
    fleet.close(36 * HOUR, closing);
    fleet.world.run(30_000);
    burn();
    writeOff();
    closeTheOthers(100 * HOUR);
    ann.deploy("later", edited(ANYWHERE), StartPoint.hidingBefore(100 * HOUR));
    closeTheOthers(150 * HOUR);
    closeTheOthers(200 * HOUR);
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("before"));

    ScriptedFleet.site("d002").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d002", "flood", "admin"));
    fleet.world.run(30_000);
    fleet.scan("after", "d000", 210 * HOUR, "arrive");
    fleet.close(250 * HOUR, "d000");
    fleet.world.run(30_000);

    assertThat(fleet.tally("t0").node().suspended(ann.now("p"))).isEmpty();
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("before"), List.of("after"));
  }

  @Test
  void aDepotThatNeverServedHasLostNoFact() {
    String seen = ".state o(parcel: symbol) .output o +o(p) @ t :- scan{parcel: p, at: t%s}.";
    Deployment program = ann.deploy("p", seen.formatted(""));
    fleet.scan("first", "d000", HOUR, "arrive");
    fleet.catalog.apply(new Change.AddSite("d600", ScriptedFleet.site("d600"), "hash"));
    fleet.world.run(30_000);
    assertThat(fleet.catalog.apply(new Change.WriteOffSite("d600", "a typo", "admin")))
        .isEqualTo(Catalog.Outcome.CHANGED);
    fleet.world.run(30_000);

    assertThat(ann.replace(program, seen.formatted(", status: \"arrive\"")))
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void aStateThatWasEditedMeanwhileIsToldOfNoStartThatWouldBeRefusedToo() {
    assertThat(replaceAStateThatTheWriteOffSuspended())
        .isInstanceOfSatisfying(
            ReplaceOutcome.CannotStart.class,
            refusal ->
                assertThat(refusal.reasons().get("p"))
                    .contains("delete it")
                    .doesNotContain("Give the change a later time"));
  }

  @Test
  @KnownBug("a replacement beyond the lost facts")
  void whichShouldNotHaveToBeDeleted() {
    assertThat(replaceAStateThatTheWriteOffSuspended())
        .as("a replacement beyond the lost facts")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  private ReplaceOutcome replaceAStateThatTheWriteOffSuspended() {
    String cases =
        """
        .state o(parcel: symbol, since: time) .output o
        +o(p, t) @ t :- scan{parcel: p, at: t}.
        -o(p, t) @ t + 10h :- scan{parcel: p, at: t}.
        """;
    String next = cases.replace("t}.", "t, route: r}, r != \"test\".");
    Deployment program = ann.deploy("p", cases);
    fleet.scan("case", "d001", 30 * HOUR, "arrive");
    fleet.close(34 * HOUR, "d001");
    closeTheOthers(34 * HOUR);
    burn();
    assertThat(ann.replace(program, next)).isInstanceOf(ReplaceOutcome.Done.class);
    writeOff();
    closeTheOthers(44 * HOUR);
    return ann.replaceWithoutHandover(program, next, OptionalLong.of(60 * HOUR));
  }

  /** It means the same, but no arrangement has the column that it adds. */
  private static String edited(String source) {
    return source.replace("}, t < u", ", route: r}, r != \"test\", t < u");
  }

  private void burn() {
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
  }

  private void restartTheTwins() {
    List.of("t0", "t1").forEach(twin -> fleet.tally(twin).crash());
    List.of("t0", "t1").forEach(twin -> fleet.tally(twin).start());
    fleet.world.run(10_000);
  }

  private void writeOff() {
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(30_000);
  }

  private void closeTheOthers(long through) {
    fleet.close(through, "d000", "d002");
    fleet.world.run(30_000);
  }
}
