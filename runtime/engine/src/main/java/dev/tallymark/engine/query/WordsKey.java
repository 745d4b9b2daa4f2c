package dev.tallymark.engine.query;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of some registers, as the key of a map. A program can choose values whose hashes
 * collide, and a hash map stays fast on those only if its keys can be compared.
 */
public final class WordsKey implements Comparable<WordsKey> {
  private final long[] words;

  public WordsKey(int length) {
    words = new long[length];
  }

  /** Only for a key that is used to search. A map is given a {@link #copy}. */
  public void load(long[] registers, int[] which) {
    for (int i = 0; i < words.length; i++) {
      words[i] = registers[which[i]];
    }
  }

  public WordsKey copy() {
    var copy = new WordsKey(words.length);
    System.arraycopy(words, 0, copy.words, 0, words.length);
    return copy;
  }

  @Override
  public int compareTo(WordsKey other) {
    return Arrays.compare(words, other.words);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WordsKey key && Arrays.equals(words, key.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }
}
