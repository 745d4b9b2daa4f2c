package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallymark configure}. */
@Command(
    name = "configure",
    description =
        "Lays a fleet out over several hosts. Copy DIR/config and its own DIR/keys/HOST to each, and run `up --host` there.")
public final class ConfigureCommand extends FleetCommand {
  private static final Pattern HOST = Pattern.compile("[\\w.-]+");
  private static final int LAST_PORT = 65_535;

  @Mixin private FleetOptions options;

  @Option(
      names = "--hosts",
      required = true,
      arity = "1..*",
      split = ",",
      paramLabel = "HOST",
      description =
          "Names or IPv4 addresses, or @FILE. Each depot's nodes take the next ones in turn. A host may be named more than once.")
  private List<String> hosts;

  @Option(
      names = "--tally-hosts",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST",
      description = "The same for tally nodes (default: --hosts).")
  private @Nullable List<String> tallyHosts;

  @Option(
      names = "--office",
      split = ",",
      paramLabel = "HOST",
      description =
          "Gives the fleet an office, which holds its references, on these hosts: owner, replica, spares.")
  private List<String> office = new ArrayList<>();

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description = "Each host's nodes take two ports each, from here up (default: 10100).")
  private int firstPort = 10_100;

  @Override
  void run(FleetDir dir) throws IOException {
    if (dir.isConfigured()) {
      throw new BadConfig(dir.root() + " already holds a fleet. Use a new --dir.");
    }
    Blueprint blueprint =
        options
            .blueprint(false, 1, hosts, Objects.requireNonNullElse(tallyHosts, hosts))
            .withOffice(office);
    if (!office.isEmpty()) {
      check("--office", office, 2, "the office's nodes");
    }
    checkSites(blueprint);
    check(
        "--tally-hosts",
        blueprint.tallyHosts(),
        Math.min(2, blueprint.tallies()),
        "a shard's twins");
    var taken = new HashMap<String, Integer>();
    options.found(dir, blueprint, host -> port(taken.merge(host, 1, Integer::sum) - 1));
    ClusterFile.write(dir, dir.config(), Optional.empty());
    System.out.printf(
        "Copy %s to DIR/config on each of the %s hosts, with its own DIR/keys/HOST, and within a day run there:%n  tallymark up --dir DIR --host NAME%nClients' addresses and tokens are in %s%n",
        dir.fleetFile().getParent(), taken.size(), dir.clusterFile());
  }

  /** A host may be listed again and again, which gives it more nodes or chooses which ones. */
  private static void checkSites(Blueprint blueprint) {
    List<String> all = blueprint.hosts();
    int size = 2 + blueprint.spares();
    String hint =
        blueprint.spares() == 0 ? "" : " (" + size + " with spares, or 2 with --spares=0)";
    check("--hosts", all.stream().distinct().toList(), size, "a depot's nodes" + hint);
    for (int depot = 0; depot < blueprint.depots(); depot++) {
      IntStream places = IntStream.range(depot * size, (depot + 1) * size);
      if (places.mapToObj(place -> all.get(place % all.size())).distinct().count() < size) {
        throw new BadConfig(
            "--hosts puts two nodes of "
                + Blueprint.depotName(depot)
                + " on one host. A depot has "
                + size
                + " nodes; --spares changes that.");
      }
    }
  }

  private int port(int number) {
    if (firstPort < 1 || firstPort + number > LAST_PORT) {
      throw new BadConfig("There are not enough ports from " + firstPort + " up.");
    }
    return firstPort + number;
  }

  static void check(String option, List<String> names, int least, String kept) {
    if (!names.stream().allMatch(HOST.asMatchPredicate())
        || Set.copyOf(names).size() < names.size()) {
      throw new BadConfig(option + " takes names or IPv4 addresses, each once.");
    }
    if (names.size() < least) {
      throw new BadConfig(
          "%s needs at least %s hosts, to keep %s apart.".formatted(option, least, kept));
    }
  }
}
