package dev.tallymark.depot;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * Says that some log feeds a stream, so no other source's close may take that stream further than
 * the reader of this log has asked for.
 *
 * @param through the last close of its own that other claims held back, or {@link Time#NEVER}. One
 *     that took effect need not be kept, since a close never goes back.
 */
public record SourceClaim(String stream, long through) {
  /** The claim of a history that is not yet loaded whole. Only the admin may withdraw it. */
  public static final String HISTORY = "history";

  static final String EVERY_STREAM = "*";

  void write(Out out) {
    out.text(stream).signed(through);
  }

  static SourceClaim read(In in) {
    return new SourceClaim(in.text(), in.signed());
  }
}
