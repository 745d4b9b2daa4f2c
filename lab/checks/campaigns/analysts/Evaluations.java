import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs many {@code tallymark eval} in one JVM. Each line has a file for the exit code, and arguments. */
class Evaluations {
  public static void main(String[] arguments) throws Exception {
    for (String line : Files.readAllLines(Path.of(arguments[0]))) {
      String[] parts = line.split("\t", 2);
      String[] words = parts[1].split("\t");
      Path code = Path.of(parts[0]);
      Files.writeString(code, "unfinished");
      var command = dev.tallymark.cli.Tallymark.commandLine(words);
      command.setErr(new PrintWriter(Writer.nullWriter()));
      Files.writeString(code, Integer.toString(command.execute(words)));
    }
  }
}
