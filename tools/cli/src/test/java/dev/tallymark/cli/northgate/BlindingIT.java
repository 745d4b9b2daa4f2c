package dev.tallymark.cli.northgate;

import static dev.tallymark.cli.northgate.Northgate.HOUR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.bench.run.FaultProxy;
import dev.tallymark.bench.run.Workload;
import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Node;
import dev.tallymark.cli.cluster.Shell;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * No parcel number leaves its depot but those that the ledgers count. With {@code
 * -Dblinding.long=true} there are more depots, programs and faults, and a control runs too.
 */
class BlindingIT {
  // Adds the control, in which the same search found all 21,683 parcel numbers on the wire, against
  // 4,120 with blinding. It is off because it is long: 72 hours of traffic on 12 depots. Turn it on
  // after a change to blinding or disclosure. See journal/twins-have-final-answers-disclosed.md.
  private static final boolean LONG = Boolean.getBoolean("blinding.long");
  private static final int DEPOTS = LONG ? 12 : 3;
  private static final List<String> VICTIMS =
      LONG ? List.of("d000-a", "t0", "d001-b", "t1", "d002-a", "t2") : List.of("t0");
  private static final int HOURS_PER_VICTIM = LONG ? 12 : 36;
  private static final int HOURS = HOURS_PER_VICTIM * VICTIMS.size();
  private static final List<String> PROGRAMS =
      LONG
          ? Workload.NORTHGATE.stream().filter(name -> !name.equals("reached")).toList()
          : List.of("missing", "late_per_route");

  @TempDir private Path temp;

  @Test
  void aParcelNumberIsFoundOffSiteOnlyIfALedgerCountsIt() throws Exception {
    var fleet = new Northgate(temp, 8, DEPOTS, schema(" blinded"));
    JsonNode report;
    try (fleet) {
      playUnderFaults(fleet);
      dumpHeaps(fleet);
      report = residency(fleet);
    }
    var barcodes = barcodesOf(fleet);
    var disclosed = new HashSet<String>();
    disclosedByDepot(barcodes)
        .forEach(
            (depot, values) -> {
              disclosed.addAll(values);
              assertThat(report.at("/depots/" + depot + "/values").asLong())
                  .isGreaterThanOrEqualTo(values.size());
            });
    Set<String> answered =
        Barcodes.among(
            PROGRAMS.stream()
                .flatMap(name -> fleet.inbox(name).rows().stream())
                .flatMap(List::stream));
    Map<String, Set<String>> places = search(fleet, barcodes);
    System.out.printf(
        "%d parcels, %d disclosed, %d in answers; the ledgers count %d%n",
        barcodes.known().size(),
        disclosed.size(),
        answered.size(),
        report.path("depots").valueStream().mapToLong(one -> one.path("values").asLong()).sum());

    Northgate.assertSame("what was disclosed", disclosed, answered);
    assertThat(disclosed.size()).isBetween(1, barcodes.known().size() / 2);
    places.forEach(
        (place, found) ->
            assertThat(found.stream().filter(one -> !disclosed.contains(one))).as(place).isEmpty());
    assertThat(requireNonNull(places.get("t1's store")).containsAll(answered))
        .as("the search finds what is there")
        .isTrue();
    assertThat(report.at("/programs/missing/tuples").asLong()).isPositive();
    assertThat(report.at("/programs/late_per_route/values").asLong()).isZero();
    String key = Files.readString(fleet.cluster.dir().resolve("blinding.key")).strip();
    assertThat(Files.readString(fleet.cluster.dir().resolve("cluster.json"))).doesNotContain(key);
  }

  @Test
  @EnabledIfSystemProperty(named = "blinding.long", matches = "true")
  void withoutBlindingTheSameSearchFindsThemAll() throws Exception {
    var fleet = new Northgate(temp, 8, DEPOTS, schema(""));
    try (fleet) {
      playUnderFaults(fleet);
      dumpHeaps(fleet);
    }
    var barcodes = barcodesOf(fleet);

    Northgate.assertSame(
        "the tap", requireNonNull(search(fleet, barcodes).get("the tap")), barcodes.known());
  }

  @Test
  @EnabledIfSystemProperty(named = "blinding.long", matches = "true")
  void theLedgersShowWhatReachedDiscloses() throws Exception {
    try (var fleet = new Northgate(temp, 8, DEPOTS, schema(" blinded"))) {
      fleet.add("reached", Cluster.program("reached"));
      fleet.finishAndCompare(24);
      int parcels =
          Barcodes.among(fleet.inbox("reached").rows().stream().flatMap(List::stream)).size();
      long counted = residency(fleet).at("/programs/reached/values").asLong();
      System.out.printf(
          "reached names %d of %d parcels; the ledgers count %d%n",
          parcels, barcodesOf(fleet).known().size(), counted);

      assertThat(counted).isGreaterThanOrEqualTo(parcels);
    }
  }

  private Path schema(String role) throws IOException {
    String text =
        Files.readString(Cluster.SCHEMA)
            .replaceAll("((?:parcel|item|container): symbol)(?: blinded)?", "$1" + role);
    return Files.writeString(temp.resolve("schema.dl"), text);
  }

  private void playUnderFaults(Northgate fleet) throws Exception {
    fleet.clients.proxy().set(FaultProxy.storm(8).put("tap", temp.resolve("tap").toString()));
    for (String name : PROGRAMS) {
      fleet.add(name, Cluster.program(name));
    }
    int hour = 0;
    for (String name : VICTIMS) {
      Node victim = fleet.cluster.node(name);
      fleet.play(hour, hour + HOURS_PER_VICTIM * 3 / 4, HOURS_PER_VICTIM * 3 / 4);
      hour += HOURS_PER_VICTIM;
      fleet.player.play(hour * HOUR);
      victim.kill();
      victim.start();
      victim.awaitServing();
    }
    fleet.finishAndCompare(HOURS);
  }

  /** With the objects that are garbage too. */
  private void dumpHeaps(Northgate fleet) throws Exception {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    for (Node node : tallies(fleet).limit(LONG ? Long.MAX_VALUE : 1).toList()) {
      Path dump = Files.createDirectories(temp.resolve("heaps")).resolve(node.name());
      Shell.succeed(Shell.run(jcmd, node.pid(), "GC.heap_dump", "-all", dump));
      assertThat(dump).isNotEmptyFile();
    }
  }

  private static JsonNode residency(Northgate fleet) throws Exception {
    Shell.Outcome outcome = Shell.tallymark("residency", "--json", "-c", fleet.cluster.dir());
    Shell.succeed(outcome);
    return Json.MAPPER.readTree(outcome.output().substring(outcome.output().indexOf("{\n")));
  }

  private Map<String, Set<String>> disclosedByDepot(Barcodes barcodes) throws IOException {
    var disclosed = new TreeMap<String, Set<String>>();
    try (Stream<String> lines = Files.lines(temp.resolve("tap"))) {
      lines
          .filter(line -> line.startsWith("d") && line.split(" ", 5)[3].equals("DISCLOSURE"))
          .forEach(
              line ->
                  disclosed
                      .computeIfAbsent(line.substring(0, line.indexOf('-')), _ -> new HashSet<>())
                      .addAll(barcodes.in(line.getBytes(UTF_8))));
    }
    return disclosed;
  }

  private Map<String, Set<String>> search(Northgate fleet, Barcodes barcodes) throws Exception {
    var found = new LinkedHashMap<String, Set<String>>();
    found.put("the tap", barcodes.inFiles(temp.resolve("tap")));
    found.put("the logs", barcodes.inFiles(fleet.cluster.dir().resolve("logs")));
    found.put("the heaps", barcodes.inFiles(temp.resolve("heaps")));
    for (Node node : tallies(fleet).toList()) {
      found.put(node.name() + "'s files", barcodes.inFiles(node.data()));
      found.put(node.name() + "'s store", barcodes.inStore(node.data()));
    }
    found.forEach(
        (place, some) ->
            System.out.printf("%s: %d of %d%n", place, some.size(), barcodes.known().size()));
    return found;
  }

  private static Barcodes barcodesOf(Northgate fleet) {
    return new Barcodes(
        Barcodes.among(fleet.oneMachine.facts().stream().flatMap(fact -> fact.values().stream())));
  }

  private static Stream<Node> tallies(Northgate fleet) {
    return fleet.cluster.nodes().stream().filter(node -> !node.entry().has("depot"));
  }
}
