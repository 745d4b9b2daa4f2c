package dev.tallymark.flink.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class TrailProperties {
  private record Scan(long at, int depot) {}

  private static final long STEP = Trail.DAY / 4;

  /** Scans come in any order, and the watermark is always as high as it may be. */
  @Property(seed = "1")
  void raisesEachAlertOfTheDefinitionOnce(
      @ForAll @Size(max = 8) List<@IntRange(max = 59) Integer> codes) {
    List<Scan> scans = codes.stream().map(code -> new Scan(code / 3 * STEP, code % 3 - 1)).toList();
    var raised = new ArrayList<Scan>();
    long[] trail = Trail.empty();
    for (int i = 0; i <= scans.size(); i++) {
      long watermark = scans.stream().skip(i).mapToLong(Scan::at).min().orElse(Trail.NEVER) - 1;
      while (Trail.due(trail) <= watermark) {
        trail =
            Trail.settle(trail, Trail.due(trail), (depot, at) -> raised.add(new Scan(at, depot)));
      }
      if (i < scans.size()) {
        trail = Trail.add(trail, scans.get(i).at, scans.get(i).depot, watermark);
      }
    }
    assertThat(raised)
        .containsExactlyInAnyOrderElementsOf(
            scans.stream()
                .filter(scan -> scan.depot != Trail.WITNESS)
                .filter(
                    scan ->
                        scans.stream()
                            .noneMatch(
                                other -> scan.at < other.at && other.at <= scan.at + Trail.DAY))
                .distinct()
                .toList());
    assertThat(trail).hasSameSizeAs(Trail.empty());
  }
}
