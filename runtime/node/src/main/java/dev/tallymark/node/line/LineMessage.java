package dev.tallymark.node.line;

import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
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

  int MARK_TAG = 0;
  int PIECE_TAG = 1;
  int RECEIPT_TAG = 2;

  default byte[] encode() {
    var fields = new TaggedFields();
    switch (this) {
      case Mark(long serial, var piece) ->
          fields
              .put(MARK_TAG, serial, (value, out) -> out.natural(value))
              .putIfPresent(PIECE_TAG, piece, Piece::write);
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
        .orElseThrow(() -> new In.Malformed("neither a mark nor a receipt"));
  }
}
