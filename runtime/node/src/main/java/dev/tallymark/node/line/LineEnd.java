package dev.tallymark.node.line;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Network;
import dev.tallymark.node.Precedence;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The far end of the sites' lines, where messages arrive. It answers marks, joins pieces and opens
 * bundles. That comes before any state machine, so a receipt tells of the line and not of a busy
 * thread. Any thread may use it.
 */
public final class LineEnd {
  /** Twice what a sender has under way to one node. The others are left from losses. */
  private static final int MOST_UNFINISHED = 2 * Precedence.values().length;

  /** What a piece takes on the heap, beside its bytes. */
  private static final int BYTES_A_PIECE = 96;

  private static final long MOST_BYTES = 2L * Network.MAX_BODY_BYTES;

  private static final class Unfinished {
    final Topic topic;
    final int length;
    final TreeMap<Integer, byte[]> pieces = new TreeMap<>();
    long bytes;

    Unfinished(LineMessage.Piece first) {
      topic = first.topic();
      length = first.length();
    }

    long weight() {
      return bytes + (long) BYTES_A_PIECE * pieces.size();
    }

    byte[] join() {
      if (bytes != length || length > Network.MAX_BODY_BYTES || topic == Topic.LINE) {
        throw new In.Malformed("pieces of no message");
      }
      ByteBuffer whole = ByteBuffer.allocate(length);
      pieces.forEach(
          (offset, piece) -> {
            if (offset != whole.position()) {
              throw new In.Malformed("pieces that overlap");
            }
            whole.put(piece);
          });
      return whole.array();
    }
  }

  /** By sender and receiver, and then by message, the one that has waited longest first. */
  private final Map<List<String>, LinkedHashMap<Long, Unfinished>> unfinished =
      new ConcurrentHashMap<>();

  /**
   * Returns the messages to deliver, in their order. All but a mark and a bundle is its own.
   *
   * @param back is given the receipt for a mark
   */
  public List<Envelope> receive(Envelope arrived, Consumer<Envelope> back) {
    if (arrived.topic() != Topic.LINE) {
      return List.of(arrived);
    }
    return switch (LineMessage.decode(arrived.body())) {
      case LineMessage.Receipt _ -> List.of(arrived);
      case LineMessage.Bundle bundle -> bundle.messages(arrived.from(), arrived.to());
      case LineMessage.Mark(long serial, var piece) -> {
        byte[] receipt = new LineMessage.Receipt(serial).encode();
        back.accept(new Envelope(arrived.to(), arrived.from(), Topic.LINE, receipt));
        yield piece
            .flatMap(one -> join(arrived.from(), arrived.to(), one))
            .map(List::of)
            .orElse(List.of());
      }
    };
  }

  /**
   * For those who only look on. A bundle stands for its messages, and a piece for the one that it
   * completes, if any.
   */
  public List<Envelope> overhear(Envelope seen) {
    try {
      return seen.topic() == Topic.LINE
              && LineMessage.decode(seen.body()) instanceof LineMessage.Mark mark
              && mark.piece().isEmpty()
          ? List.of(seen)
          : receive(seen, _ -> {});
    } catch (In.Malformed _) {
      return List.of(seen);
    }
  }

  private Optional<Envelope> join(String from, String to, LineMessage.Piece piece) {
    var messages = unfinished.computeIfAbsent(List.of(from, to), _ -> new LinkedHashMap<>());
    synchronized (messages) {
      Unfinished message =
          messages.remove(piece.message()) instanceof Unfinished begun
              ? begun
              : new Unfinished(piece);
      if (message.pieces.putIfAbsent(piece.offset(), piece.bytes()) == null) {
        message.bytes += piece.bytes().length;
      }
      if (message.bytes >= message.length) {
        return Optional.of(new Envelope(from, to, message.topic, message.join()));
      }
      messages.put(piece.message(), message);
      while (messages.size() > MOST_UNFINISHED
          || messages.values().stream().mapToLong(Unfinished::weight).sum() > MOST_BYTES) {
        messages.pollFirstEntry();
      }
      return Optional.empty();
    }
  }
}
