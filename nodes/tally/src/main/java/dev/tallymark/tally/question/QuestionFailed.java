package dev.tallymark.tally.question;

import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.core.Diagnostic;
import java.util.List;

/** A question cannot be answered, or not completely. The message says what to do about it. */
public final class QuestionFailed extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Kind {
    /** The compiler refuses it, or it asks for too much. */
    REFUSED,
    /** The facts that it would read are no longer kept. */
    EXPIRED,
    /** It may well succeed if it is asked again. */
    UNAVAILABLE
  }

  private final Kind kind;
  private final transient List<Diagnostic> diagnostics;

  public QuestionFailed(Kind kind, String message) {
    this(kind, message, List.of());
  }

  public QuestionFailed(List<Diagnostic> diagnostics) {
    this(Kind.REFUSED, Diagnostics.render(diagnostics), diagnostics);
  }

  private QuestionFailed(Kind kind, String message, List<Diagnostic> diagnostics) {
    super(message, null, false, false);
    this.kind = kind;
    this.diagnostics = diagnostics;
  }

  public Kind kind() {
    return kind;
  }

  public List<Diagnostic> diagnostics() {
    return diagnostics;
  }
}
