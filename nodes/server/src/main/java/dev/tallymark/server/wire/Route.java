package dev.tallymark.server.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The way to one peer: its newest connection, whoever made it, or else a call under way. */
final class Route {
  private static final int FIRST_RETRY_MILLIS = 20;
  private static final int LAST_RETRY_MILLIS = 400;
  private static final int MAX_HELD_BYTES = 4 << 20;

  private final Loop home;
  private final Switchboard board;
  private final String peer;
  private final Supplier<Optional<Address>> address;
  private final Connection.Listener listener;
  private final List<byte[]> held = new ArrayList<>();
  private long heldBytes;
  private volatile @Nullable Connection current;
  private boolean calling;
  private boolean standing;
  private int retryMillis = FIRST_RETRY_MILLIS;

  /** It lives on the loop {@code home}, and makes its calls on that of the board. */
  Route(
      Loop home,
      Switchboard board,
      String peer,
      Supplier<Optional<Address>> address,
      Connection.Listener listener) {
    this.home = home;
    this.board = board;
    this.peer = peer;
    this.address = address;
    this.listener = listener;
  }

  boolean isOpen() {
    return current != null;
  }

  /** Keeps a connection even with nothing to send, for a peer that never calls. */
  void keepOpen() {
    standing = true;
    callIfNeeded();
  }

  /** From any thread. */
  void send(byte[] frame) {
    if (current instanceof Connection open) {
      open.send(frame);
    } else {
      home.enter(() -> sendOrHold(frame));
    }
  }

  private void sendOrHold(byte[] frame) {
    if (current != null) {
      current.send(frame);
      return;
    }
    if (held.isEmpty() || (heldBytes < MAX_HELD_BYTES && board.unsent().hasRoomFor(frame.length))) {
      held.add(frame);
      heldBytes += frame.length;
      board.unsent().take(frame.length);
    }
    callIfNeeded();
  }

  /** The newest is preferred because an older one may lead to a process that is gone. */
  void adopt(Connection connection) {
    current = connection;
    retryMillis = FIRST_RETRY_MILLIS;
    takeHeld().forEach(connection::send);
  }

  /** Says whether that was the connection in use. */
  boolean lose(Connection connection) {
    if (current != connection) {
      return false;
    }
    current = null;
    callIfNeeded();
    return true;
  }

  private List<byte[]> takeHeld() {
    var frames = List.copyOf(held);
    held.clear();
    board.unsent().release(heldBytes);
    heldBytes = 0;
    return frames;
  }

  private void callIfNeeded() {
    if (calling || current != null || (held.isEmpty() && !standing)) {
      return;
    }
    calling = true;
    address
        .get()
        .ifPresentOrElse(
            known -> board.dial(known, new Call(), () -> home.enter(this::failed)), this::failed);
  }

  // What was held is dropped: every protocol repeats what still matters.
  private void failed() {
    takeHeld();
    home.after(
        retryMillis,
        () -> {
          calling = false;
          callIfNeeded();
        });
    retryMillis = Math.min(2 * retryMillis, LAST_RETRY_MILLIS);
  }

  private final class Call implements Connection.Listener {
    private boolean answered;

    @Override
    public boolean callsForCopies() {
      return listener.callsForCopies();
    }

    @Override
    public void opened(Connection connection) {
      if (!connection.peer().equals(peer)) {
        connection.close();
        return;
      }
      answered = true;
      home.enter(
          () -> {
            calling = false;
            listener.opened(connection);
          });
    }

    @Override
    public void received(Connection connection, byte[] frame) {
      listener.received(connection, frame);
    }

    @Override
    public void closed(Connection connection) {
      if (answered) {
        listener.closed(connection);
      } else {
        home.enter(Route.this::failed);
      }
    }
  }
}
