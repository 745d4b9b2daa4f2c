package dev.tallymark.server.wire;

import dev.tallymark.node.Format;
import dev.tallymark.node.Network;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.server.Halt;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetSocket;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Frames in both directions over one socket, once each end has proved that it knows the fleet's
 * secret. It drops what it cannot hold, and closes when the other end has fallen silent.
 *
 * <p>An idle connection costs nothing. Whoever has been sent something and has nothing to say
 * answers with an empty frame, so only a dead or stalled peer leaves a sender without any reply.
 *
 * <p>Any thread may send. Its lock guards what is unsent and who owes a reply, and all else is its
 * loop's.
 */
public final class Connection {
  public interface Listener {
    void opened(Connection connection);

    void received(Connection connection, byte[] frame);

    /** Called once, whether or not it ever opened. */
    void closed(Connection connection);

    /** See {@link Connection#isForCopies}. Only the end that calls is asked. */
    default boolean callsForCopies() {
      return false;
    }
  }

  static final int MAX_UNSENT_BYTES = 32 << 20;
  static final int SILENT_TICKS = 6;

  // Long enough for what a protocol says once a second to serve as the reply.
  private static final int OWED_TICKS = 1;

  private static final int MAX_FRAME_BYTES = Network.MAX_BODY_BYTES + 1024;
  private static final int MAX_GREETING_BYTES = 512;

  // Always allowed, so that stalled peers that have used up the budget do not silence the others.
  private static final int OWN_UNSENT_BYTES = 64 << 10;

  private enum State {
    AWAITING_HELLO,
    AWAITING_PROOF,
    /** The peer is being told that it is an old machine. It hangs up, or else time runs out. */
    REFUSING,
    OPEN,
    CLOSED
  }

  private final Switchboard board;
  private final NetSocket socket;
  private final ChannelHandlerContext channel;
  private final Runnable flush = this::flush;
  private final boolean dialed;
  private final Listener listener;
  private final byte[] hello;
  private final Frames frames = new Frames(MAX_GREETING_BYTES, this::frame);
  private volatile State state = State.AWAITING_HELLO;
  private byte[] theirHello = {};
  private long peerMovedAt = Moves.NEVER;
  private String peer = "";
  private boolean isForCopies;
  private OptionalLong certifiedAt = OptionalLong.empty();
  private Format format = Format.WIRE;
  private List<byte[]> gathered = new ArrayList<>();
  private long unsentBytes;
  private boolean owesReply;
  private int owedTicks;
  private boolean awaitsReply = true;
  private int silentTicks;

  Connection(Switchboard board, NetSocket socket, boolean dialed, Listener listener) {
    this.board = board;
    this.socket = socket;
    channel = ((NetSocketInternal) socket).channelHandlerContext();
    this.dialed = dialed;
    this.listener = listener;
    isForCopies = dialed && listener.callsForCopies();
    hello = board.credentials().hello(board.moves().own(), isForCopies);
    socket.handler(this::read).closeHandler(_ -> close()).exceptionHandler(this::failed);
    gather(hello);
  }

  /** The name that the other end has proved. */
  public String peer() {
    return peer;
  }

  /** Whether it only carries pieces of copies from the end that called, beside the usual one. */
  boolean isForCopies() {
    return isForCopies;
  }

  public Loop loop() {
    return board.loop();
  }

  /** False if the frame was dropped. */
  public synchronized boolean send(byte[] frame) {
    boolean room =
        unsentBytes < OWN_UNSENT_BYTES
            || (unsentBytes < MAX_UNSENT_BYTES && board.unsent().hasRoomFor(frame.length));
    if (state != State.OPEN || !room) {
      return false;
    }
    awaitsReply = true;
    gather(frame);
    return true;
  }

  public void close() {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      board.abandon(this, socket);
      listener.closed(this);
    }
  }

  /** Ticks are counted instead of time, so that a process that was paused blames nobody. */
  void tick() {
    if (isRevoked() || isSuperseded() || hasFallenSilent()) {
      close();
    } else {
      replyIfOwed();
    }
  }

  private synchronized boolean hasFallenSilent() {
    return awaitsReply && ++silentTicks > SILENT_TICKS;
  }

  private synchronized void replyIfOwed() {
    if (owesReply && ++owedTicks > OWED_TICKS && state == State.OPEN && unsentBytes == 0) {
      gather(new byte[0]);
    }
  }

  private synchronized void oweReply() {
    owesReply = true;
  }

  private boolean isRevoked() {
    return certifiedAt.isPresent() && board.membership().isRevoked(peer, certifiedAt.getAsLong());
  }

  // All that one turn of the loop sends leaves in one write.
  private synchronized void gather(byte[] frame) {
    int bytes = Frames.HEADER_BYTES + frame.length;
    if (gathered.isEmpty()) {
      board.loop().execute(flush);
    }
    gathered.add(frame);
    unsentBytes += bytes;
    board.unsent().take(bytes);
    owesReply = false;
    owedTicks = 0;
  }

  private void flush() {
    ByteBuf out = Frames.join(takeGathered(), channel.alloc());
    int bytes = out.readableBytes();
    channel.writeAndFlush(out).addListener(_ -> written(bytes));
  }

  private synchronized List<byte[]> takeGathered() {
    List<byte[]> taken = gathered;
    gathered = new ArrayList<>();
    return taken;
  }

  private synchronized void written(int bytes) {
    unsentBytes -= bytes;
    board.unsent().release(bytes);
  }

  private void read(Buffer chunk) {
    // Before that, a stranger could stay for ever by trickling bytes.
    if (state == State.OPEN) {
      heard();
    }
    if (!frames.accept(chunk)) {
      close();
    }
    if (frames.midFrame()) {
      oweReply();
    }
  }

  private synchronized void heard() {
    awaitsReply = false;
    silentTicks = 0;
  }

  private void frame(byte[] frame) {
    switch (state) {
      case AWAITING_HELLO -> greeted(frame);
      case AWAITING_PROOF -> check(frame);
      case OPEN -> {
        if (frame.length > 0) {
          oweReply();
          listener.received(this, frame);
        }
      }
      case REFUSING, CLOSED -> {}
    }
  }

  private void greeted(byte[] greeting) {
    theirHello = greeting;
    try {
      var in = new In(theirHello);
      peer = in.text();
      format = new Format(in.index(), in.index());
      in.raw(Credentials.CHALLENGE_BYTES);
      peerMovedAt = in.hasMore() ? in.natural() : Moves.NEVER;
      isForCopies |= in.hasMore() && in.flag();
    } catch (In.Malformed _) {
      close();
      return;
    }
    if (board.credentials().tls().isPresent()) {
      certifiedAt = Tls.issuedTo(peer, socket);
    }
    if (board.credentials().tls().isPresent() && certifiedAt.isEmpty()) {
      close();
      return;
    }
    if (board.moves().isSuperseded(peer, peerMovedAt)) {
      state = State.REFUSING;
      long latest = board.moves().latestOf(peer);
      gather(
          new Out().raw(proofOfRefusal(dialed, hello, theirHello, latest)).fixed(latest).toBytes());
      return;
    }
    if (isRevoked()) {
      close();
      return;
    }
    state = State.AWAITING_PROOF;
    gather(board.credentials().proof(dialed, hello, theirHello));
  }

  /** A refusal takes the place of the proof, and ends with when the receiver was moved. */
  private byte[] proofOfRefusal(boolean byDialer, byte[] refusers, byte[] refused, long movedAt) {
    byte[] subject = new Out().raw(refused).fixed(movedAt).text("moved").toBytes();
    return board.credentials().proof(byDialer, refusers, subject);
  }

  private void heedIfRefusal(byte[] frame, int proofBytes) {
    if (frame.length == proofBytes + Long.BYTES) {
      var in = new In(frame);
      byte[] proof = in.raw(proofBytes);
      long movedAt = in.fixed();
      if (MessageDigest.isEqual(proof, proofOfRefusal(!dialed, theirHello, hello, movedAt))) {
        board.moves().refusedBy(peer, movedAt);
      }
    }
  }

  boolean isSuperseded() {
    return (state == State.OPEN || state == State.CLOSED)
        && board.moves().isSuperseded(peer, peerMovedAt);
  }

  private void check(byte[] proof) {
    byte[] expected = board.credentials().proof(!dialed, theirHello, hello);
    heedIfRefusal(proof, expected.length);
    if (!MessageDigest.isEqual(proof, expected)
        || !board.understands(peer, format)
        || !board.moves().admits(peer, peerMovedAt)) {
      close();
      return;
    }
    if (peerMovedAt != Moves.NEVER) {
      board.closeSuperseded();
    }
    state = State.OPEN;
    heard();
    frames.allow(MAX_FRAME_BYTES);
    if (!dialed) {
      board.admit(socket, peer);
    }
    listener.opened(this);
  }

  private void failed(Throwable cause) {
    Halt.ifFatal(cause);
    close();
  }
}
