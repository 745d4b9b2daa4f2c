package dev.tallymark.node.line;

import dev.tallymark.node.Topic;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** The messages of one channel that have yet to leave. The first may have left in part. */
final class ChannelQueue {
  private record Waiting(byte[] body, boolean isLatest, Collection<Long> answers, long until) {}

  private final Topic topic;
  private final ArrayDeque<Waiting> messages = new ArrayDeque<>();
  private final ArrayDeque<LineMessage.Piece> lost = new ArrayDeque<>();

  /** How much of the first message has left, and under which name. */
  private int offset;

  private long name;
  private long clearings;

  ChannelQueue(Topic topic) {
    this.topic = topic;
  }

  void add(byte[] body) {
    messages.add(new Waiting(body, false, List.of(), Long.MAX_VALUE));
  }

  void addLatest(byte[] body) {
    if (messages.size() > (offset > 0 ? 1 : 0) && messages.getLast().isLatest) {
      messages.removeLast();
    }
    messages.add(new Waiting(body, true, List.of(), Long.MAX_VALUE));
  }

  void addReply(Collection<Long> requests, byte[] body, long until) {
    messages.add(new Waiting(body, false, requests, until));
  }

  /** One that has begun to leave is kept, or a long reply would never get through. */
  void dropRepliesDueBefore(long now) {
    Waiting begun = offset > 0 ? messages.remove() : null;
    while (!messages.isEmpty() && messages.element().until < now) {
      messages.remove();
    }
    if (begun != null) {
      messages.addFirst(begun);
    }
  }

  boolean answers(long request) {
    return messages.stream().anyMatch(one -> one.answers.contains(request));
  }

  boolean isEmpty() {
    return messages.isEmpty() && lost.isEmpty();
  }

  boolean hasMoreThan(long bytes) {
    long left = bytes + offset;
    for (Waiting message : messages) {
      left -= message.body.length;
      if (left < 0) {
        return true;
      }
    }
    return false;
  }

  boolean isBetweenMessages() {
    return offset == 0 && lost.isEmpty();
  }

  void clear() {
    messages.clear();
    lost.clear();
    offset = 0;
    clearings++;
  }

  /** What is left of the next message. */
  int nextBytes() {
    return lost.isEmpty() ? messages.element().body.length - offset : lost.element().bytes().length;
  }

  /** Whether the next message is whole, and has at most so many bytes. */
  boolean hasWhole(long mostBytes) {
    return isBetweenMessages() && !isEmpty() && nextBytes() <= mostBytes;
  }

  byte[] takeWhole() {
    return messages.remove().body;
  }

  /** A lost piece goes again as it was. {@code freshName} is for a message that begins here. */
  LineMessage.Piece takePiece(int bytes, long freshName) {
    if (!lost.isEmpty()) {
      return lost.remove();
    }
    byte[] body = messages.element().body;
    name = offset == 0 ? freshName : name;
    var piece =
        new LineMessage.Piece(
            name, topic, body.length, offset, Arrays.copyOfRange(body, offset, offset + bytes));
    offset = (offset + bytes) % body.length;
    if (offset == 0) {
      messages.remove();
    }
    return piece;
  }

  /** Returns the task that queues the piece again. Else few long messages survive a lossy line. */
  Runnable ifLost(LineMessage.Piece piece, Runnable queued) {
    long before = clearings;
    return () -> {
      if (clearings == before) {
        lost.add(piece);
        queued.run();
      }
    };
  }
}
