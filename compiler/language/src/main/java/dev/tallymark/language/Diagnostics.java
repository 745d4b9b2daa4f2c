package dev.tallymark.language;

import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Span;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/** Shows diagnostics to people, in the layout of rustc. */
public final class Diagnostics {
  private static final int WIDEST_LINE = 160;

  private Diagnostics() {}

  /** Its line and its message. */
  public static String inOneLine(Diagnostic diagnostic) {
    return lineInWords(diagnostic.labels().getFirst().span()) + ": " + diagnostic.message();
  }

  public static String lineInWords(Span span) {
    return "line " + line(span) + module(span).map(name -> " of the module " + name).orElse("");
  }

  /** Empty unless the span is in a module that its program imports. */
  public static Optional<String> module(Span span) {
    return LinkedText.sectionOf(span).map(LinkedText.Section::module);
  }

  /** The line on which the span starts, from 1, in its program or module. */
  public static int line(Span span) {
    String text = span.source().text();
    int line = 1;
    int first = LinkedText.sectionOf(span).map(LinkedText.Section::start).orElse(0);
    for (int at = text.indexOf('\n', first);
        at >= 0 && at < span.start();
        at = text.indexOf('\n', at + 1)) {
      line++;
    }
    CompileBudget.spend(line / 4 + span.start() / 256);
    return line;
  }

  /** The column at which the span starts, from 1, in code points. */
  public static int column(Span span) {
    return 1 + span.source().text().codePointCount(lineStart(span), span.start());
  }

  /** Each diagnostic ends with a line break, and an empty line separates them. */
  public static String render(List<Diagnostic> diagnostics) {
    return diagnostics.stream().map(Diagnostics::render).collect(Collectors.joining("\n"));
  }

  private static String render(Diagnostic diagnostic) {
    var labels =
        diagnostic.labels().stream().filter(l -> !l.span().source().text().isEmpty()).toList();
    int lastLine = labels.stream().mapToInt(l -> line(l.span())).max().orElse(1);
    String margin = " ".repeat(Integer.toString(lastLine).length());
    var out = new StringBuilder();
    out.append(diagnostic.severity().name().toLowerCase(Locale.ROOT));
    out.append("[" + diagnostic.code() + "]: " + printable(diagnostic.message()) + "\n");
    String file = null;
    String shown = "";
    char mark = '^';
    for (Diagnostic.Label label : labels) {
      Span span = label.span();
      String name = module(span).map(module -> module + ".dl").orElse(span.source().name());
      if (!name.equals(file)) {
        file = name;
        out.append(margin + "--> " + file + ":" + line(span) + ":" + column(span) + "\n");
        out.append(margin + " |\n");
        shown = "";
      }
      Excerpt excerpt = excerpt(span);
      String line = ("%" + margin.length() + "d | %s").formatted(line(span), excerpt.text());
      if (!line.equals(shown)) {
        out.append(line.stripTrailing() + "\n");
        shown = line;
      }
      String underline =
          " ".repeat(excerpt.indent()) + String.valueOf(mark).repeat(excerpt.width());
      out.append(
          (margin + " | " + underline + " " + printable(label.text())).stripTrailing() + "\n");
      mark = '-';
    }
    diagnostic.notes().forEach(note -> out.append(remark(margin, "note", note)));
    diagnostic.help().ifPresent(help -> out.append(remark(margin, "help", help)));
    return out.toString();
  }

  private static String remark(String margin, String kind, String text) {
    String lead = margin + " = " + kind + ": ";
    return text.lines()
        .map(Diagnostics::printable)
        .collect(Collectors.joining("\n" + " ".repeat(lead.length()), lead, "\n"));
  }

  private record Excerpt(String text, int indent, int width) {}

  /** The span's first line, or of a long one the part around the span. */
  private static Excerpt excerpt(Span span) {
    String text = span.source().text();
    int lineStart = lineStart(span);
    int lineBreak = text.indexOf('\n', span.start());
    int lineEnd = lineBreak < 0 ? text.length() : lineBreak;
    int from =
        lineEnd - lineStart > WIDEST_LINE
            ? Math.max(lineStart, span.start() - WIDEST_LINE / 2)
            : lineStart;
    int to = Math.min(lineEnd, from + WIDEST_LINE);
    int end = Math.min(to, span.end());
    String before = (from > lineStart ? "..." : "") + printable(text.substring(from, span.start()));
    String inside = printable(text.substring(span.start(), end));
    String after = printable(text.substring(end, to)) + (to < lineEnd ? "..." : "");
    return new Excerpt(
        before + inside + after, width(before), Math.max(1, width(inside.stripTrailing())));
  }

  private static int lineStart(Span span) {
    return span.source().text().lastIndexOf('\n', span.start() - 1) + 1;
  }

  private static int width(String text) {
    return text.codePointCount(0, text.length());
  }

  /** A source must not be able to send commands to the terminal that shows its errors. */
  private static String printable(String text) {
    var out = new StringBuilder();
    for (int c : text.codePoints().toArray()) {
      boolean hidden = Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE;
      out.appendCodePoint(Character.isWhitespace(c) ? ' ' : hidden ? '\uFFFD' : c);
    }
    return out.toString();
  }
}
