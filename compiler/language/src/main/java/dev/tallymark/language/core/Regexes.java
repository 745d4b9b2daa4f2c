package dev.tallymark.language.core;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/** The patterns of {@code match}, which the checker and the engine must read alike. */
public final class Regexes {
  /** The greatest {@link #size}. The stack that matching takes grows with it. */
  public static final long MAX_SIZE = 5_000;

  /** What to do about a pattern that is too large. */
  public static final String ADVICE =
      "shorten it, repeat less with `{n}`, or keep U+1C80 to U+1C88 out of a pattern that ignores case";

  private static final int MAX_CHARACTERS = 2_000;

  private Regexes() {}

  /** A bound on the instructions that the pattern compiles to, and on the work of making them. */
  public static long size(String pattern) {
    return pattern.length() > MAX_CHARACTERS ? PatternSize.UNBOUNDED : PatternSize.of(pattern);
  }

  /**
   * As RE2, but a brace that starts no repetition is an error, as it is to Soufflé. The caller must
   * have checked the pattern's {@link #size}.
   */
  public static Pattern compile(String pattern) throws PatternSyntaxException {
    Pattern compiled = Pattern.compile(pattern);
    if (pattern.contains("{")) {
      try {
        java.util.regex.Pattern.compile(pattern);
      } catch (java.util.regex.PatternSyntaxException stricter) {
        if (stricter.getDescription().startsWith("Illegal repetition")) {
          throw new PatternSyntaxException("a `{` that starts no repetition", pattern);
        }
      }
    }
    return compiled;
  }
}
