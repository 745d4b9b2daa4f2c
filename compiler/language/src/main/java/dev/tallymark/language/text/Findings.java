package dev.tallymark.language.text;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Span;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Collects what the passes find. Says each thing once, however often sugar has copied its cause.
 */
public final class Findings {
  private static final int LIMIT = 100;

  private record Key(String message, Span span) {}

  // Each severity has its own limit, so that warnings cannot crowd out the reason for a refusal.
  private final Map<Key, Diagnostic> errors = new LinkedHashMap<>();
  private final Map<Key, Diagnostic> warnings = new LinkedHashMap<>();
  private long errorsReported;

  public void add(Diagnostic diagnostic) {
    boolean error = diagnostic.severity() == Diagnostic.Severity.ERROR;
    var kept = error ? errors : warnings;
    errorsReported += error ? 1 : 0;
    if (kept.size() < LIMIT) {
      kept.putIfAbsent(new Key(diagnostic.message(), place(diagnostic)), diagnostic);
    }
  }

  /** Whether further errors would be dropped, so that there is no use in looking for them. */
  public boolean isFull() {
    return errors.size() == LIMIT;
  }

  /** What the step makes, unless it reports an error. */
  public <T> Optional<T> attempt(Supplier<T> step) {
    long before = errorsReported;
    T value = step.get();
    return errorsReported == before ? Optional.of(value) : Optional.empty();
  }

  /** The value unless there was an error, with the findings in the order of the source. */
  public <T> Result<T> result(Optional<T> value) {
    var all =
        Stream.concat(errors.values().stream(), warnings.values().stream())
            .sorted(Comparator.comparingInt(d -> place(d).start()))
            .toList();
    return value.map(v -> Result.of(v, all)).orElseGet(() -> Result.refused(all));
  }

  private static Span place(Diagnostic diagnostic) {
    return diagnostic.labels().getFirst().span();
  }
}
