package dev.tallymark.cli.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.cli.Tallymark;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;

/** One run of the {@code eval} command, in this process. */
record EvalRun(int exitCode, String out, String err) {
  static EvalRun of(Path program, Path facts, Path results, String... options) {
    var arguments =
        new ArrayList<>(List.of("eval", "-F", facts.toString(), "-D", results.toString()));
    arguments.addAll(List.of(options));
    arguments.add(program.toString());
    var out = new ByteArrayOutputStream();
    var err = new StringWriter();
    PrintStream console = System.out;
    System.setOut(new PrintStream(out, true, UTF_8));
    try {
      var command = new CommandLine(Tallymark.class).setErr(new PrintWriter(err));
      int exitCode = command.execute(arguments.toArray(String[]::new));
      return new EvalRun(exitCode, out.toString(UTF_8), err.toString());
    } finally {
      System.setOut(console);
    }
  }
}
