package dev.tallymark.language.text;

import dev.tallymark.language.core.Diagnostic;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;

/** "Did you mean". */
public final class Spelling {
  private static final int LONGEST_WORD = 64;
  private static final int MOST_CANDIDATES = 500;

  private Spelling() {}

  /**
   * The diagnostic with the nearest candidate as its help, or {@code otherwise} if none is near.
   */
  public static Diagnostic suggest(
      Diagnostic diagnostic, String word, Collection<String> candidates, String otherwise) {
    return diagnostic.help(
        nearest(word, candidates).map(c -> "did you mean `" + c + "`?").orElse(otherwise));
  }

  public static Optional<String> nearest(String word, Collection<String> candidates) {
    if (word.length() > LONGEST_WORD) {
      return Optional.empty();
    }
    int allowed = (word.length() + 1) / 4 + (word.length() > 4 ? 1 : 0);
    return candidates.stream()
        .limit(MOST_CANDIDATES)
        .filter(c -> !c.equals(word) && Math.abs(c.length() - word.length()) <= allowed)
        .filter(c -> distance(word, c) <= allowed)
        .min(Comparator.comparingInt(c -> distance(word, c)));
  }

  /** Insertions, deletions, replacements and swaps of neighbours, whatever the case. */
  private static int distance(String first, String second) {
    char[] a = first.toLowerCase(Locale.ROOT).toCharArray();
    char[] b = second.toLowerCase(Locale.ROOT).toCharArray();
    int[][] d = new int[a.length + 1][b.length + 1];
    for (int i = 0; i <= a.length; i++) {
      for (int j = 0; j <= b.length; j++) {
        if (i == 0 || j == 0) {
          d[i][j] = i + j;
          continue;
        }
        int replace = d[i - 1][j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1);
        d[i][j] = Math.min(replace, 1 + Math.min(d[i - 1][j], d[i][j - 1]));
        if (i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1]) {
          d[i][j] = Math.min(d[i][j], d[i - 2][j - 2] + 1);
        }
      }
    }
    return d[a.length][b.length];
  }
}
