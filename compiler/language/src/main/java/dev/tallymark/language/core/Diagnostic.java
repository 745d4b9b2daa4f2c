package dev.tallymark.language.core;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One finding about a program, as data.
 *
 * @param code a stable name, such as {@code unbounded-need}
 * @param labels the places involved; the first is where the caret goes
 * @param notes the reasons
 * @param help the next step, usually a rewrite that would pass
 */
public record Diagnostic(
    Severity severity,
    String code,
    String message,
    List<Label> labels,
    List<String> notes,
    Optional<String> help) {

  public enum Severity {
    ERROR,
    WARNING
  }

  public record Label(Span span, String text) {}

  public static Diagnostic error(String code, String message, Span span, String label) {
    return new Diagnostic(
        Severity.ERROR,
        code,
        message,
        List.of(new Label(span, label)),
        List.of(),
        Optional.empty());
  }

  public static Diagnostic warning(String code, String message, Span span, String label) {
    return new Diagnostic(
        Severity.WARNING,
        code,
        message,
        List.of(new Label(span, label)),
        List.of(),
        Optional.empty());
  }

  public Diagnostic label(Span span, String text) {
    var more = Stream.concat(labels.stream(), Stream.of(new Label(span, text))).toList();
    return new Diagnostic(severity, code, message, more, notes, help);
  }

  public Diagnostic note(String note) {
    var more = Stream.concat(notes.stream(), Stream.of(note)).toList();
    return new Diagnostic(severity, code, message, labels, more, help);
  }

  public Diagnostic help(String text) {
    return new Diagnostic(severity, code, message, labels, notes, Optional.of(text));
  }
}
