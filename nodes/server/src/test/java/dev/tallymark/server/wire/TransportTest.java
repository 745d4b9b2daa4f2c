package dev.tallymark.server.wire;

import static dev.tallymark.server.Waits.until;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Format;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.server.Budget;
import dev.tallymark.server.Waits;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransportTest {
  private static final int TICK_MILLIS = 300;

  private final Map<String, Address> addresses = new ConcurrentHashMap<>();
  private final List<Peer> peers = new ArrayList<>();

  private final class Peer {
    final Loop loop = new Loop(Loop.threads(1));
    final Budget unsent = new Budget(1L << 30);
    final List<Envelope> inbox = new CopyOnWriteArrayList<>();
    final Transport transport;

    Peer(String name, String secret, Address address) throws IOException {
      this(new Credentials(name, secret, Optional.empty()), address);
    }

    Peer(Credentials credentials, Address address) throws IOException {
      var board = new Switchboard(loop, credentials, unsent, TICK_MILLIS);
      transport =
          new Transport(board, peer -> Optional.ofNullable(addresses.get(peer)), (_, _) -> {});
      loop.listen(address, () -> transport.start(address, inbox::add));
      peers.add(this);
    }

    void send(String to, byte[] body) {
      CompletableFuture.runAsync(() -> transport.send(to, Topic.FLOW, body), loop).join();
    }

    void reach(String name, Peer other) throws Exception {
      other.inbox.clear();
      until(
          () -> {
            send(name, new byte[1]);
            return !other.inbox.isEmpty();
          });
    }
  }

  private Peer listed(String name, String secret) throws IOException {
    Address address = addresses.containsKey(name) ? addresses.get(name) : Waits.freeAddress();
    addresses.put(name, address);
    return new Peer(name, secret, address);
  }

  @Test
  void withLoopsOfTheirOwnSocketsAreReadAndWrittenWhileTheHomeLoopIsBusy() throws Exception {
    Peer depot = listed("depot", "secret");
    Address address = Waits.freeAddress();
    addresses.put("tally", address);
    var home = new Loop(Loop.threads(3));
    var credentials = new Credentials("tally", "secret", Optional.empty());
    List<Switchboard> boards =
        Stream.generate(
                () ->
                    new Switchboard(
                        new Loop(home.vertx()), credentials, new Budget(1 << 20), TICK_MILLIS))
            .limit(2)
            .toList();
    var tally = new Transport(home, boards, _ -> Optional.empty(), (_, _) -> {});
    var delivered = new LinkedBlockingQueue<Envelope>();
    var intercepted = new LinkedBlockingQueue<Envelope>();
    tally.intercept(envelope -> envelope.body().length == 2 && intercepted.add(envelope));
    var freed = new CompletableFuture<Boolean>();
    try {
      home.listen(
          address,
          () ->
              tally.start(
                  address,
                  envelope -> {
                    delivered.add(envelope);
                    var _ = freed.join();
                  }));
      until(
          () -> {
            depot.send("tally", new byte[1]);
            return !delivered.isEmpty();
          });

      depot.send("tally", new byte[3]);
      depot.send("tally", new byte[2]);
      tally.send("depot", Topic.FLOW_REPLY, new byte[1]);
      until(() -> !intercepted.isEmpty() && !depot.inbox.isEmpty());
      assertThat(delivered).hasSize(1);

      freed.complete(true);
      until(() -> delivered.stream().anyMatch(envelope -> envelope.body().length == 3));
      assertThat(delivered).noneMatch(envelope -> envelope.body().length == 2);
    } finally {
      freed.complete(true);
      home.vertx().close().await();
    }
  }

  @AfterEach
  void stop() {
    peers.forEach(peer -> peer.loop.vertx().close().await());
  }

  @Test
  void theFirstMessagesWaitForTheCallAndRepliesReuseIt() throws Exception {
    var unlisted = new Peer("a", "s", Waits.freeAddress());
    Peer b = listed("b", "s");
    for (int i = 0; i < 100; i++) {
      unlisted.send("b", new byte[] {(byte) i});
    }
    until(() -> b.inbox.size() == 100);
    assertThat(b.inbox).map(it -> it.body()[0]).isSorted();
    b.send("a", new byte[Network.MAX_BODY_BYTES]);
    until(() -> unlisted.inbox.size() == 1);
    assertThat(unlisted.inbox.getFirst().body().length).isEqualTo(Network.MAX_BODY_BYTES);
  }

  @Test
  void largePiecesOfACopyTakeSeveralConnectionsAndHoldUpNothingElse() throws Exception {
    Peer lender = listed("lender", "s");
    Peer borrower = listed("borrower", "s");
    var hungUp = new CopyOnWriteArrayList<String>();
    lender.loop.execute(() -> lender.transport.watchHangUps(hungUp::add));
    borrower.loop.execute(() -> borrower.transport.watchHangUps(hungUp::add));
    borrower.reach("lender", lender);

    // Further calls to the borrower reach a relay, which at first passes nothing on.
    Address real = requireNonNull(addresses.get("borrower"));
    var calls = new CopyOnWriteArrayList<NetSocket>();
    Vertx relay = Loop.threads(1);
    try {
      int port =
          relay
              .createNetServer()
              .connectHandler(call -> calls.add(call.pause()))
              .listen(0, real.host())
              .await()
              .actualPort();
      addresses.put("borrower", new Address(real.host(), port));
      sendPieces(lender, borrower);
      until(() -> calls.size() >= 4);

      NetClient client = relay.createNetClient();
      var busy = ConcurrentHashMap.<NetSocket>newKeySet();
      for (NetSocket call : calls) {
        // On the relay's own thread, so that no byte comes before its handler is set.
        relay.runOnContext(
            _ -> {
              var _ =
                  client
                      .connect(real.port(), real.host())
                      .onSuccess(onward -> pass(call, onward, busy));
            });
      }
      until(
          () -> {
            sendPieces(lender, borrower);
            return busy.size() >= 4;
          });
      calls.forEach(NetSocket::pause);
      lender.transport.send("borrower", Topic.COPY, new byte[256 << 10]);
      lender.reach("borrower", borrower);
      borrower.reach("lender", lender);
    } finally {
      relay.close().await();
    }
    borrower.reach("lender", lender);
    assertThat(hungUp).isEmpty();
  }

  private static void pass(NetSocket call, NetSocket onward, Set<NetSocket> busy) {
    var passed = new AtomicLong();
    var _ = onward.pipeTo(call);
    call.handler(
            bytes -> {
              var _ = onward.write(bytes);
              if (passed.addAndGet(bytes.length()) > 256 << 10) {
                busy.add(call);
              }
            })
        .resume();
  }

  /** Returns once all have come. */
  private static void sendPieces(Peer lender, Peer borrower) throws Exception {
    borrower.inbox.clear();
    for (int i = 0; i < 12; i++) {
      lender.transport.send("borrower", Topic.COPY, new byte[256 << 10]);
    }
    until(() -> borrower.inbox.stream().filter(it -> it.topic() == Topic.COPY).count() == 12);
  }

  @Test
  void aPeerThatComesBackIsReachedAgain() throws Exception {
    Peer a = listed("a", "s");
    Peer b = listed("b", "s");
    a.reach("b", b);
    b.loop.vertx().close().await();
    a.send("b", new byte[1]);
    a.reach("b", listed("b", "s"));
  }

  @Test
  void theEndOfAPeerIsReported() throws Exception {
    Peer a = listed("a", "s");
    Peer b = listed("b", "s");
    var hungUp = new CopyOnWriteArrayList<String>();
    a.loop.execute(() -> a.transport.watchHangUps(hungUp::add));
    assertThat(a.transport.isConnectedTo("b")).isFalse();
    a.reach("b", b);
    assertThat(a.transport.isConnectedTo("b")).isTrue();

    b.loop.vertx().close().await();
    until(() -> !hungUp.isEmpty());
    assertThat(a.transport.isConnectedTo("b")).isFalse();
    assertThat(hungUp).containsOnly("b");
  }

  @Test
  void withoutTheSecretNothingIsHeardOrTold() throws Exception {
    Peer member = listed("a", "s");
    Peer stranger = listed("b", "guess");
    for (int i = 0; i < 30; i++) {
      stranger.send("a", new byte[1]);
      member.send("b", new byte[1]);
      Thread.sleep(10);
    }
    listed("c", "s").reach("a", member);
    assertThat(member.inbox).allMatch(envelope -> envelope.from().equals("c"));
    assertThat(stranger.inbox).isEmpty();
  }

  @Test
  void aNewerBuildIsHeardOnlyIfItStillSpeaksThisOnesFormat() throws Exception {
    Peer old = listed("a", "s");
    int now = Format.WIRE.version();
    var foreign =
        new Peer(
            new Credentials("b", "s", Optional.empty(), new Format(now + 1, now + 1)),
            Waits.freeAddress());
    for (int i = 0; i < 30; i++) {
      foreign.send("a", new byte[1]);
      Thread.sleep(10);
    }
    assertThat(old.inbox).isEmpty();
    new Peer(
            new Credentials("c", "s", Optional.empty(), new Format(now + 1, now)),
            Waits.freeAddress())
        .reach("a", old);
  }

  @Test
  void aCallerThatProvesNothingIsHungUpOn() throws Exception {
    listed("a", "s");
    try (var socket = new Socket(Address.LOOPBACK, requireNonNull(addresses.get("a")).port())) {
      socket.setSoTimeout(30_000);
      assertThat(socket.getInputStream().readAllBytes().length).as("only a hello").isBetween(5, 64);
    }
  }

  @Test
  void aStalledPeerCostsBoundedMemoryAndThenNone() throws Exception {
    Peer a = listed("a", "s");
    Peer b = listed("b", "s");
    a.reach("b", b);
    var resume = new CountDownLatch(1);
    b.loop.execute(() -> await(resume));
    try {
      for (int i = 0; i < 100; i++) {
        a.send("b", new byte[1 << 20]);
        assertThat(a.unsent.hasRoomFor((1L << 30) - Connection.MAX_UNSENT_BYTES - (8 << 20)))
            .isTrue();
      }
      until(() -> a.unsent.hasRoomFor(1L << 30));
    } finally {
      resume.countDown();
    }
    a.reach("b", b);
  }

  @Test
  void aPeerThatOnlyListensIsNotTakenForDead() throws Exception {
    var a = new Peer("a", "s", Waits.freeAddress());
    Peer b = listed("b", "s");
    a.reach("b", b);
    addresses.remove("b");
    Thread.sleep((Connection.SILENT_TICKS + 3) * TICK_MILLIS);
    a.reach("b", b);
  }

  private static void await(CountDownLatch latch) {
    try {
      latch.await();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
