package dev.tallymark.server.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Whether a process of the fleet is running. It holds a lock for as long as it lives, which the
 * operating system gives up for it, so neither a stale file nor a recycled id can mislead.
 */
public final class Presence {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  // A lock lasts only while it is reachable.
  private static final List<FileLock> HELD = new ArrayList<>();

  private final FleetDir dir;
  private final String name;

  public Presence(FleetDir dir, String name) {
    this.dir = dir;
    this.name = name;
  }

  /** Makes this process the one of that name. It waits a little for a killed one to be gone. */
  public void claim() throws IOException, InterruptedException {
    FileChannel file = open();
    long start = System.nanoTime();
    FileLock lock;
    while ((lock = file.tryLock()) == null) {
      if (System.nanoTime() - start > PATIENCE_NANOS) {
        throw new BadConfig(name + " is already running: see " + dir.pidFile(name) + ".");
      }
      Thread.sleep(20);
    }
    HELD.add(lock);
    // Not synced: it means nothing after a power cut. Moved, so that nobody reads half of it.
    Path draft = dir.run(name + ".pid.draft");
    Files.writeString(draft, ProcessHandle.current().pid() + "\n");
    Files.move(draft, dir.pidFile(name), StandardCopyOption.ATOMIC_MOVE);
  }

  /** A paused process is running too. */
  public boolean isRunning() throws IOException {
    if (!Files.exists(lockFile())) {
      return false;
    }
    // Two threads of one JVM may not even try the same lock at once.
    synchronized (Presence.class) {
      try (FileChannel file = open()) {
        return file.tryLock(0, Long.MAX_VALUE, true) == null;
      }
    }
  }

  /** The running process, unless it has only just started and has not written its id yet. */
  public Optional<ProcessHandle> process() throws IOException {
    if (!isRunning() || !Files.exists(dir.pidFile(name))) {
      return Optional.empty();
    }
    String pid = Files.readString(dir.pidFile(name)).strip();
    return (pid.matches("\\d{1,18}")
            ? ProcessHandle.of(Long.parseLong(pid))
            : Optional.<ProcessHandle>empty())
        .filter(
            process -> process.info().arguments().map(List::of).orElse(List.of()).contains(name));
  }

  private Path lockFile() {
    return dir.run(name + ".lock");
  }

  private FileChannel open() throws IOException {
    Files.createDirectories(dir.run(""));
    return FileChannel.open(
        lockFile(), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }
}
