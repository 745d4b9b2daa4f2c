package dev.tallymark.cli.lsp;

import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.core.Diagnostic.Label;
import dev.tallymark.language.core.Diagnostic.Severity;
import dev.tallymark.language.core.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.lsp4j.Diagnostic;
import org.eclipse.lsp4j.DiagnosticRelatedInformation;
import org.eclipse.lsp4j.DiagnosticSeverity;
import org.eclipse.lsp4j.Location;

/** The compiler's diagnostics, in the protocol's form. */
final class Findings {
  private Findings() {}

  static List<Diagnostic> of(Draft draft) {
    var findings = new ArrayList<Diagnostic>();
    for (var found : draft.explain().diagnostics()) {
      Label first = found.labels().getFirst();
      boolean here =
          first.span().source().name().equals(draft.source().name()) && !isInAModule(first);
      boolean inSchema = !here && draft.schemaSource().equals(Optional.of(first.span().source()));
      String prefix =
          inSchema
              ? "in the schema: "
              : isInAModule(first) ? Diagnostics.lineInWords(first.span()) + ": " : "";
      var message = new StringBuilder(prefix + found.message());
      message.append(first.text().isEmpty() ? "" : "\n" + first.text());
      found.notes().forEach(note -> message.append("\nnote: " + note));
      found.help().ifPresent(help -> message.append("\nhelp: " + help));
      if (draft.schemaSource().isEmpty() && found.code().startsWith("unknown-")) {
        message.append("\nnote: no schema.dl was found in or above this file's directory");
      }
      var finding =
          new Diagnostic(
              Draft.range(here ? first.span() : Span.NOWHERE),
              message.toString(),
              found.severity() == Severity.ERROR
                  ? DiagnosticSeverity.Error
                  : DiagnosticSeverity.Warning,
              "tallymark",
              found.code());
      finding.setRelatedInformation(
          found.labels().stream()
              .skip(here ? 1 : 0)
              .filter(label -> !label.span().equals(Span.NOWHERE) && !isInAModule(label))
              .map(
                  label ->
                      new DiagnosticRelatedInformation(
                          new Location(label.span().source().name(), Draft.range(label.span())),
                          label.text()))
              .toList());
      findings.add(finding);
    }
    return findings;
  }

  private static boolean isInAModule(Label label) {
    return Diagnostics.module(label.span()).isPresent();
  }
}
