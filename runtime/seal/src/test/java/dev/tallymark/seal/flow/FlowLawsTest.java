package dev.tallymark.seal.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FlowLawsTest {
  private static final FlowName NAME = new FlowName(1, 2);

  @Property(tries = 500, seed = "1")
  void noSealClosesEarlyAndNoneStaysOpen(@ForAll long seed) {
    var flow = new StormyFlow(new Random(seed));
    for (int step = 0; step < 1500; step++) {
      flow.stormyStep();
    }
    flow.seal();
    flow.heal();
    assertThat(flow.taken).hasSize(flow.sent);
    assertThat(flow.sealedThrough).isEqualTo(flow.sent);
  }

  @Test
  void aDuplicateDoesNotStandInForAMessageThatIsLate() {
    var flow = new StormyFlow(new Random(0));
    flow.in.receive(data(1));
    flow.in.receive(data(1));
    flow.in.receive(new Forward.Seal(NAME, 1, 2, number(2)));
    assertThat(flow.sealedThrough).isZero();
    flow.in.receive(data(2));
    assertThat(flow.sealedThrough).isEqualTo(2);
  }

  @Test
  void anOlderSealTakesEffectWhileANewerOneWaits() {
    var flow = new StormyFlow(new Random(0));
    flow.in.receive(new Forward.Seal(NAME, 1, 1, number(1)));
    flow.in.receive(new Forward.Seal(NAME, 2, 2, number(2)));
    flow.in.receive(data(1));
    assertThat(flow.sealedThrough).isEqualTo(1);
  }

  @Test
  void aSenderThatIsNotAcknowledgedRunsOutOfRoom() {
    var wire = new ArrayList<Forward>();
    var out = new Outflow(NAME, wire::add);
    for (int i = 0; i < 1000 && out.hasRoom(); i++) {
      out.send(number(i), 0);
    }
    assertThat(wire).hasSize(Held.WINDOW);
  }

  @Test
  void onlyTheAcknowledgementOfARoutineSealIsDelayed() {
    var receiver = new StormyFlow(new Random(0));
    var acks = new ArrayList<Reply>();
    var slow = new ArrayList<Reply>();
    var in = new Inflow(NAME, receiver, acks::add, slow::add);
    LongConsumer seal = serial -> in.receive(new Forward.Seal(NAME, serial, 0, number(0)));
    seal.accept(1);
    seal.accept(2);
    assertThat(acks).as("the first seal of a flow").hasSize(1);
    seal.accept(2);
    assertThat(acks).as("a repeat").hasSize(2);
    seal.accept(3);
    seal.accept(4);
    assertThat(slow).hasSize(3);
    receiver.full = true;
    seal.accept(5);
    receiver.full = false;
    seal.accept(6);
    assertThat(acks).as("the loss and the return of credit").hasSize(4);
    in.receive(new Forward.Seal(NAME, 7, 1, number(1)));
    assertThat(acks).as("a gap").hasSize(5);
    assertThat(slow).hasSize(3);
  }

  private static Forward.Data data(int number) {
    return new Forward.Data(NAME, number, number(number));
  }

  private static byte[] number(long value) {
    return new Out().natural(value).toBytes();
  }

  /** Message n has the body n, and each seal claims how many messages it covers. */
  private static final class StormyFlow implements Inflow.Receiver {
    final List<Runnable> wire = new ArrayList<>();
    final Set<Long> taken = new HashSet<>();
    final Random random;
    final Outflow out = new Outflow(NAME, message -> wire.add(() -> deliver(message)));
    final Inflow in =
        new Inflow(
            NAME,
            this,
            reply -> wire.add(() -> deliver(reply)),
            reply -> wire.add(() -> wire.add(() -> deliver(reply))));
    int sent;
    long sealedThrough;
    long now;
    boolean refusing;
    boolean full;

    StormyFlow(Random random) {
      this.random = random;
    }

    void stormyStep() {
      now += random.nextInt(20);
      switch (random.nextInt(12)) {
        case 0, 1 -> out.send(number(++sent), now);
        case 2 -> seal();
        case 3 -> {
          refusing = random.nextInt(5) == 0;
          full = random.nextInt(5) == 0;
        }
        default -> mistreatOne();
      }
      if (now >= out.due()) {
        out.repeat(now);
      }
    }

    void seal() {
      out.seal(number(sent), now);
    }

    void heal() {
      refusing = false;
      full = false;
      for (int round = 0;
          round < 1000 && (!wire.isEmpty() || out.due() != Long.MAX_VALUE);
          round++) {
        while (!wire.isEmpty()) {
          wire.removeFirst().run();
        }
        if (out.due() != Long.MAX_VALUE) {
          now = Math.max(now, out.due());
          out.repeat(now);
        }
      }
    }

    private void mistreatOne() {
      if (!wire.isEmpty()) {
        int chosen = random.nextInt(wire.size());
        Runnable message = random.nextInt(4) == 0 ? wire.get(chosen) : wire.remove(chosen);
        if (random.nextInt(4) != 0) {
          message.run();
        }
      }
    }

    private void deliver(Forward message) {
      var bytes = new Out();
      message.write(bytes);
      switch (Forward.read(new In(bytes.toBytes()))) {
        case Forward.Data data -> in.receive(data);
        case Forward.Seal seal -> in.receive(seal);
        case Forward.Probe probe -> in.receive(probe);
        case Forward other -> throw new AssertionError(other);
      }
    }

    private void deliver(Reply reply) {
      var bytes = new Out();
      reply.write(bytes);
      out.receive((Reply.Ack) Reply.read(new In(bytes.toBytes())), now);
    }

    @Override
    public boolean take(byte[] body) {
      if (!refusing) {
        assertThat(taken.add(new In(body).natural())).as("taken once").isTrue();
      }
      return !refusing;
    }

    @Override
    public void sealed(byte[] claim) {
      long through = new In(claim).natural();
      assertThat(LongStream.rangeClosed(1, through).allMatch(taken::contains))
          .as("never early")
          .isTrue();
      assertThat(through).isGreaterThanOrEqualTo(sealedThrough);
      sealedThrough = through;
    }

    @Override
    public boolean hasRoom() {
      return !full;
    }
  }
}
