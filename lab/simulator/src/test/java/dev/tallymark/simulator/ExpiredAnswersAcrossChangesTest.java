package dev.tallymark.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer that has expired still counts, for as long as a change could derive its like. */
class ExpiredAnswersAcrossChangesTest {
  /** Each row is final long before its bound, and a change reads back by the whole bound. */
  private static final String NEXT =
      """
      .decl next(parcel: symbol, at: time, then: time)
      .output next
      next(p, t, m) :- scan{parcel: p, at: t, status: "arrive"},
          m = min u : { scan{parcel: p, at: u, status: s}, s != "test", t < u, u <= t + 70s }.
      """;

  private final OfficeFleet fleet = new OfficeFleet(1, 2, 2, 1);
  private final Deployment next = fleet.deploy("next", NEXT);

  @ParameterizedTest
  @ValueSource(strings = {"trial", "weighed"})
  void neitherItNorAnotherValueOfItsKeyComesAfterAChange(String ignored) {
    expireAnAnswer();
    fleet.nodes.tally("t0").crash();
    fleet.nodes.tally("t0").start();
    fleet.nodes.world.run(30_000);
    fleet.nodes.wipeAndStart("t1");
    fleet.nodes.world.run(90_000);

    assertThat(new Reviser(fleet.nodes, "t0").replace(next, NEXT.replace("test", ignored)))
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(51_000);

    assertThat(fleet.nodes.answers("t0", next)).isEmpty();
    assertThat(fleet.nodes.answers("t1", next)).isEmpty();
  }

  @Test
  void aChangeWaitsUntilItCannotMeetThoseThatAnEarlierBuildHasErased() {
    expireAnAnswer();
    for (String node : List.of("t0", "t1")) {
      fleet.nodes.tally(node).crash();
      storeExpiryAsFormats10Did(node);
      fleet.nodes.tally(node).start();
    }
    fleet.nodes.world.run(30_000);
    for (String node : List.of("t0", "t1")) {
      fleet.nodes.wipeAndStart(node);
      fleet.nodes.world.run(90_000);
    }
    var ann = new Reviser(fleet.nodes, "t0");
    String edited = NEXT.replace("test", "weighed");

    assertThat(ann.replace(next, edited).toString())
        .contains("erased its answers up to 30000", "`start` of 100000");
    assertThat(ann.replace(next, edited, 100_000)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  /** They stored the one time through which answers had expired. */
  private void storeExpiryAsFormats10Did(String node) {
    byte[] key = Space.ANSWERS.key().octet(1).fixed(next.origin()).octet(3).toBytes();
    FakeDisk.Copy disk = fleet.nodes.tally(node).disk().copy();
    assertThat(disk.items().put(key, new Out().signed(30_000).toBytes())).isNotNull();
    fleet.nodes.tally(node).restore(disk);
  }

  @Test
  void itLeavesTheDiskOnceNoChangeCanReachIt() {
    expireAnAnswer();
    assertThat(isInTheLog("secret")).isTrue();

    scan("ages", 160_000, "other");
    close(160_000);

    assertThat(isInTheLog("secret")).isFalse();
  }

  @Test
  void orOnceItsFactsHaveExpired() {
    expireAnAnswer();

    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(20_000), OptionalLong.of(20_000)));
    fleet.nodes.world.run(120_000);

    assertThat(fleet.purgedThrough()).isGreaterThan(3_000);
    assertThat(isInTheLog("secret")).isFalse();
  }

  @Test
  void orOnceTheRowsOfAReferenceThatItReadsArePurged() {
    fleet.withOffice();
    fleet.change("account", false, "secret", 500L, "gold", 1L);
    fleet.close(50_000, OfficeFleet.OFFICE);
    Deployment named =
        fleet.deploy(
            "named",
            NEXT.replace("next(p,", "next(c,")
                .replace("m = min", "account{customer: c} @ t, m = min"));
    scan("p", 1_000, "arrive");
    scan("p", 2_000, "depart");
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.empty(), OptionalLong.of(20_000)));
    scan("ages", 50_000, "other");
    close(50_000);
    assertThat(fleet.rows(named)).isEmpty();
    assertThat(isInTheLog("secret")).isTrue();

    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(900_000), OptionalLong.of(20_000)));
    fleet.nodes.catalog.apply(new Change.Expire(3_000, 900_000, true));
    fleet.nodes.world.run(60_000);

    assertThat(fleet.nodes.catalog.fleet().retention().expiredThrough()).isLessThan(0);
    assertThat(isInTheLog("secret")).isFalse();
  }

  private void expireAnAnswer() {
    scan("secret", 1_000, "arrive");
    scan("secret", 2_000, "weighed");
    scan("secret", 3_000, "depart");
    close(10_000);
    assertThat(fleet.rows(next)).containsExactly(List.of("secret", 1_000L, 2_000L));
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.empty(), OptionalLong.of(20_000)));
    scan("ages", 50_000, "other");
    close(50_000);
    assertThat(fleet.rows(next)).isEmpty();
  }

  private boolean isInTheLog(String text) {
    byte[] prefix = Space.ANSWERS.key().octet(1).toBytes();
    return fleet
        .nodes
        .tally("t0")
        .disk()
        .items()
        .subMap(prefix, Space.after(prefix))
        .entrySet()
        .stream()
        .flatMap(item -> Stream.of(item.getKey(), item.getValue()))
        .anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(text));
  }

  private void scan(String parcel, long at, String status) {
    fleet.send("scan", parcel, "d000", at, status);
  }

  private void close(long through) {
    fleet.close(through, "d000", "d001");
    fleet.nodes.world.run(60_000);
  }
}
