package dev.tallymark.cli.fleet;

import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.BlindingKeys;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HexFormat;
import picocli.CommandLine.Command;

/** {@code tallymark blinding-key}. It writes the key first, so it is safe to run again. */
@Command(
    name = "blinding-key",
    description =
        "Makes a blinding key for a running fleet that an earlier version founded without one.")
public final class BlindingKeyCommand extends FleetCommand {
  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    var admin = new Admin(dir);
    var keys = new BlindingKeys(dir);
    if (dir.config().blindingFingerprint().isPresent() && !Files.exists(keys.originalFile())) {
      throw new BadConfig(
          "This fleet has a blinding key, which cannot be changed. Copy it from any depot's host to %s."
              .formatted(keys.originalFile()));
    }
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      String fingerprint = HexFormat.of().toHexDigits(keys.create());
      String body = Json.object().put("fingerprint", fingerprint).toString();
      admin.call("PUT", "/v1/blinding/key", body, "the blinding key");
      keys.distribute(dir.config().nodes());
      System.out.printf(
          "The key's fingerprint is %s. Copy keys/HOST to each depot's hosts, and restart their nodes one by one, before the schema gets a blinded column.%n",
          fingerprint);
    }
  }
}
