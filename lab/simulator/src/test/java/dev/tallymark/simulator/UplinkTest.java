package dev.tallymark.simulator;

import static dev.tallymark.node.Precedence.BACKGROUND;
import static dev.tallymark.node.Precedence.BACKGROUND_BACKFILL;
import static dev.tallymark.node.Precedence.CRITICAL;
import static dev.tallymark.node.Precedence.CRITICAL_BACKFILL;
import static dev.tallymark.node.Precedence.NORMAL;
import static dev.tallymark.node.Precedence.REPLIES;
import static dev.tallymark.simulator.LineFleet.THIN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeLine;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.fakes.World;
import dev.tallymark.node.FullLine;
import dev.tallymark.node.Line;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.Precedence;
import dev.tallymark.node.Topic;
import dev.tallymark.node.line.Uplink;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One site's scheduler, with two nodes that only take what comes. */
class UplinkTest {
  private static final int MESSAGE_BYTES = 32_000;

  private final World world = new World(1);
  private final FakeLine line = world.network().addLine("site"::equals, THIN);
  private final Uplink uplink =
      world.start("site", host -> new Uplink(host, LineLimits.USUAL)).node();
  private final List<byte[]> atT0 = startTally("t0");
  private final List<byte[]> atT1 = startTally("t1");

  @Test
  void aCriticalMessagePassesAllThatWaits() {
    fill("t0", 100);
    fill("t1", 100);
    world.run(10_000);

    assertThat(millisToCross(CRITICAL)).isLessThan(200);
  }

  @Test
  void andGoesOnDoingSoWhenEightNodesShareTheLine() {
    List<String> nodes = IntStream.range(0, 8).mapToObj(n -> "t" + n).toList();
    nodes.stream().skip(2).forEach(this::startTally);
    List<Line.Channel> seals = nodes.stream().map(node -> channel(node, CRITICAL)).toList();
    for (int second = -5; second < 120; second++) {
      if (second == 0) {
        nodes.forEach(node -> fill(node, 20));
      }
      long end = world.now() + 1_000;
      seals.forEach(seal -> seal.send(new byte[100]));

      assertThat(millisToCross(CRITICAL)).as("in second %d", second).isLessThan(300);
      world.run(end - world.now());
    }
  }

  @Test
  void aLiveLanePassesABackfill() {
    fill("t0", 100);
    world.run(10_000);

    assertThat(millisToCross(NORMAL)).isLessThan(250);
  }

  @Test
  void aDeadNodeHoldsUpNoOtherAndGetsWhatWaitedWhenItIsBack() {
    fill("t1", 10);
    world.run(1_500);
    Runnable mend = world.network().isolate(List.of("t1"));
    world.run(100);
    fill("t0", 10);
    world.run(12_500);
    assertThat(atT0).hasSize(10);

    mend.run();
    world.run(12_000);
    assertThat(atT1).hasSize(10);
  }

  @Test
  void itsBytesLeaveTheWindowWithoutWaitingForShares() {
    Line.Channel other = channel("t0", NORMAL);
    channel("t1", CRITICAL).send(new byte[2_000_000]);
    world.run(2_000);
    var _ = world.network().isolate(List.of("t1"));
    other.send(new byte[MESSAGE_BYTES]);

    // A second for its bytes, and one for the dead node's and its silence.
    assertThat(world.runUntil(() -> atT0.size() == 1, 3_000)).isTrue();
  }

  @Test
  void aNodeThatIsGoneIsLeftAloneUntilSomethingWaitsForIt() {
    Runnable mend = world.network().isolate(List.of("t1"));
    Line.Channel flow = channel("t1", NORMAL);
    flow.send(new byte[MESSAGE_BYTES]);
    flow.clear();
    world.run(15_000);
    long before = world.network().messages();
    world.run(15_000);
    assertThat(world.network().messages()).isEqualTo(before);

    flow.send(new byte[1]);
    mend.run();
    world.run(1_000);
    assertThat(atT1).hasSize(1);
  }

  @Test
  void aLongMessageComesWholeThroughAStorm() {
    world.network().setWeather(Weather.STORM);
    byte[] body = new byte[200_000];
    new Random(1).nextBytes(body);
    channel("t0", NORMAL).send(body);
    world.run(40_000);

    assertThat(atT0).containsExactly(body);
  }

  @Test
  void aFastLineWithADelayIsFilled() {
    line.change(new FakeLine.Spec(100_000, 250, 40));
    fill("t0", 2_000);

    // Its 64 MB take 5.4 s, and the window needs about eight round trips to grow.
    assertThat(world.runUntil(() -> atT0.size() == 2_000, 6_500)).isTrue();
  }

  @Test
  void aLineThatBecomesLongerIsFilledAgain() {
    line.change(new FakeLine.Spec(2_000, 250, 5));
    fill("t0", 1_000);
    world.run(5_000);
    line.change(new FakeLine.Spec(2_000, 250, 300));
    world.run(30_000);
    int before = atT0.size();
    world.run(10_000);

    assertThat((atT0.size() - before) * MESSAGE_BYTES).isGreaterThan(2_000_000);
  }

  @Test
  void aLineThatHasBecomeLongerSinceItWasJustTimedIsSoonFilled() {
    line.change(new FakeLine.Spec(100_000, 250, 1));
    channel("t0", CRITICAL).send(new byte[1]);
    world.run(500);
    line.change(new FakeLine.Spec(100_000, 250, 40));
    fill("t0", 2_000);

    // A second more than a line that was always so long.
    assertThat(world.runUntil(() -> atT0.size() == 2_001, 7_500)).isTrue();
  }

  @Test
  void delaysThatOvertakeEachOtherAreNoQueue() {
    assertEveryLaneKeepsUp(true, 0, 0);
    assertEveryLaneKeepsUp(true, 20, 20);
  }

  @Test
  void norAreThoseThatKeepTheirOrder() {
    assertEveryLaneKeepsUp(false, 0, 0);
    assertEveryLaneKeepsUp(false, 20, 20);
  }

  @Test
  void noNodeFallsFiveSecondsBehindAsTheyBegin() {
    for (int seed = 0; seed < 40; seed++) {
      var site = new OpenSite(seed);
      site.offer(5, 2_000);
      site.world.network().setWeather(new Weather(0, 200, 0, 0, 0, 0));
      site.offer(20, 2_000);
      assertThat(site.worstMillis.values()).as("seed %d", seed).allMatch(worst -> worst < 5_000);
    }
  }

  @Test
  @KnownBug("the lag as the jitter begins")
  void andThatIsFoundOutAsQuickly() {
    var site = new OpenSite(1);
    site.offer(5, 2_000);
    site.world.network().setWeather(new Weather(0, 200, 0, 0, 0, 0));
    site.offer(30, 2_000);

    assertThat(site.worstMillis.get("t0")).as("the lag as the jitter begins").isLessThan(2_000);
  }

  private static void assertEveryLaneKeepsUp(
      boolean overtakes, int reorderPercent, int duplicatePercent) {
    for (int seed = 0; seed < 10; seed++) {
      var site = new OpenSite(seed);
      site.offer(5, 2_000);
      var dice = new Random(seed);
      site.world.network().delay(_ -> overtakes ? dice.nextLong(201) : 0);
      site.world
          .network()
          .setWeather(
              new Weather(
                  0, overtakes ? 1 : 200, reorderPercent / 100.0, duplicatePercent / 100.0, 0, 0));
      site.offer(overtakes ? 5 : 45, 2_000);
      long before = site.world.network().bytes();
      site.worstMillis.clear();
      site.offer(60, 2_000);
      assertThat(site.worstMillis.values()).as("seed %d", seed).allMatch(worst -> worst < 2_000);
      assertThat(site.world.network().bytes() - before).isLessThan(60 * 2_000_000 * 13 / 10);
    }
  }

  @Test
  void aNodeBehindAThinLineOfItsOwnDelaysNoOtherByASecond() {
    for (int kilobits : List.of(256, 1_000, 8_000)) {
      for (int delayMillis : List.of(1, 30)) {
        assertOnlyTheThinNodeWaits(kilobits, delayMillis, 0);
        assertOnlyTheThinNodeWaits(kilobits, delayMillis, 5);
      }
    }
  }

  private static void assertOnlyTheThinNodeWaits(int kilobits, int delayMillis, int calmSeconds) {
    for (int rate : List.of(2, 2_000)) {
      var site = new OpenSite(1);
      site.offer(5, rate);
      var _ =
          site.world.network().addLine("t0"::equals, new FakeLine.Spec(kilobits, 250, delayMillis));
      site.offer(calmSeconds, rate);
      Line.Channel backfill = site.uplink.channel("t0", Topic.LOOKUP, CRITICAL_BACKFILL);
      for (int i = 0; i < 3_000; i++) {
        backfill.send(new byte[MESSAGE_BYTES]);
      }
      site.offer(40, rate);
      assertThat(site.worstMillis.get("t1")).isLessThan(1_000);
      assertThat(site.uplink.fullness()).as("the site's line is not full").isEmpty();
    }
  }

  @Test
  void aNodeThatKeepsStallingIsBehindByNoMoreThanItsStalls() {
    for (int seed = 0; seed < 10; seed++) {
      var site = new OpenSite(seed);
      site.world.network().delay(_ -> 30);
      site.offer(5, 500);
      Machine<?> node = requireNonNull(site.world.machine("t0"));
      var dice = new Random(seed);
      for (int second = 0; second < 60; second++) {
        site.world.after(100, node::pause);
        site.world.after(dice.nextLong(150, 900), node::resume);
        site.offer(1, 500);
      }

      assertThat(site.worstMillis.get("t0")).as("seed %d", seed).isLessThan(1_500);
    }
  }

  /** Each node's own line changes at random, and so does the site's. */
  @Test
  void noChangeOfTheLinesLeavesALaneBehindOnceTheyAreWell() {
    for (int seed = 0; seed < 20; seed++) {
      var site = new OpenSite(seed);
      var dice = new Random(seed);
      List<FakeLine> lines =
          Stream.of("t0", "site")
              .map(end -> site.world.network().addLine(end::equals, LineFleet.FAST))
              .toList();
      for (int change = 0; change < 12; change++) {
        long kilobits = 256L << dice.nextInt(8);
        lines.get(dice.nextInt(2)).change(new FakeLine.Spec(kilobits, 250, dice.nextInt(1, 150)));
        site.world.network().setWeather(new Weather(1, 1 + 100 * dice.nextInt(3), 0, 0, 0, 0));
        site.offer(dice.nextInt(1, 8), 4 << dice.nextInt(7));
      }
      lines.forEach(line -> line.change(LineFleet.FAST));
      site.world.network().heal();
      site.offer(30, 100);
      site.worstMillis.clear();
      site.offer(20, 100);

      assertThat(site.worstMillis.values()).as("seed %d", seed).allMatch(worst -> worst < 500);
    }
  }

  @Test
  void theLowestLaneGetsAShareOfALineThatTheCriticalOneFills() {
    channel("t1", CRITICAL).send(new byte[2_000_000]);
    fill("t0", 100);

    assertThat(world.runUntil(() -> atT0.size() == 1, 35_000)).isTrue();
    assertThat(world.runUntil(() -> atT1.size() == 1, 52_000)).isTrue();
  }

  /** A site with no limit on its rate, whose three lanes send steadily to both nodes. */
  private static final class OpenSite {
    private static final int STEP_MILLIS = 50;

    final World world;
    final Uplink uplink;
    final List<Line.Channel> flows = new ArrayList<>();

    /** By node, the furthest that a lane has been behind. */
    final Map<String, Long> worstMillis = new TreeMap<>();

    private final long[] onTheWay = new long[6];
    private final Set<Long> arrived = new HashSet<>();
    private long messages;

    OpenSite(int seed) {
      world = new World(seed);
      uplink = world.start("site", host -> new Uplink(host, LineLimits.USUAL)).node();
      for (String node : List.of("t0", "t1")) {
        var _ =
            world.start(
                node,
                host -> {
                  host.network().listen(Topic.FLOW, (_, body) -> take(new In(body).natural()));
                  return node;
                });
        List.of(CRITICAL, NORMAL, BACKGROUND)
            .forEach(lane -> flows.add(uplink.channel(node, Topic.FLOW, lane)));
      }
    }

    void offer(int seconds, int kilobytesASecond) {
      for (int step = 0; step < 1_000 * seconds / STEP_MILLIS; step++) {
        for (int flow = 0; flow < flows.size(); flow++) {
          byte[] number = new Out().natural(messages++).toBytes();
          onTheWay[flow]++;
          flows
              .get(flow)
              .send(Arrays.copyOf(number, STEP_MILLIS * kilobytesASecond / flows.size()));
        }
        world.run(STEP_MILLIS);
        for (int flow = 0; flow < flows.size(); flow++) {
          worstMillis.merge("t" + flow / 3, STEP_MILLIS * onTheWay[flow], Math::max);
        }
      }
    }

    private void take(long number) {
      onTheWay[(int) (number % flows.size())] -= arrived.add(number) ? 1 : 0;
    }
  }

  @Test
  void aWindowFromAFasterLineIsNotKept() {
    line.change(LineFleet.FAST);
    fill("t1", 500);
    world.run(20_000);
    line.change(THIN);
    fill("t0", 100);
    world.run(500);

    assertThat(millisToCross(CRITICAL)).isLessThan(350);
  }

  @Test
  void whatIsOutOfDateWhileItWaitsNeverLeaves() {
    Line.Channel first = channel("t1", CRITICAL);
    first.send(new byte[200_000]);
    channel("t0", REPLIES).send(new byte[MESSAGE_BYTES]); // it takes the shares of that place
    Line.Channel seals = channel("t0", NORMAL);
    seals.sendLatest(new byte[] {1});
    seals.sendLatest(new byte[] {2});
    Line.Channel replies = channel("t0", REPLIES);
    replies.sendReply(List.of(7L), new byte[] {3});
    assertThat(replies.isAnswering(7)).isTrue();
    world.run(10_000);

    assertThat(atT0).containsExactly(new byte[] {2}, new byte[MESSAGE_BYTES]);
    assertThat(replies.isAnswering(7)).isFalse();
  }

  @Test
  void aCalmSiteHardlyMarksWhatItSends() {
    Line.Channel seals = channel("t0", CRITICAL);
    for (int second = 0; second < 100; second++) {
      seals.send(new byte[500]);
      world.run(1_000);
    }

    assertThat(world.network().messages()).isLessThanOrEqualTo(120);
    assertThat(uplink.fullness()).isEmpty();
  }

  @Test
  void itSaysWhoWaitsForAsLongAsTheLineIsFull() {
    fill("t0", 20);
    world.run(12_000);
    FullLine full = uplink.fullness().orElseThrow();
    assertThat(full.heldBack()).containsExactly(BACKGROUND_BACKFILL);
    assertThat(full.bytesASecond()).isBetween(25_000L, THIN.bytesASecond());

    world.run(25_000);
    assertThat(uplink.fullness()).isEmpty();
  }

  private List<byte[]> startTally(String name) {
    var arrived = new ArrayList<byte[]>();
    var _ =
        world.start(
            name,
            host -> {
              host.network().listen(Topic.FLOW, (_, body) -> arrived.add(body));
              return name;
            });
    return arrived;
  }

  private Line.Channel channel(String to, Precedence precedence) {
    return uplink.channel(to, Topic.FLOW, precedence);
  }

  private void fill(String to, int messages) {
    Line.Channel backfill = channel(to, BACKGROUND_BACKFILL);
    for (int i = 0; i < messages; i++) {
      backfill.send(new byte[MESSAGE_BYTES]);
    }
  }

  private long millisToCross(Precedence precedence) {
    long began = world.now();
    atT0.clear();
    channel("t0", precedence).send(new byte[1]);
    var _ = world.runUntil(() -> atT0.stream().anyMatch(body -> body.length == 1), 60_000);
    return world.now() - began;
  }
}
