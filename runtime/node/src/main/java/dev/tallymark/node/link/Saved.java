package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * A twin's answer to a depot that wants to expire facts (I8): "my synced checkpoint has all that
 * follows from your log before this position, for every program of this version of the catalog that
 * I have not suspended".
 */
public record Saved(long version, long position) {
  public static final Saved NOTHING = new Saved(0, 0);

  public byte[] encode() {
    return new Out().natural(version).natural(position).toBytes();
  }

  public static Saved decode(byte[] bytes) {
    var in = new In(bytes);
    return bytes.length == 0 ? NOTHING : new Saved(in.natural(), in.natural());
  }
}
