package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * An entry, with enough about the log up to it that no question needs a replay.
 *
 * @param closed the length of the log just after its newest close, or 0 if it has none
 * @param horizon the greatest finite close so far
 */
record Stored(long digest, long closed, long horizon, Entry entry) {

  byte[] encode(byte[] encodedEntry) {
    return new Out().fixed(digest).natural(closed).signed(horizon).raw(encodedEntry).toBytes();
  }

  static Stored decode(byte[] bytes) {
    var in = new In(bytes);
    return new Stored(in.fixed(), in.natural(), in.signed(), Entries.read(in));
  }
}
