package dev.tallymark.cli.lsp;

import dev.tallymark.cli.source.ModuleFiles;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallymark lsp}. */
@Command(
    name = "lsp",
    description = "Serves an editor: diagnostics, the need on hover, and completion.",
    footer =
        "%nIt speaks the Language Server Protocol on standard input and output. docs/cli.md shows how to set an editor up.")
public final class LspCommand implements Callable<Integer> {
  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "Default: the nearest schema.dl in or above each program's directory.")
  private @Nullable Path schema;

  @Mixin private ModuleFiles modules = new ModuleFiles();

  @Option(names = "--stdio", hidden = true, description = "Editors add this.")
  private boolean stdio;

  @Override
  public Integer call() {
    return new Server(Optional.ofNullable(schema), modules).serve(System.in, System.out);
  }
}
