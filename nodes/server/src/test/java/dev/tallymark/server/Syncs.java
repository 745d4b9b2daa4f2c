package dev.tallymark.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Sees which files this process syncs. */
public final class Syncs {
  private Syncs() {}

  public static List<String> during(Callable<?> work) throws Exception {
    Path dump = Files.createTempFile("syncs", ".jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.call();
      recording.stop();
      recording.dump(dump);
      return RecordingFile.readAllEvents(dump).stream().map(it -> it.getString("path")).toList();
    } finally {
      Files.delete(dump);
    }
  }
}
