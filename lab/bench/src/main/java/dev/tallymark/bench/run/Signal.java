package dev.tallymark.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;

/** What is done to a node's process, which is known by the id that it wrote itself. */
public enum Signal {
  STOP("-STOP"),
  CONTINUE("-CONT"),
  KILL("-KILL");

  private final String option;

  Signal(String option) {
    this.option = option;
  }

  public void send(Cluster.Node node) {
    try {
      String pid = Files.readString(node.pidFile().orElseThrow()).strip();
      new ProcessBuilder("sh", "-c", "kill " + option + " " + Long.parseLong(pid))
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
