package dev.tallymark.cli.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Reference;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.BlindingKeys;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.PermitFile;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.wire.Address;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark add-depot}. It writes the configuration first, so it is safe to run again. */
@Command(
    name = "add-depot",
    description = "Adds a depot to a running fleet. Then `up` starts its nodes.")
public final class AddDepotCommand extends FleetCommand {

  @Parameters(paramLabel = "NAME", description = "Such as d600.")
  private String depot;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description =
          "One for each of its nodes: owner, replica, spares. Not for a fleet on one machine.")
  private @Nullable List<String> hosts;

  // Keeps sources and clocks from closing over a history whose load has not begun. It is off
  // because
  // a depot with no history would then never close. Turn it on whenever `ingest --history` is to
  // follow. The gain is right answers, and was not measured. See
  // journal/bugs/d30-sources-closed-over-a-history.md.
  @Option(
      names = "--history",
      description =
          "It awaits `ingest --history`: until that has ended, neither a Kafka source nor its clock closes it.")
  private boolean history;

  @Option(
      names = "--office",
      description = "It is the office, which holds the references. Its name is `office`.")
  private boolean office;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    if (office && history) {
      throw new BadConfig("The office awaits no history. Leave --history out.");
    }
    if (office && !depot.equals(Reference.OFFICE)) {
      throw new BadConfig("The office's name is `office`.");
    }
    var admin = new Admin(dir);
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      if (!dir.config().sites().containsKey(depot)) {
        if (!office && depot.equals(Reference.OFFICE)) {
          throw new BadConfig(
              "The name `office` is kept for the site that holds the references. Give --office, or choose another name.");
        }
        configure(dir, dir.config());
      } else if (history && !dir.historyDepots().contains(depot)) {
        throw new BadConfig(
            "The fleet already has " + depot + ", which was added without --history.");
      } else if (hosts != null) {
        requireSameHosts(dir.config(), hosts);
      }
      Authority.certifyNew(new Keys(dir), dir.config().processes());
      new BlindingKeys(dir).distribute(dir.config().nodes());
      announce(admin, dir.config());
      Newcomers.rewriteClusterFile(dir);
    }
    System.out.printf(
        "%s is in the catalog, and %s will wait for it. Start its nodes now with `tallymark up`%s.%n",
        depot,
        office ? "the readers of references" : "answers",
        hosts == null
            ? ""
            : ", after copying " + dir.fleetFile().getParent() + " and keys/HOST to its hosts");
  }

  /** The command may be run again, but it gives a depot no other hosts. */
  private void requireSameHosts(FleetConfig config, List<String> asked) {
    List<String> known =
        requireNonNull(config.sites().get(depot)).stream()
            .map(node -> config.process(node).host())
            .toList();
    if (!known.containsAll(asked)) {
      throw new BadConfig(
          "The fleet already has %s, on %s. A new site needs a new name, even after a write-off. To move a node, use `move-node`."
              .formatted(depot, String.join(", ", known)));
    }
  }

  private void configure(FleetDir dir, FleetConfig config) throws IOException {
    boolean local = Newcomers.isOnLoopback(config);
    if (local != (hosts == null)) {
      throw new BadConfig(
          local
              ? "This fleet is on loopback, so leave --hosts out."
              : "Name the depot's machines with --hosts.");
    }
    List<String> places =
        hosts != null
            ? hosts
            : Collections.nCopies(config.sites().firstEntry().getValue().size(), Address.LOOPBACK);
    if (!local) {
      ConfigureCommand.check("--hosts", places, 2, "a depot's nodes");
    }
    if (!Endpoint.NAME.matcher(Blueprint.memberName(depot, 0)).matches()
        || config.processes().stream().anyMatch(it -> it.name().equals(depot))) {
      throw new BadConfig(
          "A depot's name is up to 60 letters, digits, `_` and `-`, and is no node's.");
    }
    ToIntFunction<String> nextPort = Newcomers.ports(dir, config, depot, places.size());
    List<Endpoint> nodes =
        IntStream.range(0, places.size())
            .mapToObj(
                i ->
                    Endpoint.on(
                        places.get(i),
                        Blueprint.memberName(depot, i),
                        Optional.of(depot),
                        nextPort))
            .toList();
    dir.listAsAwaitingHistory(List.of(depot), history);
    PermitFile.grantAtFounding(dir, config, nodes);
    FleetDir.writeJson(dir.tokensFile(), FleetDir.read(dir.tokensFile(), Tokens.class).with(depot));
    FleetDir.writeJson(dir.fleetFile(), config.with(nodes));
  }

  private void announce(Admin admin, FleetConfig config) throws IOException, InterruptedException {
    ObjectNode body = Json.object().put("token_hash", admin.tokens().hashes().depots().get(depot));
    if (office) {
      body.put("office", true);
    }
    body.set("nodes", Json.tree(requireNonNull(config.sites().get(depot))));
    admin.call("PUT", "/v1/depots/" + depot, body.toString(), depot);
  }
}
