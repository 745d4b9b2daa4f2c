package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.explain.Explanation.Export;
import dev.tallymark.analyzer.explain.Explanation.Kept;
import dev.tallymark.analyzer.explain.Explanation.Need;
import dev.tallymark.analyzer.explain.Explanation.Output;
import dev.tallymark.analyzer.explain.Explanation.RuleReport;
import dev.tallymark.analyzer.explain.Explanation.Subgoal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Lays an {@link Explanation} out for a terminal. */
public final class ExplanationText {
  private static final int WIDTH = 100;

  private final StringBuilder out = new StringBuilder();

  private ExplanationText() {}

  public static String render(Explanation explanation) {
    var text = new ExplanationText();
    text.section(
        "Outputs", explanation.outputs().entrySet(), e -> text.output(e.getKey(), e.getValue()));
    if (!explanation.lateness().isEmpty()) {
      text.section("Late facts", explanation.lateness().entrySet(), text::lateness);
    }
    text.section("Rules", explanation.rules(), text::rule);
    text.section("What leaves the depots", explanation.leaves(), text::export);
    if (!explanation.guesses().isEmpty()) {
      text.section(
          "What it tests private values for", explanation.guesses().entrySet(), text::guess);
    }
    if (!explanation.learns().isEmpty()) {
      text.section(
          "What it can learn with no disclosure",
          List.of(explanation.learns()),
          what -> text.line(1, what));
    }
    text.section("What is kept", explanation.state(), text::kept);
    if (!explanation.offsite().isEmpty()) {
      text.section(
          "How long rows for single facts stay away from their depots",
          explanation.offsite(),
          stay -> text.line(1, stay.stream() + ": " + stay.kept()));
    }
    if (!explanation.warnings().isEmpty()) {
      text.section("Warnings", explanation.warnings(), warning -> text.line(1, warning));
    }
    return text.out.toString();
  }

  private <T> void section(String title, Collection<T> items, Consumer<T> show) {
    out.append(out.isEmpty() ? "" : "\n").append(title).append('\n');
    if (items.isEmpty()) {
      line(1, "none");
    }
    items.forEach(show);
  }

  private void output(String name, Output output) {
    String summary =
        switch (output.coordination()) {
          case "depot" -> "each answer waits for the depots that it names, and no others";
          case "group" -> "each answer waits for a group of depots";
          case "fleet" -> "each answer waits for the whole fleet";
          default -> "answers stream, and wait for no one";
        };
    line(1, "%s: %s (coordination: %s)".formatted(name, summary, output.coordination()));
  }

  private void lateness(Map.Entry<String, String> stream) {
    String fate =
        stream.getValue().equals("0s")
            ? "they are left out"
            : "they count if they were recorded within %s, and answers that wait come that much later"
                .formatted(stream.getValue());
    line(1, stream.getKey() + ": " + fate);
  }

  private void rule(RuleReport rule) {
    int number = rule.line();
    int dot = rule.relation().indexOf('.');
    String file = dot < 0 ? "" : rule.relation().substring(0, dot) + ".dl:";
    for (String source : rule.text().lines().toList()) {
      out.append("  %s%d | %s".formatted(file, number++, source).stripTrailing()).append('\n');
    }
    if (rule.points().isEmpty()) {
      line(2, "streams: more facts can only add to what it derives");
    }
    rule.points().forEach(this::subgoal);
    line(
        2,
        rule.runs().isEmpty()
            ? "runs as part of the rules that use it, if any"
            : "runs " + String.join(", then ", rule.runs()));
  }

  private void subgoal(Subgoal subgoal) {
    line(2, (subgoal.needs().isEmpty() ? "does not wait at " : "waits at ") + subgoal.text());
    line(3, "because " + subgoal.why());
    for (Need need : subgoal.needs()) {
      line(3, "until " + Words.sentence(need.depots(), need.stream(), need.through()));
      line(4, "for " + need.because());
    }
  }

  private void export(Export export) {
    line(
        1,
        signature(export.relation(), export.columns())
            + ", for use "
            + export.to().replace("gathered ", ""));
    if (!export.tokens().isEmpty()) {
      var clear = new ArrayList<>(export.columns());
      clear.removeAll(export.tokens());
      line(
          2,
          "as tokens: %s; in the clear: %s"
              .formatted(
                  String.join(", ", export.tokens()),
                  clear.isEmpty() ? "nothing" : String.join(", ", clear)));
    }
  }

  private void guess(Map.Entry<String, Integer> column) {
    int count = column.getValue();
    line(
        1,
        "%s is compared with %d %s, and the answers can show which facts match"
            .formatted(column.getKey(), count, count == 1 ? "constant" : "constants"));
  }

  private void kept(Kept kept) {
    line(1, signature(kept.relation(), kept.columns()) + ", " + kept.where());
    line(2, kept.until());
  }

  private static String signature(String relation, List<String> columns) {
    return relation + "(" + String.join(", ", columns) + ")";
  }

  /** Wraps at spaces, and indents what it carries over. */
  private void line(int depth, String text) {
    var line = new StringBuilder("  ".repeat(depth));
    boolean empty = true;
    for (String word : text.split(" ", -1)) {
      if (!empty && line.length() + 1 + word.length() > WIDTH) {
        out.append(line).append('\n');
        line = new StringBuilder("  ".repeat(depth + 2));
        empty = true;
      }
      line.append(empty ? "" : " ").append(word);
      empty = false;
    }
    out.append(line).append('\n');
  }
}
