package dev.tallymark.cli.fleet;

import dev.tallymark.node.Format;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The build that the last {@code up} installed, from which the running nodes were started. */
final class RunningBuild {
  private RunningBuild() {}

  /**
   * Refuses an upgrade one node at a time if the two builds cannot talk. The first node to restart
   * would never get well, and its upgraded store would keep it from going back.
   */
  static void requireSameWire(FleetDir dir) throws IOException {
    Path options = dir.run("depot.options");
    String installed = Files.exists(options) ? Files.readString(options) : "";
    for (Path image : Folders.list(dir.root().resolve("runtime"))) {
      Optional<Format> other =
          installed.contains("/runtime/" + image.getFileName() + "/")
              ? wireOf(image).filter(wire -> !Format.WIRE.talksWith(wire))
              : Optional.empty();
      if (other.isPresent()) {
        throw new BadConfig(
            "The nodes that are running speak %s of the wire format, and this build %s, so they cannot be upgraded one at a time. Nothing has been changed. Stop every node of the fleet, and then run `up` again."
                .formatted(other.get(), Format.WIRE));
      }
    }
  }

  /** Older builds wrote it nowhere but in their code. */
  private static Optional<Format> wireOf(Path image) throws IOException {
    for (Path jar : Folders.list(image)) {
      if (String.valueOf(jar.getFileName()).startsWith("tallymark-node")) {
        try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
          Class<?> format = loader.loadClass(Format.class.getName());
          Object wire = format.getField("WIRE").get(null);
          return Optional.of(
              new Format(
                  (int) format.getMethod("version").invoke(wire),
                  (int) format.getMethod("oldest").invoke(wire)));
        } catch (ReflectiveOperationException _) {
          return Optional.empty();
        }
      }
    }
    return Optional.empty();
  }
}
