package dev.tallymark.cli.lsp;

import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.lsp4j.Hover;
import org.eclipse.lsp4j.MarkupContent;
import org.eclipse.lsp4j.MarkupKind;
import org.eclipse.lsp4j.Position;

/** What the rule under the pointer waits for, and the columns of a relation that is named there. */
final class Hovers {
  private Hovers() {}

  static Optional<Hover> at(Draft draft, Position position) {
    int offset = draft.offset(position);
    var parts = new ArrayList<String>();
    Pattern.compile("\\w+(?:\\.\\w+)?")
        .matcher(draft.source().text())
        .results()
        .filter(word -> word.start() <= offset && offset <= word.end())
        .findFirst()
        .map(word -> Completions.relations(draft).get(word.group()))
        .ifPresent(relation -> parts.add("```\n" + relation + "\n```"));
    draft
        .explain()
        .value()
        .ifPresent(
            explanation ->
                ruleAt(draft, explanation, offset)
                    .ifPresent(rule -> parts.add(describe(rule, explanation))));
    return parts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Hover(new MarkupContent(MarkupKind.MARKDOWN, String.join("\n\n", parts))));
  }

  /**
   * Reports have lines and no columns, so rules that begin on one line are told apart by their
   * order.
   */
  private static Optional<Explanation.RuleReport> ruleAt(
      Draft draft, Explanation explanation, int offset) {
    List<Span> rules =
        Language.parse(draft.source()).orElseThrow().all(Statement.Clause.class).stream()
            .map(Statement.Clause::span)
            .filter(span -> span.text().contains(":-") && span.start() <= offset)
            .toList();
    if (rules.isEmpty() || rules.getLast().end() < offset) {
      return Optional.empty();
    }
    int line = Diagnostics.line(rules.getLast());
    long before = rules.stream().filter(span -> Diagnostics.line(span) == line).count() - 1;
    return explanation.rules().stream()
        .filter(rule -> rule.line() == line && !rule.relation().contains("."))
        .skip(before)
        .findFirst();
  }

  private static String describe(Explanation.RuleReport rule, Explanation explanation) {
    var parts = new ArrayList<String>();
    for (Explanation.Subgoal point : rule.points()) {
      parts.add(
          (point.needs().isEmpty() ? "**Does not wait** at `" : "**Waits** at `")
              + point.text()
              + "`, because "
              + point.why()
              + "."
              + until(point.needs()));
    }
    if (parts.isEmpty()) {
      parts.add("**Streams:** more facts can only add to what it derives.");
    }
    Explanation.Output output = explanation.outputs().get(rule.relation());
    if (output != null
        && !output.needs().stream()
            .allMatch(
                need -> rule.points().stream().anyMatch(point -> point.needs().contains(need)))) {
      parts.add(
          "With the other rules behind it, `"
              + rule.relation()
              + "` **waits**"
              + until(output.needs()));
    }
    if (!rule.runs().isEmpty()) {
      parts.add("Runs " + String.join(", then ", rule.runs()) + ".");
    }
    return String.join("\n\n", parts);
  }

  private static String until(List<Explanation.Need> needs) {
    return needs.stream()
        .map(
            need ->
                "\n- until %s has closed %s through `%s`"
                    .formatted(
                        need.depots(),
                        need.stream().equals("tick") ? "a stream" : "`" + need.stream() + "`",
                        need.through()))
        .distinct()
        .collect(Collectors.joining());
  }
}
