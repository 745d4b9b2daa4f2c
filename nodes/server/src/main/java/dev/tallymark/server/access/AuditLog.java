package dev.tallymark.server.access;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Who asked one node for what, as a JSON object on each line. An act is noted before it is done and
 * again with its outcome, so a crash in between hides nothing.
 */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  private static final long LEAST_OVERGROWN_BYTES = 8 << 20;

  private final Path file;

  /** Its thread exists only while there is something to sync. */
  private final Executor syncer =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("audit").daemon().factory());

  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  public AuditLog(Path file) {
    this.file = file;
  }

  /**
   * Calls back, on another thread, once all that has been noted would outlast a power cut, or once
   * that has failed. All who ask during one sync share the next.
   */
  public void sync(Runnable done) {
    waiting.add(done);
    syncer.execute(this::syncForAllWaiting);
  }

  private void syncForAllWaiting() {
    var group = new ArrayList<Runnable>();
    for (Runnable next = waiting.poll(); next != null; next = waiting.poll()) {
      group.add(next);
    }
    if (group.isEmpty()) {
      return;
    }
    try (var lines = FileChannel.open(file);
        var names = FileChannel.open(file.toAbsolutePath().resolveSibling("."))) {
      lines.force(false);
      names.force(true);
    } catch (IOException e) {
      LOG.error("the audit log could not be synced: {}", e.toString());
    }
    group.forEach(Runnable::run);
  }

  /** Whether it has taken a fifth of the room that it had on its disk, and should be moved away. */
  public boolean isOvergrown() {
    long bytes = file.toFile().length();
    return bytes > LEAST_OVERGROWN_BYTES && bytes > file.toFile().getUsableSpace() / 4;
  }

  /** The file is opened each time, so it may be rotated by moving it. */
  public void note(ObjectNode act) {
    String line = Json.object().put("time", Instant.now().toString()).setAll(act) + "\n";
    try {
      String text = endsInTheMiddleOfALine() ? "\n" + line : line;
      Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      closeToOthers();
    } catch (IOException e) {
      // With a full disk the operator must still be able to remove a program, or revoke a token.
      LOG.error("not in the audit log ({}): {}", e.getMessage(), line.strip());
    }
  }

  /** The operator may have opened it to a group. */
  private void closeToOthers() throws IOException {
    if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }
  }

  /** As after a power cut or a full disk. The next act must not be lost with the torn one. */
  private boolean endsInTheMiddleOfALine() {
    try (var lines = FileChannel.open(file)) {
      var last = ByteBuffer.allocate(1);
      return lines.size() > 0 && lines.read(last, lines.size() - 1) == 1 && last.get(0) != '\n';
    } catch (IOException _) {
      return false;
    }
  }
}
