package dev.tallymark.workbench.demo;

import dev.tallymark.client.Event;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Help.Ansi;

/** The demo's output: plain lines, with some colour on a terminal. */
final class Narrator {
  void heading(String text) {
    System.out.println(Ansi.AUTO.string("\n@|bold " + text + "|@"));
  }

  /** Each line is indented. */
  @SuppressWarnings("AnnotateFormatMethod")
  void say(String format, Object... values) {
    System.out.print(String.format(Locale.ROOT, format, values).indent(2));
  }

  /** A line of the story, at the end of an hour. {@code colour} is one of picocli's. */
  void event(long time, String colour, String label, String text) {
    System.out.println(
        Ansi.AUTO.string(
            "  @|faint %s|@  @|%s %-9s|@ %s".formatted(time(time - 1), colour, label, text)));
  }

  static String time(long millis) {
    Duration time = Duration.ofMillis(millis);
    return String.format(
        Locale.ROOT,
        "day %d %02d:%02d",
        time.toDays() + 1,
        time.toHoursPart(),
        time.toMinutesPart());
  }

  static String time(Event.Answer answer, String column) {
    return time(answer.row().required(column).longValue());
  }

  static String seal(Event.Answer answer) {
    return answer.needs().stream()
        .map(
            need ->
                "%s closed through %s at %s"
                    .formatted(
                        need.stream(),
                        time(need.through()),
                        need.depots().map(names -> String.join(", ", names)).orElse("every depot")))
        .collect(Collectors.joining("; "));
  }
}
