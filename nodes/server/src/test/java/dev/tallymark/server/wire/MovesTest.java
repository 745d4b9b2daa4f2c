package dev.tallymark.server.wire;

import static dev.tallymark.server.Waits.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.server.Budget;
import dev.tallymark.server.Waits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The node {@code a} has been moved, and its old machine comes back. Nothing uses TLS. */
class MovesTest {
  private static final Map<String, Long> BEFORE = Map.of();
  private static final Map<String, Long> AFTER = Map.of("a", 5L);

  private final List<Machine> machines = new ArrayList<>();
  private final Map<String, Address> addresses = new ConcurrentHashMap<>();

  private final class Machine {
    final Loop loop = new Loop(Loop.threads(1));
    final List<Envelope> inbox = new CopyOnWriteArrayList<>();
    final AtomicBoolean retired = new AtomicBoolean();
    final Transport transport;

    Machine(String name, Map<String, Long> configured, Map<String, Long> disk) throws IOException {
      var moves = new Moves(name, configured, disk, "b"::equals, disk::putAll);
      moves.whenSuperseded(() -> retired.set(true));
      var board =
          new Switchboard(
              loop, new Credentials(name, "s", Optional.empty()), new Budget(1 << 20), 300);
      board.heed(moves);
      transport =
          new Transport(board, peer -> Optional.ofNullable(addresses.get(peer)), (_, _) -> {});
      Address address = Waits.freeAddress();
      loop.listen(address, () -> transport.start(address, inbox::add));
      if (name.equals("b")) {
        addresses.put(name, address);
      }
      machines.add(this);
    }

    boolean send(String to, int body) {
      Runnable sending = () -> transport.send(to, Topic.PAIR, new byte[] {(byte) body});
      CompletableFuture.runAsync(sending, loop).join();
      return true;
    }
  }

  @AfterEach
  void stop() {
    machines.forEach(machine -> machine.loop.vertx().close().await());
  }

  @Test
  void theOldMachineIsRetiredAndDoesNotTakeTheNameOver() throws Exception {
    var partner = new Machine("b", BEFORE, new ConcurrentHashMap<>());
    var moved = new Machine("a", AFTER, new ConcurrentHashMap<>());
    until(() -> moved.send("b", 1) && !partner.inbox.isEmpty());

    var oldDisk = new ConcurrentHashMap<String, Long>();
    var old = new Machine("a", BEFORE, oldDisk);
    until(() -> old.send("b", 2) && old.retired.get());
    until(() -> partner.send("a", 3) && !moved.inbox.isEmpty());

    assertThat(partner.inbox).allMatch(envelope -> envelope.body()[0] == 1);
    assertThat(old.inbox).isEmpty();
    assertThat(moved.retired).isFalse();
    assertThat(new Machine("a", BEFORE, oldDisk).retired).as("after a restart").isTrue();
  }

  @Test
  void twoOldMachinesDoNotHearEachOther() throws Exception {
    var partnersDisk = new ConcurrentHashMap<String, Long>();
    var partner = new Machine("b", BEFORE, partnersDisk);
    var moved = new Machine("a", AFTER, new ConcurrentHashMap<>());
    until(() -> moved.send("b", 1) && !partner.inbox.isEmpty());

    var oldPartner = new Machine("b", BEFORE, partnersDisk);
    var old = new Machine("a", BEFORE, new ConcurrentHashMap<>());
    until(() -> old.send("b", 2) && old.retired.get());

    assertThat(oldPartner.inbox).isEmpty();
  }

  /** Until then nothing tells them from a site that is cut off, which must serve. */
  @Test
  void thoseOfTwoMembersThatWereMovedAtOnceStopWhenTheyReachANodeThatKnows() throws Exception {
    var oldPartner = new Machine("b", BEFORE, new ConcurrentHashMap<>());
    var oldDisk = new ConcurrentHashMap<String, Long>();
    var old = new Machine("a", BEFORE, oldDisk);
    until(() -> old.send("b", 1) && !oldPartner.inbox.isEmpty());

    machines.remove(oldPartner);
    oldPartner.loop.vertx().close().await();
    var partner = new Machine("b", Map.of("a", 5L, "b", 5L), new ConcurrentHashMap<>());
    until(() -> old.send("b", 2) && old.retired.get());

    assertThat(partner.inbox).isEmpty();
    assertThat(new Machine("a", BEFORE, oldDisk).retired).as("after a restart").isTrue();
  }

  @Test
  void aNodeOfAnotherSiteCannotRetireIt() {
    var moves = new Moves("a", BEFORE, Map.of(), "b"::equals, _ -> {});
    moves.refusedBy("stranger", 9);
    assertThat(moves.admits("b", Moves.NEVER)).isTrue();
  }
}
