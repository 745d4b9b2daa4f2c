package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules of an output that is a state. */
class StateOutputTest {
  private static final String OPEN =
      """
      .state o(p: symbol)
      .output o
      +o(p) @ t :- scan{parcel: p, at: t, status: "arrive"}.
      -o(p) @ t :- scan{parcel: p, at: t, status: "delivered"}.
      """;
  private static final String BY_GOLD = OPEN.replace("arrive", "gold");

  /** Only a scan of the next two seconds can close a case. */
  private static final String CASES =
      """
      .state o(p: symbol, since: time)
      .output o
      +o(p, t) @ t :- scan{parcel: p, at: t, status: "arrive"}.
      -o(p, t) @ v :- scan{parcel: p, at: t, status: "arrive"},
                      scan{parcel: p, at: v, status: "delivered"}, t < v, v <= t + 2s.
      """;

  private static final String WRITTEN_OFF =
      CASES + "-o(p, t) @ t + 5s :- scan{parcel: p, at: t, status: \"arrive\"}.";

  private final OfficeFleet fleet = new OfficeFleet(1, 2, 2, 1);
  private final Deployment open = fleet.deploy("open", OPEN);

  @Test
  void onlyWhatChangesATupleIsARowAndOnATieTheInsertWins() {
    scan("a", 1_000, "delivered");
    scan("a", 2_000, "arrive");
    scan("a", 3_000, "arrive");
    scan("a", 4_000, "arrive");
    scan("a", 4_000, "delivered");
    scan("a", 5_000, "delivered");
    close(6_000);

    assertThat(fleet.rows(open))
        .containsExactlyInAnyOrder(List.of("a", 2_000L, "insert"), List.of("a", 5_000L, "delete"));
    assertThat(fleet.holding("t0", open)).isEmpty();
  }

  @Test
  void aReadingStaysAtTheProgressOfItsFirstStep() {
    scan("a", 1_000, "arrive");
    scan("b", 1_000, "arrive");
    close(2_000);
    Tally.Current first = fleet.current("t0", open, Optional.empty(), 1).orElseThrow();
    scan("b", 3_000, "delivered");
    scan("c", 3_000, "arrive");
    close(4_000);

    Tally.Current rest = fleet.current("t1", open, Optional.of(first.next()), 9).orElseThrow();

    assertThat(rest.tuples())
        .extracting(tuple -> Values.decode(tuple.values()))
        .containsExactly(List.of("b"));
    assertThat(fleet.holding("t1", open)).containsExactly(List.of("a"), List.of("c"));
  }

  @Test
  void aNewVersionFirstGivesItsDifference() {
    scan("old", 1_000, "arrive");
    scan("both", 1_000, "arrive");
    scan("both", 2_000, "gold");
    scan("new", 2_000, "gold");
    close(3_000);

    replace(BY_GOLD, 5_000);
    scan("both", 7_000, "delivered");
    close(8_000);

    for (String node : List.of("t0", "t1")) {
      assertThat(fleet.nodes.answers(node, open))
          .containsExactlyInAnyOrder(
              List.of("old", 1_000L, "insert"),
              List.of("both", 1_000L, "insert"),
              List.of("old", 5_002L, "delete"),
              List.of("new", 5_002L, "insert"),
              List.of("both", 7_000L, "delete"));
    }
  }

  @Test
  void aDifferenceOfManyStepsIsGivenWholeThoughItsNodeCrashes() {
    List<byte[]> many =
        IntStream.range(0, 5_000)
            .mapToObj(i -> Values.encode(List.of("p" + i, "d000", 1_000L, "arrive")))
            .toList();
    assertThat(fleet.append("d000", "scan", many)).isInstanceOf(Depot.Acked.class);
    scan("p77", 1_000, "gold");
    close(2_000);
    replace(BY_GOLD, 5_000);
    fleet.close(8_000, "d000", "d001");
    for (int i = 0; i < 5; i++) {
      fleet.nodes.world.run(20 << i);
      fleet.nodes.tally("t0").powerCut();
      fleet.nodes.tally("t0").start();
    }
    fleet.nodes.world.run(60_000);

    assertThat(fleet.holding("t0", open)).containsExactly(List.of("p77"));
    assertThat(fleet.rows(open)).hasSize(9_999).doesNotHaveDuplicates();
  }

  @Test
  void theInsertionOfATupleThatHoldsDoesNotExpire() {
    scan("stays", 1_000, "arrive");
    scan("goes", 1_000, "arrive");
    scan("goes", 2_000, "delivered");
    expireAnswers();

    assertThat(fleet.rows(open)).containsExactly(List.of("stays", 1_000L, "insert"));
    assertThat(fleet.holding("t0", open)).containsExactly(List.of("stays"));

    fleet.nodes.wipeAndStart("t1");
    fleet.nodes.world.run(90_000);
    assertThat(fleet.holding("t1", open)).containsExactly(List.of("stays"));

    scan("stays", 200_000, "delivered");
    close(200_000);
    assertThat(fleet.holding("t0", open)).isEmpty();
  }

  @Test
  void aNodeThatHasMissedAnExpiredDeletionDoesNotKeepItsTuple() {
    scan("stays", 1_000, "arrive");
    scan("goes", 1_000, "arrive");
    close(1_500);
    FakeDisk.Copy old = fleet.nodes.tally("t1").disk().durableCopy();
    scan("goes", 2_000, "delivered");
    expireAnswers();

    fleet.nodes.tally("t1").restore(old);
    fleet.nodes.tally("t1").start();
    fleet.nodes.world.run(90_000);

    assertThat(fleet.holding("t1", open)).containsExactly(List.of("stays"));
    assertThat(fleet.nodes.answers("t1", open)).containsExactly(List.of("stays", 1_000L, "insert"));
  }

  @Test
  void norDoesAReaderWhoBeginsAgainThereDuringTheCopy() {
    scan("goes", 1_000, "arrive");
    close(1_500);
    FakeDisk.Copy old = fleet.nodes.tally("t1").disk().durableCopy();
    scan("goes", 2_000, "delivered");
    flap("other", 15_000, 85_000);
    flap("another", 15_000, 85_000);
    expireAnswers();
    fleet.nodes.tally("t1").restore(old);
    fleet.nodes.tally("t1").start();

    var holding = new HashSet<Object>();
    Tally.Subscription reader = subscribeAt("t1");
    for (int look = 0; look < 20_000; look++) {
      fleet.nodes.world.run(1);
      for (Tally.Event event : reader.poll(100)) {
        if (event instanceof Tally.Expired && !holding.isEmpty()) {
          holding.clear();
          reader = subscribeAt("t1");
          break;
        } else if (event instanceof Tally.Answer answer) {
          List<Object> row = Values.decode(answer.values());
          var _ =
              row.contains("insert") ? holding.add(row.getFirst()) : holding.remove(row.getFirst());
        }
      }
    }
    assertThat(fleet.nodes.progressOf("t1", open)).isEqualTo(100_000);
    assertThat(holding).doesNotContain("goes");
  }

  @Test
  void aBusyTupleExpiresAFewChangesAtATimeAndNeverSeemsToHold() {
    flap("ended", 10_000, 1_000);
    flap("held", 5_001, 1_000);
    flap("goes on", 6_000, 80_000);
    close(12_000);
    assertThat(fleet.holding("t0", open)).containsExactly(List.of("held"));
    int[] mostEdits = {0};
    fleet
        .nodes
        .tally("t0")
        .disk()
        .observe(
            batch -> {
              long deletions =
                  batch.edits().stream()
                      .filter(
                          edit ->
                              edit instanceof Batch.Delete(byte[] key) && Space.ANSWERS.has(key))
                      .count();
              mostEdits[0] = Math.max(mostEdits[0], (int) deletions);
            });
    FakeDisk.Copy old = fleet.nodes.tally("t1").disk().durableCopy();
    expireAnswers();
    fleet.nodes.tally("t1").restore(old);
    fleet.nodes.tally("t1").start();
    fleet.nodes.world.run(90_000);

    assertThat(mostEdits[0]).as("the most keys that one step deleted").isBetween(1, 3_000);
    assertThat(answerLogOf("t0")).doesNotContain("ended");
    for (String node : List.of("t0", "t1")) {
      assertThat(fleet.holding(node, open)).containsExactly(List.of("held"));
      var rows = new ArrayList<List<Object>>();
      for (Tally.Subscription reader = subscribeAt(node); reader.unread() > 0; ) {
        rows.addAll(ScriptedFleet.rowsOf(reader.poll(100)));
      }
      assertThat(rows.stream().filter(row -> (Long) row.get(1) <= 84_000))
          .containsExactly(List.of("held", 6_000L, "insert"));
      assertThat(rows.size()).isEqualTo(1 + 1_999);
    }
  }

  @Test
  void nothingIsLeftOfATupleWhoseDeletionHasExpired() {
    scan("stays", 1_000, "arrive");
    scan("stays", 1_000, "gold");
    for (String parcel : List.of("secret", "secret of both")) {
      scan(parcel, 1_000, "arrive");
      scan(parcel, 7_000, "delivered");
    }
    scan("secret of both", 1_000, "gold");
    close(3_000);
    replace(BY_GOLD, 5_000);
    close(6_000);
    FakeDisk.Copy old = fleet.nodes.tally("t1").disk().durableCopy();
    assertThat(answerLogOf("t1")).contains("secret");
    expireAnswers();

    fleet.nodes.tally("t1").restore(old);
    fleet.nodes.tally("t1").start();
    fleet.nodes.world.run(90_000);

    for (String node : List.of("t0", "t1")) {
      assertThat(answerLogOf(node)).contains("stays").doesNotContain("secret");
      assertThat(fleet.holding(node, open)).containsExactly(List.of("stays"));
    }
  }

  @Test
  void norOfOneWhoseWaitIsNoPlainArithmetic() {
    Deployment quiet =
        fleet.deploy(
            "quiet",
            """
            .state o(s: symbol)
            .output o
            +o(s) @ t :- scan{parcel: p, at: t, status: s}, s != "over",
                         !{ scan{parcel: p, at: u}, t < u, u <= t + if(s = "quick", 1s, 4s) / 2 }.
            -o("secret") @ t :- scan{at: t, status: "over"}.
            """);
    scan("a", 1_000, "secret");
    scan("b", 1_000, "stays");
    scan("a", 7_000, "over");
    close(10_000);
    assertThat(answerLogOf("t0")).contains("secret");

    expireAnswers();

    assertThat(answerLogOf("t0")).contains("stays").doesNotContain("secret");
    assertThat(fleet.holding("t0", quiet)).contains(List.of("stays"));
  }

  @Test
  void aReadingThatOutlastsTheAnswersIsRefused() {
    scan("a", 1_000, "arrive");
    scan("b", 1_000, "arrive");
    close(2_000);
    Tally.Current first = fleet.current("t0", open, Optional.empty(), 1).orElseThrow();
    scan("b", 3_000, "delivered");
    expireAnswers();

    assertThatThrownBy(() -> fleet.current("t0", open, Optional.of(first.next()), 9))
        .hasMessageContaining("expired");
  }

  private Tally.Subscription subscribeAt(String node) {
    return fleet.nodes.tally(node).node().subscribe(open, Optional.empty(), () -> {});
  }

  /** It arrives and is delivered in turn, once a millisecond. */
  private void flap(String parcel, int changes, long from) {
    List<byte[]> scans =
        IntStream.range(0, changes)
            .mapToObj(
                i ->
                    Values.encode(
                        List.of(parcel, "d000", from + i, i % 2 == 0 ? "arrive" : "delivered")))
            .toList();
    assertThat(fleet.append("d000", "scan", scans)).isInstanceOf(Depot.Acked.class);
  }

  private String answerLogOf(String node) {
    byte[] prefix = Space.ANSWERS.key().octet(1).toBytes();
    return fleet
        .nodes
        .tally(node)
        .disk()
        .items()
        .subMap(prefix, Space.after(prefix))
        .entrySet()
        .stream()
        .flatMap(item -> Stream.of(item.getKey(), item.getValue()))
        .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
        .collect(Collectors.joining());
  }

  @Test
  void aChangeIsRefusedOnceTheFactsOfATupleMayHaveExpired() {
    scan("stays", 1_000, "arrive");
    expireAnswers();

    assertThat(new Reviser(fleet.nodes, "t0").replace(open, OPEN.replace("delivered", "gone")))
        .isInstanceOf(ReplaceOutcome.CannotStart.class);
  }

  @Test
  void aTupleWhoseFateWasSettledLongAgoOutlivesAChange() {
    Deployment cases = fleet.deploy("cases", CASES);
    Deployment season = fleet.deploy("season", OPEN.replace("}.", "}, t < 5000ms."));
    scan("stays", 1_000, "arrive");
    close(20_000);

    for (Deployment program : List.of(cases, season)) {
      assertThat(replace(program, program.source().replace("delivered", "gone")))
          .isInstanceOf(ReplaceOutcome.Done.class);
    }
    Deployment started = fleet.deploy("started", CASES, StartPoint.at(20_000), LocalWork.AT_DEPOTS);
    close(21_000);

    assertThat(fleet.rows(cases)).containsExactly(List.of("stays", 1_000L, 1_000L, "insert"));
    assertThat(fleet.rows(season)).containsExactly(List.of("stays", 1_000L, "insert"));
    assertThat(fleet.holding("t0", started)).containsExactly(List.of("stays", 1_000L));
  }

  @Test
  void aChangeKeepsTheRowsThatAreDatedBeforeItAndFinalAfterIt() {
    String source =
        """
        .state o(p: symbol)
        .output o
        +o(p) @ t :- scan{parcel: p, at: t, status: "arrive"},
                     !{ scan{parcel: p, at: u, status: "void"}, t < u, u <= t + 5s }.
        -o(p) @ t :- scan{parcel: p, at: t, status: "delivered"}.
        """;
    Deployment kept = fleet.deploy("kept", source);
    Deployment edited = fleet.deploy("edited", source);
    scan("brief", 1_000, "arrive");
    scan("brief", 2_000, "delivered");
    close(3_000);

    assertThat(replace(edited, source.replace("void", "undone")))
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(20_000);

    List<List<Object>> both =
        List.of(List.of("brief", 1_000L, "insert"), List.of("brief", 2_000L, "delete"));
    assertThat(fleet.rows(kept)).containsExactlyInAnyOrderElementsOf(both);
    assertThat(fleet.rows(edited)).containsExactlyInAnyOrderElementsOf(both);
  }

  @Test
  void aDeletionThatIsCertainStillWaitsForItsTime() {
    Deployment cases = fleet.deploy("cases", WRITTEN_OFF);
    scan("a", 1_000, "arrive");
    close(5_000);
    assertThat(fleet.holding("t0", cases)).containsExactly(List.of("a", 1_000L));

    close(6_000);
    assertThat(fleet.holding("t0", cases)).isEmpty();
  }

  @Test
  void onlyAStateWhoseTuplesAllEndIsChangedOnceFactsHaveExpired() {
    Deployment ending = fleet.deploy("ending", WRITTEN_OFF);
    Deployment lasting = fleet.deploy("lasting", CASES);
    scan("old", 1_000, "arrive");
    scan("oldest", 95_003, "arrive");
    scan("reopened", 97_000, "arrive");
    scan("reopened", 98_000, "delivered");
    expireAnswers();

    assertThat(replace(lasting, CASES.replace("delivered", "gone")))
        .isInstanceOf(ReplaceOutcome.CannotStart.class);
    assertThat(replace(ending, WRITTEN_OFF.replace("delivered", "gone")))
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(100_002);
    assertThat(fleet.rows(ending))
        .contains(List.of("reopened", 97_000L, 100_002L, "insert"))
        .doesNotContain(List.of("oldest", 95_003L, 100_002L, "delete"));

    close(102_000);
    assertThat(fleet.holding("t0", ending)).isEmpty();
  }

  private ReplaceOutcome replace(Deployment program, String source) {
    return new Reviser(fleet.nodes, "t0").replace(program, source);
  }

  private void expireAnswers() {
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(16_000), OptionalLong.of(16_000)));
    scan("ages", 50_000, "other");
    close(100_000);
    fleet.nodes.world.run(120_000);
  }

  private void replace(String source, long at) {
    assertThat(new Reviser(fleet.nodes, "t0").replace(open, source, at))
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  private void scan(String parcel, long at, String status) {
    fleet.send("scan", parcel, "d000", at, status);
  }

  private void close(long through) {
    fleet.close(through, "d000", "d001");
    fleet.nodes.world.run(20_000);
  }
}
