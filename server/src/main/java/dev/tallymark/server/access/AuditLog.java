package dev.tallymark.server.access;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Who asked one node for what, as a JSON object on each line. An act is noted before it is done and
 * again with its outcome, so a crash in between hides nothing.
 */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  private final Path file;

  public AuditLog(Path file) {
    this.file = file;
  }

  /** The file is opened each time, so it may be rotated by moving it. */
  public void note(ObjectNode act) {
    String line = Json.object().put("time", Instant.now().toString()).setAll(act) + "\n";
    try {
      Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      // With a full disk the operator must still be able to remove a program, or revoke a token.
      LOG.error("not in the audit log ({}): {}", e.getMessage(), line.strip());
    }
  }
}
