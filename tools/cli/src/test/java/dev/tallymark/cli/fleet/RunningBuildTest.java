package dev.tallymark.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Format;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningBuildTest {
  @TempDir Path temp;

  @Test
  void aBuildIsNotInstalledBesideNodesThatItCannotTalkTo() throws IOException {
    var dir = new FleetDir(temp.resolve("fleet"));
    install(dir, "old", 1);
    assertThatThrownBy(() -> RunningBuild.requireSameWire(dir))
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("Stop every node");

    install(dir, "recent", Format.WIRE.version());
    RunningBuild.requireSameWire(dir);
  }

  private void install(FleetDir dir, String name, int wire) throws IOException {
    Path source =
        Files.writeString(
            temp.resolve("Format.java"),
            """
            package dev.tallymark.node;
            public record Format(int version, int oldest) {
              public static final Format WIRE = new Format(%d, %d);
            }
            """
                .formatted(wire, wire));
    Path classes = temp.resolve(name);
    Path jar =
        Files.createDirectories(dir.root().resolve("runtime").resolve(name))
            .resolve("tallymark-node.jar");
    run("javac", "-proc:none", "-d", classes.toString(), source.toString());
    run("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
    FleetDir.write(dir.run("depot.options"), ("-cp " + jar).getBytes(UTF_8));
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
