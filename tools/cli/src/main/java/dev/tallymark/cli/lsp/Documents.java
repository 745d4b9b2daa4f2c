package dev.tallymark.cli.lsp;

import dev.tallymark.cli.source.ModuleFiles;
import dev.tallymark.cli.source.Sources;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.eclipse.lsp4j.CompletionItem;
import org.eclipse.lsp4j.CompletionList;
import org.eclipse.lsp4j.CompletionParams;
import org.eclipse.lsp4j.DidChangeTextDocumentParams;
import org.eclipse.lsp4j.DidCloseTextDocumentParams;
import org.eclipse.lsp4j.DidOpenTextDocumentParams;
import org.eclipse.lsp4j.DidSaveTextDocumentParams;
import org.eclipse.lsp4j.Hover;
import org.eclipse.lsp4j.HoverParams;
import org.eclipse.lsp4j.PublishDiagnosticsParams;
import org.eclipse.lsp4j.jsonrpc.messages.Either;
import org.eclipse.lsp4j.services.TextDocumentService;

/**
 * The files that are open. One thread compiles, and it skips the versions that are already
 * overtaken.
 */
final class Documents implements TextDocumentService {
  private static final long STACK_BYTES = 16 << 20;

  private record Text(int version, String text) {}

  private final Optional<Path> givenSchema;
  private final ModuleFiles modules;
  private final Map<String, Text> open = new ConcurrentHashMap<>();
  private final Set<String> due = ConcurrentHashMap.newKeySet();
  private final Executor compiler =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().stackSize(STACK_BYTES).factory());
  private volatile Consumer<PublishDiagnosticsParams> publish = _ -> {};

  Documents(Optional<Path> schema, ModuleFiles modules) {
    this.modules = modules;
    givenSchema = schema.map(file -> file.toAbsolutePath().normalize());
  }

  void publishTo(Consumer<PublishDiagnosticsParams> editor) {
    publish = editor;
  }

  @Override
  public void didOpen(DidOpenTextDocumentParams event) {
    changed(
        event.getTextDocument().getUri(),
        new Text(event.getTextDocument().getVersion(), event.getTextDocument().getText()));
  }

  @Override
  public void didChange(DidChangeTextDocumentParams event) {
    changed(
        event.getTextDocument().getUri(),
        new Text(
            event.getTextDocument().getVersion(), event.getContentChanges().getLast().getText()));
  }

  @Override
  public void didClose(DidCloseTextDocumentParams event) {
    open.remove(event.getTextDocument().getUri());
    checkAround(event.getTextDocument().getUri());
  }

  @Override
  public void didSave(DidSaveTextDocumentParams event) {
    checkAll();
  }

  @Override
  public CompletableFuture<Hover> hover(HoverParams request) {
    return CompletableFuture.supplyAsync(
        () ->
            Hovers.at(draft(request.getTextDocument().getUri()), request.getPosition())
                .orElse(null),
        compiler);
  }

  @Override
  public CompletableFuture<Either<List<CompletionItem>, CompletionList>> completion(
      CompletionParams request) {
    return CompletableFuture.supplyAsync(
        () ->
            Either.forLeft(
                Completions.at(draft(request.getTextDocument().getUri()), request.getPosition())),
        compiler);
  }

  void checkAll() {
    open.keySet().forEach(this::check);
  }

  private void changed(String uri, Text text) {
    open.put(uri, text);
    checkAround(uri);
  }

  private void checkAround(String uri) {
    check(uri);
    if (isSchema(uri)) {
      checkAll();
    }
  }

  private void check(String uri) {
    if (due.add(uri)) {
      compiler.execute(
          () -> {
            due.remove(uri);
            Text text = open.get(uri);
            publish.accept(
                text == null
                    ? new PublishDiagnosticsParams(uri, List.of())
                    : new PublishDiagnosticsParams(
                        uri, Findings.of(draft(uri, text.text)), text.version));
          });
    }
  }

  private Draft draft(String uri) {
    return draft(uri, open.getOrDefault(uri, new Text(0, "")).text);
  }

  private Draft draft(String uri, String text) {
    var source = new Source(uri, text);
    return new Draft(
        source,
        modules.link(path(uri).orElse(Path.of("untitled")), source),
        isSchema(uri) ? Optional.of(source) : schemaOf(uri).flatMap(this::read));
  }

  private boolean isSchema(String uri) {
    return uri.endsWith("/" + Sources.SCHEMA_FILE)
        || (givenSchema.isPresent() && givenSchema.equals(path(uri)));
  }

  /** A buffer with no file yet goes by the editor's directory. */
  private Optional<Path> schemaOf(String uri) {
    return givenSchema.or(() -> Sources.schemaNear(path(uri).orElse(Path.of("untitled"))));
  }

  /** As the editor has it, if it is open. */
  private Optional<Source> read(Path file) {
    for (var entry : open.entrySet()) {
      if (path(entry.getKey()).equals(Optional.of(file))) {
        return Optional.of(new Source(entry.getKey(), entry.getValue().text));
      }
    }
    try {
      return Optional.of(new Source(file.toUri().toString(), Files.readString(file)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Optional<Path> path(String uri) {
    try {
      return uri.startsWith("file:")
          ? Optional.of(Path.of(URI.create(uri)).normalize())
          : Optional.empty();
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
