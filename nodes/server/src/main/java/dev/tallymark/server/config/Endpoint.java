package dev.tallymark.server.config;

import dev.tallymark.node.Format;
import dev.tallymark.server.wire.Address;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/**
 * A process of the fleet, and where it listens.
 *
 * @param depot the depot that it belongs to, if it is neither a tally node nor the proxy
 * @param placedInFormat the stored format of the build that gave it its machine. Builds before 8,
 *     which did not stamp their stores, left it out
 */
public record Endpoint(
    String name,
    Optional<String> depot,
    String host,
    int httpPort,
    int peerPort,
    OptionalLong placedInFormat) {
  public static final Pattern NAME = Pattern.compile("\\w[\\w-]{0,61}");

  public static Endpoint on(
      String host, String name, Optional<String> depot, ToIntFunction<String> nextPort) {
    return new Endpoint(
        name,
        depot,
        host,
        nextPort.applyAsInt(host),
        nextPort.applyAsInt(host),
        OptionalLong.of(Format.STORE.version()));
  }

  /** On a new machine that has the address of the old one. */
  public Endpoint onNewMachine() {
    return new Endpoint(
        name, depot, host, httpPort, peerPort, OptionalLong.of(Format.STORE.version()));
  }

  /** Whether data that names no fleet can be its own, from before an upgrade. */
  public boolean mayHaveUnstampedData() {
    return placedInFormat.isEmpty();
  }

  public Address http() {
    return new Address(host, httpPort);
  }

  public Address peer() {
    return new Address(host, peerPort);
  }
}
