package dev.tallymark.server.config;

import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape of a fleet, from which its nodes are named and placed.
 *
 * @param spares for each depot
 * @param hosts a depot's nodes take the next ones in turn
 * @param officeHosts one for each of the office's nodes. None if there is no office
 */
public record Blueprint(
    int depots,
    int spares,
    int tallies,
    int shards,
    OptionalLong closeAllowanceMillis,
    boolean proxy,
    List<String> hosts,
    List<String> tallyHosts,
    List<String> officeHosts) {

  /** Each twin has a link to every other, so a node's links grow with the square of the shards. */
  public Blueprint {
    require(depots >= 1, "A fleet needs at least one depot.");
    require(tallies >= 1, "A fleet needs at least one tally node.");
    require(shards >= 1, "A fleet needs at least one shard.");
    require(
        shards <= (long) Generation.MOST_SHARDS_A_TALLY * tallies,
        "--shards can be at most %d for each tally node. Give fewer, or more --tallies."
            .formatted(Generation.MOST_SHARDS_A_TALLY));
    require(
        0 <= spares && spares <= Site.MAX_SPARES,
        "A depot can have 0 to " + Site.MAX_SPARES + " spares.");
    require(
        officeHosts.size() <= 2 + Site.MAX_SPARES,
        "The office can have 0 to " + Site.MAX_SPARES + " spares.");
  }

  /** With no office. */
  public Blueprint(
      int depots,
      int spares,
      int tallies,
      int shards,
      OptionalLong closeAllowanceMillis,
      boolean proxy,
      List<String> hosts,
      List<String> tallyHosts) {
    this(
        depots, spares, tallies, shards, closeAllowanceMillis, proxy, hosts, tallyHosts, List.of());
  }

  public Blueprint withOffice(List<String> onHosts) {
    return new Blueprint(
        depots, spares, tallies, shards, closeAllowanceMillis, proxy, hosts, tallyHosts, onHosts);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new BadConfig(otherwise);
    }
  }

  public static String depotName(int number) {
    return String.format(Locale.ROOT, "d%03d", number);
  }

  public static String memberName(String depot, int number) {
    return depot + "-" + (char) ('a' + number);
  }

  public List<String> depotNames() {
    return IntStream.range(0, depots).mapToObj(Blueprint::depotName).toList();
  }

  /** The depots, and the office if there is one. */
  public List<String> siteNames() {
    return Stream.concat(
            depotNames().stream(), Stream.of(Reference.OFFICE).filter(_ -> !officeHosts.isEmpty()))
        .toList();
  }

  /** Each process takes two ports. */
  public int ports() {
    return 2 * (depots * (2 + spares) + officeHosts.size() + tallies + (proxy ? 1 : 0));
  }

  /** {@code nextPort} gives a port of a host that it has not given before. */
  public FleetConfig place(Tokens tokens, ToIntFunction<String> nextPort) {
    var tallyNodes = new ArrayList<Endpoint>();
    for (int i = 0; i < tallies; i++) {
      tallyNodes.add(
          Endpoint.on(tallyHosts.get(i % tallyHosts.size()), "t" + i, Optional.empty(), nextPort));
    }
    var nodes = new ArrayList<Endpoint>();
    for (String depot : depotNames()) {
      for (int member = 0; member < 2 + spares; member++) {
        String host = hosts.get(nodes.size() % hosts.size());
        nodes.add(Endpoint.on(host, memberName(depot, member), Optional.of(depot), nextPort));
      }
    }
    for (int member = 0; member < officeHosts.size(); member++) {
      nodes.add(
          Endpoint.on(
              officeHosts.get(member),
              memberName(Reference.OFFICE, member),
              Optional.of(Reference.OFFICE),
              nextPort));
    }
    nodes.addAll(tallyNodes);
    return new FleetConfig(
        Tokens.fresh(),
        closeAllowanceMillis,
        tokens.hashes(),
        tallyNodes.stream().map(Endpoint::name).toList(),
        IntStream.range(0, shards).mapToObj(shard -> twins(tallyNodes, 2 * shard)).toList(),
        proxy
            ? Optional.of(
                Endpoint.on(Address.LOOPBACK, Transport.PROXY, Optional.empty(), nextPort))
            : Optional.empty(),
        nodes,
        Retention.FOR_EVER,
        Optional.empty(),
        NodeChanges.NONE,
        Optional.empty(),
        OptionalLong.empty());
  }

  /** The node at a place in the ring, and the next on another host, or failing that the next. */
  private static List<String> twins(List<Endpoint> ring, int place) {
    Endpoint first = ring.get(place % ring.size());
    Optional<Endpoint> second =
        IntStream.range(1, ring.size())
            .mapToObj(step -> ring.get((place + step) % ring.size()))
            .min(Comparator.comparing(node -> node.host().equals(first.host())));
    return Stream.concat(Stream.of(first), second.stream()).map(Endpoint::name).toList();
  }
}
