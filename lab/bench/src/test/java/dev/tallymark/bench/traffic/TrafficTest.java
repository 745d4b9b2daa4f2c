package dev.tallymark.bench.traffic;

import static dev.tallymark.bench.traffic.Journey.DAY;
import static dev.tallymark.bench.traffic.Journey.HOUR;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
  private static List<Upload> uploads(Profile profile, long duration) {
    var uploads = new ArrayList<Upload>();
    new Traffic(profile).until(profile.start() + duration, uploads::add);
    return uploads;
  }

  private static List<Fact> facts(Profile profile, long duration) {
    return uploads(profile, duration).stream().flatMap(u -> u.facts().stream()).toList();
  }

  @Test
  void aSeedReplaysAndAnotherGivesNewData() {
    List<Fact> facts = facts(Profile.of(1, 12, 2_000), DAY);
    assertThat(facts(Profile.of(1, 12, 2_000), DAY)).isEqualTo(facts);
    assertThat(Collections.disjoint(facts(Profile.of(2, 12, 2_000), DAY), Set.copyOf(facts)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 12, 1_200})
  void onlyLateUploadsMissTheirClose(int depots) {
    var profile = Profile.of(3, depots, 3_000).startingAt(1_800_000_000_000L).withLateShare(0.02);
    List<Upload> uploads = uploads(profile, 2 * DAY);
    assertThat(uploads).isSortedAccordingTo(Comparator.comparingLong(Upload::time));
    assertThat(uploads).anyMatch(Upload::late);
    var seen = new HashSet<Fact>();
    for (Upload upload : uploads) {
      assertThat(upload.facts())
          .allMatch(seen::add)
          .allMatch(f -> f.depot().equals(upload.depot()))
          .allMatch(f -> profile.start() <= f.at() && f.at() <= upload.time())
          .allMatch(f -> upload.late() == (f.at() <= profile.closableAt(upload.time())));
    }
  }

  @Test
  void theRateAndTheHubsShareAreAsAsked() {
    var profile = Profile.of(4, 100, 30_000);
    List<Fact> facts = facts(profile, DAY);
    var byDepot = facts.stream().collect(groupingBy(Fact::depot, counting()));
    assertThat(facts.size() / 24.0).isBetween(27_000.0, 33_000.0);
    assertThat(byDepot.getOrDefault("d000", 0L) / (double) facts.size()).isBetween(0.08, 0.12);
    assertThat(new Traffic(profile).geography().idleDepots())
        .hasSize(5)
        .noneMatch(byDepot::containsKey);

    var byHour = facts.stream().collect(groupingBy(f -> f.at() / HOUR, counting()));
    assertThat(byHour.get(23L)).isGreaterThan(byHour.getOrDefault(17L, 0L) * 3 / 2);
  }

  @Test
  void flatTrafficIsAtItsRateFromTheFirstSecond() {
    var profile = Profile.of(5, 600, 40_000_000).flat().withDisorder(1_000);
    assertThat(facts(profile, 20_000).size() / 20.0).isBetween(9_500.0, 12_500.0);
  }

  @Test
  void mostJourneysLastDaysAndEndInDelivery() {
    var pickedUp = new HashMap<String, Long>();
    var delivered = new HashMap<String, Long>();
    for (Fact fact : facts(Profile.of(6, 12, 1_000), 10 * DAY)) {
      if (fact instanceof Fact.Scan scan) {
        assertThat(scan.signer()).startsWith(Fact.SIGNER_PREFIX);
        if (scan.status().equals("pickup") && scan.at() < 2 * DAY) {
          pickedUp.put(scan.parcel(), scan.at());
        } else if (scan.status().equals("delivered") && pickedUp.containsKey(scan.parcel())) {
          delivered.put(scan.parcel(), scan.at() - pickedUp.getOrDefault(scan.parcel(), 0L));
        }
      }
    }
    assertThat(delivered.size() / (double) pickedUp.size()).isBetween(0.95, 0.999);
    assertThat(Collections.max(delivered.values())).isBetween(2 * DAY, Journey.LONGEST);
  }

  @Test
  void writesFilesAndUploadBodies(@TempDir Path directory) throws IOException {
    TrafficFiles.write(directory, Profile.of(7, 12, 2_000), 1_000);
    assertThat(Files.readAllLines(directory.resolve("region.facts"))).hasSize(12);
    assertThat(Files.readAllLines(directory.resolve("scan.facts")))
        .hasSizeBetween(1_000, 1_100)
        .allMatch(line -> line.split("\t", -1).length == 7);

    var json = new StringBuilder();
    new Fact.Customs("P", "d001", 5, "hold").appendJson(json);
    assertThat(json.toString())
        .isEqualTo("{\"parcel\":\"P\",\"depot\":\"d001\",\"at\":5,\"action\":\"hold\"}\n");
  }
}
