package dev.tallymark.fakes;

import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Founds fleets for tests. Depots are {@code d000, d001, ...}, with members {@code d000-a} (the
 * owner), {@code d000-b} and spares from {@code d000-c}; tally nodes are {@code t0, t1, ...}.
 */
public final class SmallFleet {
  private SmallFleet() {}

  /** The blinding key of every simulated fleet. */
  public static Optional<TokenCipher> cipher() {
    return Optional.of(new TokenCipher(new byte[TokenCipher.KEY_BYTES]));
  }

  /** With a manual clock, no static tuples and no tokens. */
  public static Genesis genesis(Schema schema, int depots, int spares, int tallies, int shards) {
    return new Genesis(
        schema,
        new TreeMap<>(),
        OptionalLong.empty(),
        fleet(
            IntStream.range(0, depots).mapToObj(SmallFleet::depot).toList(),
            spares,
            tallies,
            shards));
  }

  public static Fleet fleet(List<String> depots, int spares, int tallies, int shards) {
    var sites = new TreeMap<String, Site>();
    for (String depot : depots) {
      List<String> nodes = nodes(depot, spares);
      sites.put(
          depot,
          new Site(
              depot,
              0,
              nodes.get(0),
              nodes.get(1),
              nodes.subList(2, nodes.size()),
              OptionalLong.empty(),
              OptionalLong.of(Time.NEVER)));
    }
    List<String> names = IntStream.range(0, tallies).mapToObj(i -> "t" + i).toList();
    List<List<String>> twins =
        IntStream.range(0, shards)
            .mapToObj(
                shard ->
                    Stream.of(2 * shard, 2 * shard + 1)
                        .map(i -> names.get(i % tallies))
                        .distinct()
                        .toList())
            .toList();
    return new Fleet(0, sites, names, twins, new TreeMap<>(), new TreeMap<>(), Retention.FOR_EVER)
        .with(0, Blinding.of(OptionalLong.of(cipher().orElseThrow().fingerprint())));
  }

  public static String depot(int number) {
    return String.format(Locale.ROOT, "d%03d", number);
  }

  public static List<String> nodes(String depot, int spares) {
    return IntStream.range(0, 2 + spares).mapToObj(i -> depot + "-" + (char) ('a' + i)).toList();
  }
}
