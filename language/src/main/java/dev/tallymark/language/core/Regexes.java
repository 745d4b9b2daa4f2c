package dev.tallymark.language.core;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/** The patterns of {@code match}, which the checker and the engine must read alike. */
public final class Regexes {
  private Regexes() {}

  /** As RE2, but a brace that starts no repetition is an error, as it is to Soufflé. */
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
