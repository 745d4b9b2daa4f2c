package dev.tallymark.server.config;

import dev.tallymark.server.wire.Address;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/**
 * A process of the fleet, and where it listens.
 *
 * @param depot the depot that it belongs to, if it is neither a tally node nor the proxy
 */
public record Endpoint(
    String name, Optional<String> depot, String host, int httpPort, int peerPort) {
  public static final Pattern NAME = Pattern.compile("\\w[\\w-]{0,61}");

  public static Endpoint on(
      String host, String name, Optional<String> depot, ToIntFunction<String> nextPort) {
    return new Endpoint(name, depot, host, nextPort.applyAsInt(host), nextPort.applyAsInt(host));
  }

  public Address http() {
    return new Address(host, httpPort);
  }

  public Address peer() {
    return new Address(host, peerPort);
  }
}
