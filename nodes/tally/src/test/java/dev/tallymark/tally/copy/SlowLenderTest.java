package dev.tallymark.tally.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A lender whose store has gigabytes of deleted rows, so that every scan holds up its thread. */
class SlowLenderTest {
  private static final LaneShard SHARD = new LaneShard(Lane.founding(Priority.NORMAL), 0);
  private static final long SCAN_MILLIS = 20_000;

  private final World world = new World(0);
  private final Machine<Lender> lender = world.start("lender", Lender::new);
  private final List<Boolean> endings = new ArrayList<>();
  private int scans;

  @Test
  void theSecondCopyWaitsLongEnoughAndNoPieceOfItIsReadTwice() {
    world.start("borrower", Borrower::new);

    world.runUntil(() -> endings.contains(true), 600_000);

    assertThat(endings).containsExactly(false, true);
    assertThat(scans).as("one for the first copy, and one for each range of keys").isEqualTo(3);
  }

  private static Note noteIn(byte[] body) {
    var in = new In(body);
    LaneShard.read(in);
    return Note.read(in);
  }

  /** Passes each call on, and lets the test change what one method returns. */
  private static <T> T altering(Class<T> type, T real, String name, UnaryOperator<Object> alter) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Object result = method.invoke(real, arguments);
              return method.getName().equals(name) ? alter.apply(result) : result;
            }));
  }

  private final class Lender {
    /** The world stands still during a call, so the lender then pauses until it has caught up. */
    private long spentMillis;

    Lender(Host host) {
      Disk disk =
          altering(
              Disk.class,
              host.disk(),
              "scan",
              items -> {
                scans++;
                spentMillis += SCAN_MILLIS;
                return items;
              });
      Clock clock =
          altering(Clock.class, host.clock(), "steadyMillis", now -> (long) now + spentMillis);
      var store =
          new TwinStore(
              new Host(host.name(), clock, host.random(), host.network(), disk, (_, _) -> host),
              SHARD);
      disk.write(new Batch().put(TwinStore.checkpointKey(SHARD), new byte[] {1}));
      store.setHoldings(new byte[] {1});
      host.network()
          .listen(
              Topic.COPY,
              (from, body) -> {
                Note reply = store.lend(from, (Note.Pull) noteIn(body));
                lender.pause();
                world.after(
                    spentMillis,
                    () -> {
                      spentMillis = 0;
                      reply.send(host, from, SHARD);
                      lender.resume();
                    });
              });
    }
  }

  /** It begins again once it hears from the lender, as a node does that has asked for offers. */
  private final class Borrower implements Fetch.Taker {
    private Fetch fetch;
    private boolean brokeOff;

    Borrower(Host host) {
      var patience = new Patience(host.clock());
      fetch = new Fetch(host, SHARD, "lender", patience, this);
      host.network()
          .listen(
              Topic.COPY,
              (_, body) -> {
                if (noteIn(body) instanceof Note.Piece piece) {
                  patience.heard(piece);
                  fetch.receive(piece);
                }
                if (brokeOff) {
                  brokeOff = false;
                  fetch = new Fetch(host, SHARD, "lender", patience, this);
                }
              });
    }

    @Override
    public boolean take(byte[] piece) {
      return true;
    }

    @Override
    public void ended(boolean whole) {
      endings.add(whole);
      brokeOff = !whole;
    }
  }
}
