package dev.tallymark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.token.TokenCipher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Where a fleet keeps the key that turns blinded values into tokens. It is configuration, which
 * only depots are given. Tally nodes know nothing of it but its fingerprint.
 */
public record BlindingKeys(FleetDir dir) {
  private static final String ENDING = ".blinding.key";

  /** Stays where the fleet was founded, for depots that join. */
  public Path originalFile() {
    return dir.root().resolve("blinding.key");
  }

  /** Among the keys of its host, which no other host is given. */
  public Path fileOf(Endpoint depotNode) {
    String name = depotNode.depot().orElseThrow() + ENDING;
    return dir.root().resolve("keys").resolve(depotNode.host()).resolve(name);
  }

  /** Makes the key unless there is one, and returns its fingerprint. */
  public long create() throws IOException {
    if (!Files.exists(originalFile())) {
      byte[] key = new byte[TokenCipher.KEY_BYTES];
      new SecureRandom().nextBytes(key);
      FleetDir.write(originalFile(), (HexFormat.of().formatHex(key) + "\n").getBytes(UTF_8));
    }
    return read(originalFile()).fingerprint();
  }

  /**
   * If the key is here, leaves a copy for each site's node among these, and no other. A host that
   * such a node has left may get a tally node next, and its keys with it.
   */
  public void distribute(List<Endpoint> everyNode) throws IOException {
    if (!Files.exists(originalFile())) {
      return;
    }
    Set<Path> owed =
        everyNode.stream()
            .filter(node -> node.depot().isPresent())
            .map(this::fileOf)
            .collect(Collectors.toSet());
    for (Path copy : owed) {
      if (!Files.exists(copy)) {
        FleetDir.write(copy, Files.readAllBytes(originalFile()));
      }
    }
    try (Stream<Path> files = Files.walk(dir.root().resolve("keys"), 2)) {
      for (Path file : files.toList()) {
        if (file.toString().endsWith(ENDING) && !owed.contains(file)) {
          Files.delete(file);
        }
      }
    }
  }

  /** Empty if the node has no key that it can read. It must take its scanners' facts even so. */
  public Optional<TokenCipher> of(Endpoint depotNode) {
    try {
      return Files.exists(fileOf(depotNode))
          ? Optional.of(read(fileOf(depotNode)))
          : Optional.empty();
    } catch (IOException | BadConfig e) {
      LoggerFactory.getLogger(BlindingKeys.class).error("has no blinding key: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private static TokenCipher read(Path file) throws IOException {
    try {
      return new TokenCipher(HexFormat.of().parseHex(Files.readString(file).strip()));
    } catch (IllegalArgumentException _) {
      throw new BadConfig(file + " is damaged: it must hold 64 hexadecimal digits.");
    }
  }
}
