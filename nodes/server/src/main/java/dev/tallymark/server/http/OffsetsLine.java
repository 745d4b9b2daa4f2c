package dev.tallymark.server.http;

import dev.tallymark.depot.SourceStep;
import java.util.Arrays;
import java.util.function.Consumer;

/** Takes the first line off the body of a source's append, and hands the rest on. */
final class OffsetsLine implements Consumer<byte[]> {
  private final BodyPieces line = new BodyPieces();
  private final Consumer<byte[]> rest;
  private boolean ended;

  OffsetsLine(Consumer<byte[]> rest) {
    this.rest = rest;
  }

  @Override
  public void accept(byte[] piece) {
    if (ended) {
      rest.accept(piece);
      return;
    }
    int end = 0;
    while (end < piece.length && piece[end] != '\n') {
      end++;
    }
    if (line.add(piece, 0, end).size() > OffsetsJson.MAX_BYTES) {
      throw new Problem(
          413,
          "The offsets may take %d bytes. Nothing was stored.".formatted(OffsetsJson.MAX_BYTES));
    }
    ended = end < piece.length;
    if (ended) {
      rest.accept(Arrays.copyOfRange(piece, end + 1, piece.length));
    }
  }

  /** At the end of the body. */
  SourceStep step() {
    return OffsetsJson.step(Bodies.parseObject(line.takeJoined()));
  }
}
