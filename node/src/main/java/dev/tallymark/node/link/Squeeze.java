package dev.tallymark.node.link;

import dev.tallymark.node.Network;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Compresses what leaves a depot. Several programs send the same parcels, times and names in one
 * body, and a depot's line is the one that is paid for.
 */
public final class Squeeze {
  /** Shorter bodies have too little in them that repeats. */
  private static final int WORTHWHILE_BYTES = 128;

  /** A body is padded to keep within this, so that a few bytes cannot claim a reader's memory. */
  private static final int MAX_RATIO = 64;

  /** In place of a length, which is never so small: the body is several that were packed apart. */
  private static final int JOINED = 1;

  // Each holds native memory and is dear to make, and a thread uses one at a time.
  private static final ThreadLocal<Deflater> DEFLATER =
      ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED, true));
  private static final ThreadLocal<Inflater> INFLATER =
      ThreadLocal.withInitial(() -> new Inflater(true));

  /** Both twins of a shard are mostly sent the same body, one soon after the other. */
  private static final ThreadLocal<ArrayDeque<Packed>> UNREPEATED =
      ThreadLocal.withInitial(ArrayDeque::new);

  private static final int MAX_UNREPEATED = 32;
  private static final int MAX_UNREPEATED_BYTES = 512 << 10;

  private record Packed(byte[] items, byte[] body) {}

  private Squeeze() {}

  /**
   * The length of the items, or 0 if they are not compressed; and then the rest. Neither array may
   * be changed afterwards.
   */
  public static byte[] pack(byte[] items) {
    if (items.length < WORTHWHILE_BYTES) {
      return plain(items);
    }
    ArrayDeque<Packed> unrepeated = UNREPEATED.get();
    long heldBytes = items.length;
    for (Packed earlier : unrepeated) {
      if (Arrays.equals(earlier.items, items)) {
        unrepeated.remove(earlier);
        return earlier.body;
      }
      heldBytes += earlier.items.length;
    }
    byte[] body = deflate(items);
    unrepeated.add(new Packed(items, body));
    while (unrepeated.size() > MAX_UNREPEATED || heldBytes > MAX_UNREPEATED_BYTES) {
      heldBytes -= unrepeated.removeFirst().items.length;
    }
    return body;
  }

  /** One body for the items of several, in their order. None of them may be joined itself. */
  public static byte[] join(List<byte[]> bodies) {
    if (bodies.size() == 1) {
      return bodies.getFirst();
    }
    var out = new Out().natural(JOINED);
    bodies.forEach(out::bytes);
    return out.toBytes();
  }

  private static byte[] plain(byte[] items) {
    return new Out().natural(0).followedBy(items, 0);
  }

  private static byte[] deflate(byte[] items) {
    Deflater deflater = DEFLATER.get();
    deflater.reset();
    deflater.setInput(items);
    deflater.finish();
    byte[] shorter = new byte[items.length];
    int length = deflater.deflate(shorter);
    if (deflater.finished()) {
      return new Out()
          .natural(items.length)
          .raw(shorter, 0, Math.max(length, items.length / MAX_RATIO))
          .toBytes();
    }
    return plain(items);
  }

  public static byte[] unpack(byte[] body) {
    var in = new In(body);
    if (in.index() != JOINED) {
      return unpackOne(body, Network.MAX_BODY_BYTES);
    }
    var items = new Out(body.length);
    while (in.hasMore()) {
      items.raw(unpackOne(in.bytes(), Network.MAX_BODY_BYTES - items.size()));
    }
    return items.toBytes();
  }

  private static byte[] unpackOne(byte[] body, int maxLength) {
    var in = new In(body);
    int length = in.index();
    if (length == 0) {
      return in.rest();
    }
    if (length > maxLength || length / MAX_RATIO > body.length) {
      throw new In.Malformed("a body longer than any message");
    }
    Inflater inflater = INFLATER.get();
    inflater.reset();
    inflater.setInput(in.rest());
    byte[] items = new byte[length];
    try {
      if (inflater.inflate(items) == length) {
        return items;
      }
    } catch (DataFormatException _) {
      // Reported below.
    }
    throw new In.Malformed("a body that does not expand to its length");
  }
}
