package dev.tallymark.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Ports for a fleet on this machine. A node must find its ports free after a restart, so they lie
 * below those that the system hands out, and are claimed in a register that every {@code up} reads.
 */
final class Ports {
  // Above the ports that common services use, and that browsers refuse to call.
  private static final int FIRST = 10_100;
  private static final int END = 16_384;

  private final Path register;

  Ports(Path register) {
    this.register = register;
  }

  static Ports ofThisUser() {
    return new Ports(
        Path.of(
            System.getProperty("java.io.tmpdir"),
            "tallymark-ports-" + System.getProperty("user.name")));
  }

  /**
   * The claim lasts for as long as {@code owner}, a directory, exists. It replaces one for the same
   * purpose.
   */
  List<Integer> claim(Path owner, String purpose, int count) throws IOException {
    try (var _ = Folders.lock(register.resolve("lock"))) {
      Path own = register.resolve(Tokens.hash(owner + "\n" + purpose) + ".claim");
      Files.deleteIfExists(own);
      Set<Integer> claimed = claimed();
      // From a random place, so that other users, with registers of their own, seldom collide.
      int offset = new Random().nextInt(END - FIRST);
      List<Integer> ports =
          IntStream.range(0, END - FIRST)
              .mapToObj(i -> FIRST + (offset + i) % (END - FIRST))
              // Claims of fleets that are down yield, if nothing else is left.
              .sorted(Comparator.comparing(claimed::contains))
              .filter(Ports::isFree)
              .limit(count)
              .toList();
      if (ports.size() < count) {
        throw new BadConfig(
            "This fleet needs %s ports from %s to %s, and %s are free. Stop another fleet, or spread this one over several machines with `configure`."
                .formatted(count, FIRST, END - 1, ports.size()));
      }
      String numbers = ports.stream().map(String::valueOf).collect(Collectors.joining(" "));
      FleetDir.write(own, (numbers + "\n" + owner).getBytes(UTF_8));
      return ports;
    }
  }

  private Set<Integer> claimed() throws IOException {
    var claimed = new HashSet<Integer>();
    for (Path claim : Folders.list(register)) {
      if (!claim.toString().endsWith(".claim")) {
        continue;
      }
      String[] parts = Files.readString(claim).split("\n", 2);
      if (parts.length == 2 && Files.exists(Path.of(parts[1]))) {
        Stream.of(parts[0].split(" ")).map(Integer::valueOf).forEach(claimed::add);
      } else {
        Files.delete(claim);
      }
    }
    return claimed;
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
