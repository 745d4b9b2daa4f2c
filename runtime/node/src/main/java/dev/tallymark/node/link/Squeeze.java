package dev.tallymark.node.link;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.tallymark.node.Network;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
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

  // A body starts with one of these. Any greater number is the length of a deflated one.
  private static final int PLAIN = 0;
  private static final int JOINED = 1;
  private static final int ZSTD = 2;

  private static final Cleaner CLEANER = Cleaner.create();

  /** Each holds native memory and is dear to make, and a thread uses one at a time. */
  private static final ThreadLocal<Contexts> CONTEXTS = ThreadLocal.withInitial(Contexts::new);

  /** Both twins of a shard are mostly sent the same body, one soon after the other. */
  private static final ThreadLocal<ArrayDeque<Packed>> UNREPEATED =
      ThreadLocal.withInitial(ArrayDeque::new);

  private static final int MAX_UNREPEATED = 32;
  private static final int MAX_UNREPEATED_BYTES = 512 << 10;

  private record Packed(byte[] items, byte[] body) {}

  /** Their memory is freed once their thread has ended. */
  private static final class Contexts {
    final ZstdCompressCtx compressor = new ZstdCompressCtx();
    final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();

    Contexts() {
      compressor.setLevel(1).setMagicless(true).setContentSize(false);
      decompressor.setMagicless(true);
      CLEANER.register(this, compressor::close);
      CLEANER.register(this, decompressor::close);
    }
  }

  private Squeeze() {}

  /** Neither array may be changed afterwards. */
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
    byte[] body = compress(items);
    unrepeated.add(new Packed(items, body));
    while (unrepeated.size() > MAX_UNREPEATED || heldBytes > MAX_UNREPEATED_BYTES) {
      heldBytes -= unrepeated.removeFirst().items.length;
    }
    return body;
  }

  /** The same, for items that no other flow will want packed. */
  public static byte[] packOnce(byte[] items) {
    return items.length < WORTHWHILE_BYTES ? plain(items) : compress(items);
  }

  /** From a node's own disk, so of any length. */
  public static byte[] unpackStored(byte[] body) {
    return unpack(body, Integer.MAX_VALUE);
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
    return new Out().natural(PLAIN).followedBy(items, 0);
  }

  private static byte[] compress(byte[] items) {
    byte[] frame = new byte[(int) Zstd.compressBound(items.length)];
    int length = CONTEXTS.get().compressor.compress(frame, items);
    if (length >= items.length) {
      return plain(items);
    }
    int padding = Math.max(0, items.length / MAX_RATIO - length);
    return new Out(length + 16)
        .natural(ZSTD)
        .natural(items.length)
        .natural(length)
        .raw(frame, 0, length)
        .raw(new byte[padding])
        .toBytes();
  }

  public static byte[] unpack(byte[] body) {
    return unpack(body, Network.MAX_BODY_BYTES);
  }

  private static byte[] unpack(byte[] body, int maxLength) {
    int length = unpackedLength(body);
    if (length > maxLength) {
      throw new In.Malformed("a body longer than any message");
    }
    byte[] items = new byte[length];
    var in = new In(body);
    if (in.index() != JOINED) {
      var _ = unpackNext(body, new In(body), body.length, items, 0);
      return items;
    }
    for (int at = 0; in.hasMore(); ) {
      at += unpackNext(body, in, in.index(), items, at);
    }
    return items;
  }

  public static boolean isJoined(byte[] body) {
    return new In(body).index() == JOINED;
  }

  /** How long a body would be once it is unpacked. */
  public static int unpackedLength(byte[] body) {
    var in = new In(body);
    if (in.index() != JOINED) {
      return lengthOfNext(new In(body), body.length);
    }
    long length = 0;
    while (in.hasMore()) {
      length += lengthOfNext(in, in.index());
    }
    return (int) Math.min(length, Integer.MAX_VALUE);
  }

  /** Passes a body of so many bytes, without a copy. */
  private static int lengthOfNext(In in, int bytes) {
    long end = (long) in.skip(0) + bytes;
    int kind = in.index();
    int length = kind == PLAIN ? bytes - 1 : kind == ZSTD ? in.index() : kind;
    var _ = in.skip(end - in.skip(0));
    if (length / MAX_RATIO > bytes) {
      throw new In.Malformed("a body longer than any message");
    }
    return length;
  }

  /** Unpacks the part of so many bytes at which {@code in} stands, and returns its length. */
  private static int unpackNext(byte[] body, In in, int bytes, byte[] items, int at) {
    int end = in.skip(0) + bytes;
    int kind = in.index();
    int length = kind == PLAIN ? bytes - 1 : kind == ZSTD ? in.index() : kind;
    int packed = kind == ZSTD ? in.index() : end - in.skip(0);
    int from = in.skip(packed);
    var _ = in.skip(end - in.skip(0));
    if (expand(kind, ByteBuffer.wrap(body, from, packed), items, at, length) != length) {
      throw new In.Malformed("a body that does not expand to its length");
    }
    return length;
  }

  /** Returns how many bytes it has written, or less than none. */
  private static int expand(int kind, ByteBuffer packed, byte[] items, int at, int length) {
    int bytes = packed.remaining();
    try {
      if (kind == PLAIN) {
        packed.get(items, at, bytes);
        return bytes;
      }
      return kind == ZSTD
          ? CONTEXTS
              .get()
              .decompressor
              .decompressByteArray(items, at, length, packed.array(), packed.position(), bytes)
          : inflate(packed, items, at, length);
    } catch (ZstdException | DataFormatException _) {
      return -1;
    }
  }

  /** For the plans that earlier builds have stored in the catalog. */
  private static int inflate(ByteBuffer deflated, byte[] items, int at, int length)
      throws DataFormatException {
    try (var inflater = new Inflater(true)) {
      inflater.setInput(deflated);
      return inflater.inflate(items, at, length);
    }
  }
}
