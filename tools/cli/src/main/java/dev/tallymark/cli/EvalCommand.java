package dev.tallymark.cli;

import dev.tallymark.cli.source.ModuleFiles;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.files.Evaluation;
import dev.tallymark.engine.files.Notation;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tallymark eval}. */
@Command(name = "eval", description = "Runs a program on files, in one process.")
final class EvalCommand implements Callable<Integer> {
  static final class TimeConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Notation.parse(text, Type.TIME)
          .orElseThrow(
              () ->
                  new CommandLine.TypeConversionException(
                      "'" + text + "' is not " + Notation.expected(Type.TIME)));
    }
  }

  @Spec private CommandLine.Model.CommandSpec spec;

  @Option(names = "--schema", paramLabel = "S", description = "The streams and static relations.")
  private @Nullable Path schema;

  @Option(
      names = "--since",
      paramLabel = "T",
      converter = TimeConverter.class,
      description =
          "Facts with an earlier clock are ignored, and ticks begin here. Default: every fact counts, and ticks begin at 0.")
  private long since = Time.NEVER;

  @Option(
      names = "--through",
      paramLabel = "T",
      converter = TimeConverter.class,
      description = "How far every depot is closed. Default: for ever.")
  private long through = Time.FOR_EVER;

  @Option(
      names = {"-F", "--fact-dir"},
      paramLabel = "DIR",
      description = "Where REL.facts is read. Default: here.")
  private Path facts = Path.of(".");

  @Option(
      names = {"-D", "--output-dir"},
      paramLabel = "DIR",
      description = "Where REL.csv is written, or - for standard output. Default: here.")
  private Path answers = Path.of(".");

  @Mixin private ModuleFiles modules = new ModuleFiles();

  @Parameters(paramLabel = "P.dl", description = "The program.")
  private Path program;

  @Override
  public Integer call() {
    try {
      return evaluate();
    } catch (IOException e) {
      return fail(describe(e));
    } catch (Runaway e) {
      return fail("the program ran away: " + e.getMessage());
    } catch (OutOfMemoryError e) {
      return fail(
          "out of memory. Does a recursion never end? If it does, allow more with"
              + " TALLYMARK_JAVA_OPTIONS=-Xmx64g");
    }
  }

  private int evaluate() throws IOException {
    Source source = read(program);
    Result<Schema> declared =
        schema == null ? Result.of(Schema.EMPTY, List.of()) : Language.schema(read(schema));
    Result<Evaluation> compiled =
        declared.then(
            known ->
                modules.link(program, source).then(linked -> Evaluation.compile(known, linked)));
    PrintWriter errors = spec.commandLine().getErr();
    errors.print(Diagnostics.render(compiled.diagnostics()));
    errors.flush();
    if (compiled.value().isEmpty()) {
      return 1;
    }
    Evaluation evaluation = compiled.value().get();
    if (evaluation.readsTicks() && through == Time.FOR_EVER) {
      return fail(program + " uses tick, which never ends: say where to stop with --through T");
    }
    long undefined = evaluation.run(facts, answers, since, through, System.out);
    if (undefined > 0) {
      errors.println(
          "warning: a functor had no value (as in division by zero) and derived nothing: "
              + undefined
              + (undefined == 1 ? " time" : " times"));
    }
    return 0;
  }

  private int fail(String message) {
    spec.commandLine().getErr().println("error: " + message);
    return 1;
  }

  private static Source read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + ": is a directory");
    }
    try {
      return new Source(file.toString(), Files.readString(file));
    } catch (CharacterCodingException e) {
      throw new IOException(file + ": is not UTF-8 text", e);
    }
  }

  private static String describe(IOException e) {
    return switch (e) {
      case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
      case AccessDeniedException denied -> denied.getFile() + ": permission denied";
      case FileAlreadyExistsException file -> file.getFile() + ": is not a directory";
      default -> String.valueOf(e.getMessage());
    };
  }
}
