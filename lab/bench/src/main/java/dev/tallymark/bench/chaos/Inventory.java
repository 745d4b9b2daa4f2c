package dev.tallymark.bench.chaos;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.traffic.Fact;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** After the last close, asks every node for all that it should have, and records that. */
record Inventory(Clients clients, Logbook logbook) {
  private static final int READERS_AT_A_NODE = 4;

  void audit() throws InterruptedException {
    try (var crew = new Crew(logbook)) {
      for (Cluster.Node node : clients.cluster().nodes()) {
        node.depot()
            .ifPresent(
                depot -> crew.start("the audit at " + node.name(), () -> audit(node, depot)));
      }
      crew.join();
    }
  }

  /** One new subscriber at each tally node. */
  void subscribeAnew(String program, long through) throws InterruptedException {
    List<Follower> followers =
        clients.cluster().tallies().stream()
            .map(
                node ->
                    new Follower(
                        program,
                        "last at " + node.name(),
                        clients.cluster(),
                        List.of(node),
                        logbook,
                        _ -> {},
                        0))
            .toList();
    try {
      // The checker tells of one that fell short.
      var _ =
          Crew.await(
              clients.patience().call(),
              () -> followers.stream().allMatch(follower -> follower.through() >= through));
    } finally {
      followers.forEach(Follower::close);
    }
  }

  /** Every seal that was ever heard of, at every tally node. */
  void readSeals(List<String> programs, SealReader reader, Path record)
      throws IOException, InterruptedException, SQLException {
    logbook.flush();
    try (var dossier = new Dossier(record)) {
      dossier.load(List.of("answer"));
      for (String program : programs) {
        read(
            reader,
            dossier
                .rows(
                    "SELECT DISTINCT seal FROM answer WHERE seal IS NOT NULL AND program = "
                        + Dossier.quoted(program))
                .stream()
                .map(row -> new SealReader.Seal(program, row.getFirst()))
                .toList());
      }
    }
  }

  private void read(SealReader reader, List<SealReader.Seal> seals) throws InterruptedException {
    try (var crew = new Crew(logbook)) {
      for (Cluster.Node node : clients.cluster().tallies()) {
        IntStream.range(0, READERS_AT_A_NODE)
            .forEach(
                first ->
                    crew.start(
                        "reading seals at " + node.name(),
                        () -> {
                          for (int i = first; i < seals.size(); i += READERS_AT_A_NODE) {
                            reader.read(seals.get(i), node, clients.patience());
                          }
                        }));
      }
      crew.join();
    }
  }

  private void audit(Cluster.Node node, String depot) throws IOException, InterruptedException {
    for (String stream : Fact.STREAMS) {
      clients
          .depotAt(List.of(node))
          .audit(
              stream,
              row ->
                  logbook.audited(
                      node.name(), stream, row.valueStream().map(JsonNode::asString).toList()));
    }
    logbook.auditEnded(node.name(), depot);
  }
}
