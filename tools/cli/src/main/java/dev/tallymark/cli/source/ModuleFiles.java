package dev.tallymark.cli.source;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.Linker;
import dev.tallymark.language.link.ModuleText;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Finds the modules of a program among files, for the commands that need no fleet. */
public final class ModuleFiles {
  @Option(
      names = "--modules",
      paramLabel = "DIR",
      description = "Where `.import NAME` finds NAME.dl, before it looks beside the program.")
  private List<Path> folders = new ArrayList<>();

  /** {@code program} is the text of {@code file}. */
  public Result<Source> link(Path file, Source program) {
    var mistakes = new ArrayList<Diagnostic>();
    Source linked =
        Linker.link(
            program,
            name ->
                find(file, name)
                    .flatMap(
                        found -> {
                          Result<ModuleText> parsed =
                              Sources.read(found).then(ModuleText::ofProgram);
                          mistakes.addAll(parsed.diagnostics());
                          return parsed.value().map(text -> new Linker.Found(0, text));
                        }));
    return Result.of(linked, mistakes);
  }

  private Optional<Path> find(Path program, String module) {
    String name = module + ".dl";
    return Stream.concat(
            folders.stream().map(folder -> folder.resolve(name)),
            Stream.of(program.resolveSibling(name)))
        .filter(Files::isRegularFile)
        .findFirst();
  }
}
