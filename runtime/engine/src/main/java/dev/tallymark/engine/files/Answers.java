package dev.tallymark.engine.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.FactFiles;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Relation;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Takes a plan's answers to where the directives say. Nothing shows before {@link #publish}. */
final class Answers implements Engine.Sink, Closeable {
  private static final String RULE = "===============\n";

  private record Output(Directive directive, AnswerFile file) {}

  private final Path directory;
  private final boolean allToConsole;
  private final List<Directive> directives;
  private final List<Send> sends;
  private final List<Output> outputs = new ArrayList<>();
  private final List<List<AnswerFile>> filesBySend = new ArrayList<>();
  private final long[] sizes;
  private final List<Relation> relations;

  Answers(Plan plan, List<Directive> directives, Path directory) {
    // As for Soufflé, the directory "-" is the console.
    allToConsole = directory.toString().equals("-");
    this.directory = allToConsole ? Path.of(System.getProperty("java.io.tmpdir")) : directory;
    this.directives = directives;
    relations = plan.outputs();
    sends = plan.stages().getFirst().sends();
    sizes = new long[sends.size()];
  }

  void open() throws IOException {
    Files.createDirectories(directory);
    for (int send = 0; send < sends.size(); send++) {
      filesBySend.add(new ArrayList<>());
    }
    for (Directive directive : directives) {
      if (directive.kind() == Directive.Kind.OUTPUT) {
        Path target = directory.resolve(directive.filename()).toAbsolutePath();
        if (!toConsole(directive) && Files.isDirectory(target)) {
          throw new FactFiles.Malformed(target + ": is a directory");
        }
        Path beside = toConsole(directive) ? directory : requireNonNull(target.getParent());
        var file = new AnswerFile(beside, relations.get(position(directive)), directive);
        outputs.add(new Output(directive, file));
        sendsOf(directive).forEach(send -> filesBySend.get(send).add(file));
      }
    }
  }

  @Override
  public void accept(int send, Tuple tuple) {
    sizes[send]++;
    try {
      for (AnswerFile file : filesBySend.get(send)) {
        file.write(tuple.values());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void publish(OutputStream console) throws IOException {
    for (Output output : outputs) {
      output.file.finish();
    }
    for (Output output : outputs) {
      Directive directive = output.directive;
      AnswerFile file = output.file;
      if (toConsole(directive)) {
        console.write(("---------------\n" + directive.relation() + "\n" + RULE).getBytes(UTF_8));
        file.copyTo(console);
        console.write(RULE.getBytes(UTF_8));
      } else {
        file.moveTo(directory.resolve(directive.filename()));
      }
    }
    for (Directive directive : directives) {
      if (directive.kind() == Directive.Kind.PRINT_SIZE) {
        long size = sendsOf(directive).mapToLong(send -> sizes[send]).sum();
        console.write((directive.relation() + "\t" + size + "\n").getBytes(UTF_8));
      }
    }
    console.flush();
  }

  @Override
  public void close() throws IOException {
    for (Output output : outputs) {
      output.file.close();
    }
  }

  private boolean toConsole(Directive directive) {
    return allToConsole || directive.toStandardOutput();
  }

  private int position(Directive directive) {
    return relations.stream().map(Relation::name).toList().indexOf(directive.relation());
  }

  private IntStream sendsOf(Directive directive) {
    int position = position(directive);
    return IntStream.range(0, sends.size())
        .filter(send -> sends.get(send) instanceof Send.Answer a && a.output() == position);
  }
}
