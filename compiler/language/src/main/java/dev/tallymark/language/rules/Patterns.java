package dev.tallymark.language.rules;

import com.google.re2j.PatternSyntaxException;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Regexes;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Limits;
import java.util.Optional;

/** Checks the constant patterns of {@code match}. */
final class Patterns {
  private Patterns() {}

  static Optional<Diagnostic> check(Expr.Text pattern, Budget budget) {
    long size = Regexes.size(pattern.value());
    if (size > Regexes.MAX_SIZE) {
      return Optional.of(
          Limits.exceeded("this pattern is too large", pattern.span(), Regexes.ADVICE));
    }
    budget.make(size + pattern.value().length(), pattern.span());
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
}
