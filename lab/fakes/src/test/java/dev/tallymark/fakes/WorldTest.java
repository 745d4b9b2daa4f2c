package dev.tallymark.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.node.line.LineMessage;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorldTest {
  private final World world = new World(1);

  private static Batch put(int key) {
    return new Batch().put(new byte[] {(byte) key}, new byte[0]);
  }

  @Test
  void aPowerCutKeepsAPrefixWithAllThatWasSynced() {
    var sizes = new TreeSet<Integer>();
    for (int seed = 0; seed < 50; seed++) {
      var world = new World(seed);
      Machine<Host> a = world.start("a", host -> host);
      Disk disk = a.node().disk();
      disk.write(put(0));
      disk.sync(() -> {});
      disk.write(put(1));
      disk.write(put(2));
      world.run(10);
      assertThat(a.disk().durableCopy().items()).hasSize(1);
      a.powerCut();
      assertThat(a.disk().items().lastKey()[0] + 1).isEqualTo(a.disk().items().size());
      sizes.add(a.disk().items().size());
    }
    assertThat(sizes).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutByContentLosesAMessageInPiecesThoughItIsMendedWhileTheyTravel(boolean isCut) {
    var got = new ArrayList<Integer>();
    world.start("a", host -> host);
    Machine<Host> b = world.start("b", host -> host);
    b.node().network().listen(Topic.FLOW, (_, body) -> got.add(body.length));
    Runnable mend = world.network().lose(message -> isCut && message.topic() == Topic.FLOW);
    for (int offset = 0; offset < 2; offset++) {
      var piece = new LineMessage.Piece(1, Topic.FLOW, 2, offset, new byte[1]);
      byte[] mark = new LineMessage.Mark(offset, Optional.of(piece)).encode();
      world.network().send(new Envelope("a", "b", Topic.LINE, mark));
    }
    mend.run();
    world.run(100);

    assertThat(got).isEqualTo(isCut ? List.of() : List.of(2));
  }

  @Test
  void timersWaitOutAPauseAndDieWithTheirIncarnation() {
    var ran = new ArrayList<Long>();
    Machine<Host> a = world.start("a", host -> host);
    a.node().clock().after(5, () -> ran.add(world.now()));
    a.node().clock().after(50, () -> ran.add(world.now()));
    a.pause();
    world.run(20);
    a.resume();
    a.crash();
    a.start();
    world.run(100);
    assertThat(ran).containsExactly(20L);
  }

  @Test
  void aCorruptBlockRestartsTheNodeOnAnEmptyDisk() {
    Machine<Host> a = world.start("a", host -> host);
    a.call(host -> host.disk().write(put(0)));
    a.disk().corruptBlock();
    a.call(host -> host.disk().get(new byte[1]));
    assertThat(a.isUp()).isFalse();
    world.run(Machine.RESTART_MILLIS);
    assertThat(a.starts()).isEqualTo(2);
    assertThat(a.disk().items()).isEmpty();
  }

  @Test
  void aStormLosesRepeatsAndReordersButReplays() {
    List<Integer> got = through(Weather.STORM);
    assertThat(got).isEqualTo(through(Weather.STORM));
    assertThat(new TreeSet<>(got).size()).isLessThan(200).isLessThan(got.size());
    assertThat(got).isNotEqualTo(got.stream().sorted().toList());
    assertThat(through(new Weather(0, 50, 0, 0, 0, 0))).hasSize(200).isSorted();
    assertThat(through(new Weather(0, 0, 0, 0, 0, 1))).isEmpty();
  }

  private static List<Integer> through(Weather weather) {
    var world = new World(7);
    world.network().setWeather(weather);
    var got = new ArrayList<Integer>();
    world
        .start("b", host -> host)
        .node()
        .network()
        .listen(Topic.FLOW, (_, body) -> got.add(new In(body).index()));
    Network network = world.start("a", host -> host).node().network();
    for (int i = 0; i < 200; i++) {
      network.send("b", Topic.FLOW, new Out().natural(i).toBytes());
    }
    world.run(20_000);
    return got;
  }

  @Test
  void aRunEndsAtItsLimitOfSteps() {
    var limited = new World(1);
    limited.limitSteps(2);
    List.of(1, 2, 3).forEach(millis -> limited.after(millis, () -> {}));
    assertThatThrownBy(() -> limited.run(10)).hasMessageContaining("after 2 steps");
  }
}
