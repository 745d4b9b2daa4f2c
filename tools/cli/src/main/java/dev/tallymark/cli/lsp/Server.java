package dev.tallymark.cli.lsp;

import dev.tallymark.cli.source.ModuleFiles;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.eclipse.lsp4j.CompletionOptions;
import org.eclipse.lsp4j.DidChangeConfigurationParams;
import org.eclipse.lsp4j.DidChangeWatchedFilesParams;
import org.eclipse.lsp4j.InitializeParams;
import org.eclipse.lsp4j.InitializeResult;
import org.eclipse.lsp4j.ServerCapabilities;
import org.eclipse.lsp4j.ServerInfo;
import org.eclipse.lsp4j.TextDocumentSyncKind;
import org.eclipse.lsp4j.launch.LSPLauncher;
import org.eclipse.lsp4j.services.LanguageServer;
import org.eclipse.lsp4j.services.TextDocumentService;
import org.eclipse.lsp4j.services.WorkspaceService;

/** The life of one editor's connection. */
final class Server implements LanguageServer, WorkspaceService {
  private final Documents documents;
  private final CompletableFuture<Integer> exited = new CompletableFuture<>();
  private volatile boolean shutDown;

  Server(Optional<Path> schema, ModuleFiles modules) {
    documents = new Documents(schema, modules);
  }

  /** Returns the exit code, once the editor says so or goes away. */
  int serve(InputStream in, OutputStream out) {
    var launcher = LSPLauncher.createServerLauncher(this, in, out);
    documents.publishTo(launcher.getRemoteProxy()::publishDiagnostics);
    Future<Void> listening = launcher.startListening();
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                listening.get();
              } catch (InterruptedException | ExecutionException _) {
                // The editor is gone either way.
              }
              exit();
            });
    return exited.join();
  }

  @Override
  public CompletableFuture<InitializeResult> initialize(InitializeParams parameters) {
    var capabilities = new ServerCapabilities();
    capabilities.setTextDocumentSync(TextDocumentSyncKind.Full);
    capabilities.setHoverProvider(true);
    capabilities.setCompletionProvider(new CompletionOptions(false, List.of("{")));
    return CompletableFuture.completedFuture(
        new InitializeResult(capabilities, new ServerInfo("tallymark")));
  }

  @Override
  public CompletableFuture<Object> shutdown() {
    shutDown = true;
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void exit() {
    exited.complete(shutDown ? 0 : 1);
  }

  @Override
  public TextDocumentService getTextDocumentService() {
    return documents;
  }

  @Override
  public WorkspaceService getWorkspaceService() {
    return this;
  }

  @Override
  public void didChangeConfiguration(DidChangeConfigurationParams parameters) {}

  @Override
  public void didChangeWatchedFiles(DidChangeWatchedFilesParams parameters) {
    documents.checkAll();
  }
}
