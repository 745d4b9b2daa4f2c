package dev.tallymark.node.line;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.Optional;

/** What the two ends of a line say on {@link Topic#LINE}. No answer depends on any of it. */
public sealed interface LineMessage {
  /** A part of a long message. */
  record Piece(long message, Topic topic, int length, int offset, byte[] bytes) {
    private void write(Out out) {
      out.natural(message).octet(topic.ordinal()).natural(length).natural(offset).raw(bytes);
    }

    private static Piece read(In in) {
      return new Piece(
          in.natural(), in.constant(Topic.values()), in.index(), in.index(), in.rest());
    }
  }

  /** "Say when you have this." It follows the bytes that it stands for, in their connection. */
  record Mark(long serial, Optional<Piece> piece) implements LineMessage {}

  /** "This mark has come", and so all that was sent before it has left the line. */
  record Receipt(long serial) implements LineMessage {}

  /**
   * Short messages of one topic, compressed together. The seals of one close for a node's twins are
   * nearly the same, so each further one takes a few bytes.
   */
  record Bundle(Topic topic, List<byte[]> bodies) implements LineMessage {
    /** One message stays as it is. */
    public static Envelope of(String from, String to, Topic topic, List<byte[]> bodies) {
      return bodies.size() == 1
          ? new Envelope(from, to, topic, bodies.getFirst())
          : new Envelope(from, to, Topic.LINE, new Bundle(topic, bodies).encode());
    }

    /** The messages that an envelope stands for: itself, unless it is a bundle. */
    public static List<Envelope> open(Envelope message) {
      try {
        return message.topic() == Topic.LINE && decode(message.body()) instanceof Bundle bundle
            ? bundle.messages(message.from(), message.to())
            : List.of(message);
      } catch (In.Malformed _) {
        return List.of(message);
      }
    }

    List<Envelope> messages(String from, String to) {
      return bodies.stream().map(body -> new Envelope(from, to, topic, body)).toList();
    }

    private void write(Out out) {
      byte[] all = new Out().list(bodies, (body, o) -> o.bytes(body)).toBytes();
      out.octet(topic.ordinal()).raw(Squeeze.packOnce(all));
    }

    private static Bundle read(In in) {
      Topic topic = in.constant(Topic.values());
      if (topic == Topic.LINE) {
        throw new In.Malformed("a bundle of marks");
      }
      return new Bundle(topic, new In(Squeeze.unpack(in.rest())).list(In::bytes));
    }
  }

  int MARK_TAG = 0;
  int PIECE_TAG = 1;
  int RECEIPT_TAG = 2;
  int BUNDLE_TAG = 3;

  default byte[] encode() {
    var fields = new TaggedFields();
    switch (this) {
      case Mark(long serial, var piece) ->
          fields
              .put(MARK_TAG, serial, (value, out) -> out.natural(value))
              .putIfPresent(PIECE_TAG, piece, Piece::write);
      case Bundle bundle -> fields.put(BUNDLE_TAG, bundle, Bundle::write);
      case Receipt(long serial) ->
          fields.put(RECEIPT_TAG, serial, (value, out) -> out.natural(value));
    }
    var out = new Out();
    fields.write(out);
    return out.toBytes();
  }

  static LineMessage decode(byte[] body) {
    TaggedFields fields = TaggedFields.read(new In(body));
    return fields
        .get(MARK_TAG, In::natural)
        .<LineMessage>map(serial -> new Mark(serial, fields.get(PIECE_TAG, Piece::read)))
        .or(() -> fields.get(RECEIPT_TAG, In::natural).map(Receipt::new))
        .or(() -> fields.get(BUNDLE_TAG, Bundle::read))
        .orElseThrow(() -> new In.Malformed("no message of a line"));
  }
}
