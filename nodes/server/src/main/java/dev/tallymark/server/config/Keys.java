package dev.tallymark.server.config;

import dev.tallymark.server.wire.Tls;
import dev.tallymark.server.wire.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Where a fleet keeps its certificates. It uses TLS if it has an authority. */
public record Keys(FleetDir dir) {
  /** Everybody's to read. */
  public Path authorityFile() {
    return dir.root().resolve("config/authority.pem");
  }

  /** Signs certificates, and stays where the fleet was founded. */
  public Path authorityKeyFile() {
    return dir.root().resolve("authority.key");
  }

  /** By host, so that a host is given its own nodes' keys and no others. */
  public Path fileOf(String host, String name) {
    return dir.root().resolve("keys").resolve(host).resolve(name + ".pem");
  }

  public boolean useTls() {
    return Files.exists(authorityFile());
  }

  public Optional<String> authority() throws IOException {
    return useTls() ? Optional.of(Files.readString(authorityFile())) : Optional.empty();
  }

  public Optional<Tls> of(Endpoint process) throws IOException {
    if (!useTls()) {
      return Optional.empty();
    }
    Path own = fileOf(process.host(), process.name());
    if (!Files.exists(own)) {
      throw new BadConfig(
          "There is no %s. Copy keys/%s here from where the fleet was founded."
              .formatted(own, process.host()));
    }
    return Optional.of(new Tls(Files.readString(authorityFile()), Files.readString(own)));
  }

  /** The fault proxy listens on loopback alone, and is called in the clear. */
  public String url(Endpoint process) {
    return process.http().url(useTls() && !process.name().equals(Transport.PROXY));
  }
}
