package dev.tallymark.node;

import dev.tallymark.seal.Out;
import java.util.Arrays;

/** The first byte of every key, which says whose it is. The order is part of the disk format. */
public enum Space {
  /** A depot member's place in its pair. */
  PAIR,
  /** A depot's log. */
  LOG,
  /** A depot's facts, by identity. */
  FACTS,
  /** What a depot has derived from its log. */
  FEED,
  /** A catalog member's Raft state. */
  RAFT,
  /** A node's copy of the catalog. */
  CATALOG,
  /** A twin's checkpoints. */
  SHARD,
  /** What a twin has sent. */
  OUTBOX,
  ANSWERS,
  EVIDENCE;

  /** Starts a key in this space. */
  public Out key() {
    return new Out().octet(ordinal());
  }

  /** The least key above all that start with the prefix. */
  public static byte[] after(byte[] prefix) {
    int last = prefix.length - 1;
    while (prefix[last] == (byte) 0xFF) {
      last--;
    }
    byte[] next = Arrays.copyOf(prefix, last + 1);
    next[last]++;
    return next;
  }
}
