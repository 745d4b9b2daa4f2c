package dev.tallymark.language.rules;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Regexes;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Limits;
import java.util.Optional;

/** Checks the constant patterns of {@code match}. */
final class Patterns {
  private static final int LONGEST = 2_000;
  private static final long MOST_STATES = 100_000;
  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d*,)?(\\d{1,9}),?\\}");

  private Patterns() {}

  static Optional<Diagnostic> check(Expr.Text pattern, Budget budget) {
    long states = pattern.value().length() > LONGEST ? Long.MAX_VALUE : states(pattern.value());
    if (states > MOST_STATES) {
      return Optional.of(
          Limits.exceeded(
              "this pattern is too large",
              pattern.span(),
              "shorten it, or repeat less with `{n}`"));
    }
    budget.make(states, pattern.span());
    try {
      Regexes.compile(pattern.value());
      return Optional.empty();
    } catch (PatternSyntaxException e) {
      // Soufflé, too, runs such a program.
      return Optional.of(
          Diagnostic.warning(
                  "bad-pattern",
                  "this is not a regular expression",
                  pattern.span(),
                  e.getDescription())
              .note("neither `match` nor `!match` will hold with it")
              .help("patterns have the syntax of RE2, which has no lookaround or backreferences"));
    }
  }

  /** An upper bound: RE2J unrolls counted repetitions, and those of nested groups multiply. */
  private static long states(String pattern) {
    long ofGroups = 1;
    long ofOthers = 1;
    var repetitions = REPETITION.matcher(pattern);
    while (repetitions.find() && ofGroups <= MOST_STATES) {
      long count = Math.clamp(Long.parseLong(repetitions.group(1)), 1, 1_000);
      if (pattern.startsWith(")", repetitions.start() - 1)) {
        ofGroups *= count;
      } else {
        ofOthers += count;
      }
    }
    return ofGroups * (ofOthers + pattern.length());
  }
}
