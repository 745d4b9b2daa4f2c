package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.math.BigInteger;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A Bloom filter of names, of at most 128 KiB. It never forgets a name, and may claim one that it
 * was not given. All of a name's bits lie in one block, so adding it changes one item of the
 * catalog.
 *
 * @param blocks the bits of those that have any set, by the block's number
 */
public record NameFilter(SortedMap<String, BigInteger> blocks) {
  public static final NameFilter EMPTY = new NameFilter(Collections.emptySortedMap());

  /** So many bits of a digest choose one of the blocks, and as many one of a block's bits. */
  private static final int INDEX_BITS = 10;

  private static final int BITS_PER_NAME = 5;

  boolean mayHave(String name) {
    long digest = VersionGap.digestOf(name);
    return bitsOf(digest).andNot(blocks.getOrDefault(blockOf(digest), BigInteger.ZERO)).signum()
        == 0;
  }

  NameFilter with(String name) {
    long digest = VersionGap.digestOf(name);
    var more = new TreeMap<>(blocks);
    more.merge(blockOf(digest), bitsOf(digest), BigInteger::or);
    return new NameFilter(Collections.unmodifiableSortedMap(more));
  }

  private static String blockOf(long digest) {
    return Integer.toString(index(digest, 0));
  }

  private static BigInteger bitsOf(long digest) {
    BigInteger bits = BigInteger.ZERO;
    for (int i = 1; i <= BITS_PER_NAME; i++) {
      bits = bits.setBit(index(digest, i));
    }
    return bits;
  }

  private static int index(long digest, int number) {
    return (int) (digest >>> (number * INDEX_BITS)) & ((1 << INDEX_BITS) - 1);
  }

  public static void writeBlock(BigInteger bits, Out out) {
    out.bytes(bits.toByteArray());
  }

  public static BigInteger readBlock(In in) {
    return new BigInteger(1, in.bytes());
  }
}
