package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.OptionalLong;

/**
 * An entry, with enough about the log up to it that no question needs a replay.
 *
 * @param closed the length of the log just after its newest close. If that is not above the log's
 *     start, the base has the close.
 * @param horizon the greatest finite close so far
 * @param newest the same, or the latest clock of a fact so far
 */
record Stored(long digest, long closed, long horizon, long newest, Entry entry) {
  Stored with(Entry other) {
    return new Stored(digest, closed, horizon, newest, other);
  }

  byte[] encode(long position, byte[] encodedEntry) {
    return new Out()
        .fixed(digest)
        .natural(position + 1 - closed)
        .signed(newest - horizon)
        .signed(horizon)
        .followedBy(encodedEntry, 0);
  }

  /** Whether these bytes have the entry that follows a digest. They may be anything. */
  static boolean follows(long earlier, byte[] bytes, Hasher hasher) {
    try {
      var in = new In(bytes);
      long digest = in.fixed();
      var _ = in.natural();
      var _ = in.signed();
      var _ = in.signed();
      return digest == Entries.digestWith(earlier, in.rest(), hasher);
    } catch (In.Malformed _) {
      return false;
    }
  }

  /** These bytes may be anything too. */
  static OptionalLong digestIn(byte[] bytes) {
    return bytes.length < Long.BYTES
        ? OptionalLong.empty()
        : OptionalLong.of(new In(bytes).fixed());
  }

  static Stored decode(long position, byte[] bytes) {
    var in = new In(bytes);
    long digest = in.fixed();
    long closed = position + 1 - in.natural();
    long ahead = in.signed();
    long horizon = in.signed();
    return new Stored(digest, closed, horizon, horizon + ahead, Entries.read(in));
  }
}
