package dev.tallymark.language.core;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a pass makes of its input: a value unless there was an error, and all that it found. */
public record Result<T>(Optional<T> value, List<Diagnostic> diagnostics) {

  /** The value, if none of the diagnostics is an error. */
  public static <T> Result<T> of(T value, List<Diagnostic> diagnostics) {
    boolean refused = diagnostics.stream().anyMatch(d -> d.severity() == Diagnostic.Severity.ERROR);
    return refused
        ? refused(diagnostics)
        : new Result<>(Optional.of(value), List.copyOf(diagnostics));
  }

  public static <T> Result<T> refused(List<Diagnostic> diagnostics) {
    return new Result<>(Optional.empty(), List.copyOf(diagnostics));
  }

  /** Runs the next pass if this one gave a value, and keeps the findings of both. */
  public <U> Result<U> then(Function<T, Result<U>> pass) {
    if (value.isEmpty()) {
      return refused(diagnostics);
    }
    Result<U> next = pass.apply(value.get());
    return new Result<>(
        next.value, Stream.concat(diagnostics.stream(), next.diagnostics.stream()).toList());
  }

  /** For sources that are known to be good. */
  public T orElseThrow() {
    return value.orElseThrow(() -> new IllegalArgumentException("refused: " + diagnostics));
  }
}
