package dev.tallymark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Permit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Where commands leave a node's {@link Permit}. It lies apart from the node's data and from {@code
 * run/}, and stays once it is used, to show that the node is not new to this host.
 *
 * @param fleet tells this fleet from an earlier one in the same directory
 */
public record PermitFile(Path file, String fleet) {
  private static final Pattern TEXT =
      Pattern.compile("[A-Z_]+ (\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12})\n");

  public static PermitFile of(FleetDir dir, FleetConfig config, String node) {

    return new PermitFile(dir.root().resolve("permits").resolve(node), config.fingerprint());
  }

  /** Only the nodes of sites and the catalog's voters begin logs. */
  public static boolean isHeededBy(FleetConfig config, Endpoint node) {
    return node.depot().isPresent() || Catalogs.voters(config.founding()).contains(node.name());
  }

  /** For the nodes of a new fleet or depot. Those on other hosts get a {@link FoundingTicket}. */
  public static void grantAtFounding(FleetDir dir, FleetConfig config, List<Endpoint> nodes)
      throws IOException {
    if (isOnOneHost(config)) {
      grantOnce(dir, config, nodes);
      return;
    }
    for (Endpoint node : nodes) {
      if (isHeededBy(config, node)) {
        FoundingTicket.issue(dir, config, node, System.currentTimeMillis());
      }
    }
  }

  /**
   * For the nodes that one host of several is about to run. The configuration alone permits
   * nothing, since a host that is installed afresh has that too. A node that was moved here is not
   * new.
   *
   * @param areNew whether the operator says so, in place of their tickets
   */
  public static void grantAtFirstStart(
      FleetDir dir, FleetConfig config, List<Endpoint> nodes, boolean areNew, long now)
      throws IOException {
    for (Endpoint node : nodes) {
      if (isGivenAtFirstStart(dir, config, node)) {
        if (of(dir, config, node.name()).saved().isEmpty()
            && (areNew || FoundingTicket.isHeldBy(dir, config, node, now))) {
          of(dir, config, node.name()).write(Permit.FOUNDING);
        }
      } else if (!isOnOneHost(config)
          && node.depot().isPresent()
          && of(dir, config, node.name()).saved().isEmpty()) {
        of(dir, config, node.name()).write(Permit.MOVED);
      }
    }
  }

  public static boolean isGivenAtFirstStart(FleetDir dir, FleetConfig config, Endpoint node)
      throws IOException {
    return !isOnOneHost(config)
        && isHeededBy(config, node)
        && !MovedNodes.read(dir.movesFile(), config.fingerprint())
            .movedAt()
            .containsKey(node.name());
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

  /** Whether the node has run on this host, for this fleet. */
  public boolean isUsed() {
    try {
      return text().equals(Optional.of(textOf(Permit.NONE)));
    } catch (IOException _) {
      return false;
    }
  }

  /** Also where it had none, so that none is granted later. */
  public void use() {
    try {
      if (!saved().equals(Optional.of(Permit.NONE))) {
        write(Permit.NONE);
      }
    } catch (IOException e) {
      // A permit that stayed valid would let an empty disk found the node again.
      throw new Disk.Failure(Disk.Failure.Kind.IO_ERROR, "cannot mark " + file + " as used: " + e);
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

  /** Whether a node of this name was last here for another fleet. */
  public boolean isOfAnotherFleet() throws IOException {
    return text().filter(this::namesAnotherFleet).isPresent();
  }

  /** Empty if the node has never had a permit of this fleet here. A damaged one counts as used. */
  private Optional<Permit> saved() throws IOException {
    return text().filter(text -> !namesAnotherFleet(text)).map(this::permitIn);
  }

  private Permit permitIn(String text) {
    return Arrays.stream(Permit.values())
        .filter(permit -> textOf(permit).equals(text))
        .findAny()
        .orElse(Permit.NONE);
  }

  /** Two fleets' fingerprints differ in most places, and a damaged one from itself in few. */
  private boolean namesAnotherFleet(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        && IntStream.range(0, fleet.length())
                .filter(i -> parts.group(1).charAt(i) != fleet.charAt(i))
                .count()
            > fleet.length() / 3;
  }

  private Optional<String> text() throws IOException {
    try {
      return Optional.of(new String(Files.readAllBytes(file), UTF_8));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private String textOf(Permit permit) {
    return permit + " " + fleet + "\n";
  }
}
