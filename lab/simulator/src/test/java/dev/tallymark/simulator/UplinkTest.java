package dev.tallymark.simulator;

import static dev.tallymark.node.Precedence.BACKGROUND_BACKFILL;
import static dev.tallymark.node.Precedence.CRITICAL;
import static dev.tallymark.node.Precedence.NORMAL;
import static dev.tallymark.node.Precedence.REPLIES;
import static dev.tallymark.simulator.LineFleet.THIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeLine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.fakes.World;
import dev.tallymark.node.FullLine;
import dev.tallymark.node.Line;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.Precedence;
import dev.tallymark.node.Topic;
import dev.tallymark.node.line.Uplink;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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
    Line.Channel seals = channel("t0", NORMAL);
    seals.sendLatest(new byte[] {1});
    seals.sendLatest(new byte[] {2});
    Line.Channel replies = channel("t0", REPLIES);
    replies.sendReply(List.of(7L), new byte[] {3});
    assertThat(replies.isAnswering(7)).isTrue();
    world.run(10_000);

    assertThat(atT0).containsExactly(new byte[] {2});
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
