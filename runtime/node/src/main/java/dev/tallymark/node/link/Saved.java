package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * A twin's answer to a depot that wants to expire facts (I8): "my synced checkpoint has all that
 * follows from your log before this position, for every program of this version of the catalog that
 * I have not suspended".
 *
 * @param ahead the same for a depot that has closed ahead, which need not wait for newer programs
 */
public record Saved(long version, long position, Ahead ahead) {
  /** It has all that follows from the log before the position, for the programs up to that id. */
  public record Ahead(long lastProgram, long position) {}

  public static final Saved NOTHING = new Saved(0, 0, new Ahead(0, 0));

  public byte[] encode() {
    Out out = new Out().natural(version).natural(position);
    return out.natural(ahead.lastProgram).natural(ahead.position).toBytes();
  }

  public static Saved decode(byte[] bytes) {
    var in = new In(bytes);
    return bytes.length == 0
        ? NOTHING
        : new Saved(in.natural(), in.natural(), new Ahead(in.natural(), in.natural()));
  }
}
