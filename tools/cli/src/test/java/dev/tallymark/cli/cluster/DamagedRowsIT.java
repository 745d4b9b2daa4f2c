package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of both twins are harmed while their processes have them mapped. */
class DamagedRowsIT {
  private static final String SILENT =
      """
      .decl silent(parcel: symbol)
      .output silent
      silent(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.""";

  @TempDir Path temp;

  @Test
  void bothFindItByThemselvesAndDeriveTheirRowsAgain() throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 2, "--clock", "manual")) {
      Node overwritten = cluster.node("t0");
      Node cut = cluster.node("t1");
      List<Long> pids = List.of(overwritten.pid(), cut.pid());
      cut.call("PUT", "/v1/programs/silent", SILENT).is(201);
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scan("lost", "d000", 1)).is(200);
      cluster.closeAll(1);
      Shell.eventually(
          "both to save", () -> !rowsOf(overwritten).isEmpty() && !rowsOf(cut).isEmpty());

      Path first = rowsOf(overwritten).getFirst();
      Path second = rowsOf(cut).getFirst();
      Files.write(first, new byte[(int) Files.size(first)], StandardOpenOption.WRITE);
      Files.write(second, new byte[0]);
      Shell.eventually(
          "both to drop the files", () -> !Files.exists(first) && !Files.exists(second));

      cluster.closeAll(7_200_000);
      for (Node twin : List.of(overwritten, cut)) {
        twin.awaitServing();
        try (Subscriber silent = twin.subscribe("silent")) {
          assertThat(silent.through(7_200_000).column("parcel")).containsExactly("lost");
        }
      }
      assertThat(List.of(overwritten.pid(), cut.pid())).isEqualTo(pids);
    }
  }

  private static List<Path> rowsOf(Node node) throws IOException {
    try (Stream<Path> files = Files.list(node.data().resolve("store"))) {
      return files.filter(file -> file.toString().endsWith(".rows")).toList();
    }
  }
}
