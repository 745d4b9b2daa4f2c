package dev.tallymark.server.http;

import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A part of a body that has to be kept. It takes little more than its length, which is what {@link
 * Bodies} counts, while one array that grows would take up to three times that.
 */
final class BodyPieces {
  private static final int PIECE_BYTES = 8 << 10;

  private final List<byte[]> full = new ArrayList<>();
  private final Out last = new Out();
  private int size;

  BodyPieces add(byte[] bytes, int from, int length) {
    size += length;
    for (int at = from; at < from + length; ) {
      int some = Math.min(from + length - at, PIECE_BYTES - last.size());
      last.raw(bytes, at, some);
      at += some;
      if (last.size() == PIECE_BYTES) {
        full.add(last.toBytes());
        last.clear();
      }
    }
    return this;
  }

  int size() {
    return size;
  }

  /** Leaves it empty. */
  List<byte[]> take() {
    var pieces = new ArrayList<>(full);
    pieces.add(last.toBytes());
    full.clear();
    last.clear();
    size = 0;
    return pieces;
  }

  /** The same, as one array. */
  byte[] takeJoined() {
    var joined = ByteBuffer.allocate(size);
    take().forEach(joined::put);
    return joined.array();
  }
}
