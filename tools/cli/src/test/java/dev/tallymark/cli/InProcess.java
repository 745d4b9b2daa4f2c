package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** One run of a command that needs no process of its own. {@code output} has both streams. */
public record InProcess(int status, String output) {
  public static InProcess run(Object... words) {
    String[] arguments = Stream.of(words).map(String::valueOf).toArray(String[]::new);
    var printed = new StringWriter();
    var writer = new PrintWriter(printed);
    int status = Tallymark.commandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
    return new InProcess(status, printed.toString());
  }

  /** The output, once the status is found to be this. */
  public String exits(int expected) {
    assertThat(status).as(output).isEqualTo(expected);
    return output;
  }
}
