package dev.tallymark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.node.Permit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.LoggerFactory;

/**
 * Where commands leave a node's {@link Permit}. It lies apart from the node's data and from {@code
 * run/}, and stays once it is used, to show that the node is not new to this host.
 *
 * @param fleet tells this fleet from an earlier one in the same directory
 */
public record PermitFile(Path file, String fleet) {
  public static PermitFile of(FleetDir dir, FleetConfig config, String node) {
    String fleet = UUID.nameUUIDFromBytes(config.secret().getBytes(UTF_8)).toString();
    return new PermitFile(dir.root().resolve("permits").resolve(node), fleet);
  }

  /** Only the nodes of sites and the catalog's voters begin logs. */
  public static boolean isHeededBy(FleetConfig config, Endpoint node) {
    return node.depot().isPresent() || Catalogs.voters(config.founding()).contains(node.name());
  }

  /**
   * For the nodes of a new fleet or depot. Those on other hosts get theirs at their first start.
   */
  public static void grantAtFounding(FleetDir dir, FleetConfig config, List<Endpoint> nodes)
      throws IOException {
    if (isOnOneHost(config)) {
      grantOnce(dir, config, nodes);
    }
  }

  /**
   * For the nodes that one host of several is about to run. A node that was moved here is not new.
   */
  public static void grantAtFirstStart(FleetDir dir, FleetConfig config, List<Endpoint> nodes)
      throws IOException {
    if (!isOnOneHost(config)) {
      Set<String> moved = MovedNodes.read(dir.movesFile()).movedAt().keySet();
      grantOnce(dir, config, nodes.stream().filter(node -> !moved.contains(node.name())).toList());
    }
  }

  public void write(Permit permit) throws IOException {
    FleetDir.write(file, textOf(permit).getBytes(UTF_8));
  }

  /** A file that cannot be read permits nothing. */
  public Permit read() {
    try {
      return saved().orElse(Permit.NONE);
    } catch (IOException _) {
      return Permit.NONE;
    }
  }

  public void use() {
    try {
      if (saved().orElse(Permit.NONE) != Permit.NONE) {
        write(Permit.NONE);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(PermitFile.class)
          .warn("cannot mark {} as used until the next start: {}", file, e.toString());
    }
  }

  private static void grantOnce(FleetDir dir, FleetConfig config, List<Endpoint> nodes)
      throws IOException {
    for (Endpoint node : nodes) {
      PermitFile permit = of(dir, config, node.name());
      if (isHeededBy(config, node) && permit.saved().isEmpty()) {
        permit.write(Permit.FOUNDING);
      }
    }
  }

  private static boolean isOnOneHost(FleetConfig config) {
    return config.nodes().stream().map(Endpoint::host).distinct().count() == 1;
  }

  /** Empty if the node has never had a permit of this fleet here. */
  private Optional<Permit> saved() throws IOException {
    try {
      String text = new String(Files.readAllBytes(file), UTF_8);
      return Arrays.stream(Permit.values()).filter(permit -> textOf(permit).equals(text)).findAny();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private String textOf(Permit permit) {
    return permit + " " + fleet + "\n";
  }
}
