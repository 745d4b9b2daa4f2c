package dev.tallymark.language.text;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Span;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Collects what a pass finds. Says each thing once, however often sugar has copied its cause. */
public final class Findings {
  private static final int LIMIT = 100;

  private record Key(String message, Span span) {}

  private final Map<Key, Diagnostic> found = new LinkedHashMap<>();
  private int errors;
  private int warnings;

  public void add(Diagnostic diagnostic) {
    // Each severity has its own limit, so that warnings cannot crowd out the reason for a refusal.
    int count = diagnostic.severity() == Diagnostic.Severity.ERROR ? ++errors : ++warnings;
    if (count <= LIMIT || found.size() < LIMIT) {
      found.putIfAbsent(new Key(diagnostic.message(), place(diagnostic)), diagnostic);
    }
  }

  /** Grows with every error, so a caller can tell whether one step found any. */
  public int errors() {
    return errors;
  }

  /** The value unless there was an error, with the findings in the order of the source. */
  public <T> Result<T> result(T value) {
    var byPlace = Comparator.<Diagnostic>comparingInt(d -> place(d).start());
    return Result.of(value, found.values().stream().sorted(byPlace).toList());
  }

  private static Span place(Diagnostic diagnostic) {
    return diagnostic.labels().getFirst().span();
  }
}
