package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A save writes what is new, on top of the earlier ones. */
class LayeredSaveTest {
  private static final String MISSING =
      """
      .decl missing(parcel: symbol, at: time)
      .output missing
      missing(p, t) :- scan(p, _, t), !{ scan(p, _, u), t < u, u <= t + 100000 }.
      """;
  private static final String BUSY =
      """
      .decl busy(parcel: symbol)
      .output busy
      busy(p) :- scan(p, _, _), count : { scan(p, _, _) } >= 4.
      """;

  /** The oldest is the first. */
  private final List<byte[]> layers = new ArrayList<>();

  @Test
  void anEngineGoesOnFromItsLayersAsIfItHadNeverStopped() throws IOException {
    var random = new SplittableRandom(1);
    var steady = new Rig(MISSING + BUSY);
    var restarted = new Rig(MISSING + BUSY);
    int mostLayers = 0;
    for (long at = 1; at <= 200_000; at++) {
      int number = random.nextInt(80_000);
      String parcel = "parcel no. " + number + "!".repeat(number % 100 == 0 ? 300 : 1);
      steady.scan(parcel, "d0", at);
      restarted.scan(parcel, "d0", at);
      if (at % 4_000 == 0) {
        close(steady, at);
        close(restarted, at);
        save(restarted);
        mostLayers = Math.max(mostLayers, layers.size());
        if (random.nextInt(5) == 0) {
          restore(restarted);
        }
      }
    }
    close(steady, 400_000);
    close(restarted, 400_000);
    assertThat(mostLayers).isBetween(3, 8);
    assertThat(new HashSet<>(restarted.answers()).equals(new HashSet<>(steady.answers()))).isTrue();
  }

  @Test
  void aSmallChangeIsASmallLayerAlsoAfterARestart() throws IOException {
    Rig rig = withSavedScans(50_000);
    restore(rig);
    rig.scan("one more", "d0", 50_001);
    close(rig, 50_001);
    save(rig);
    assertThat(layers).hasSize(2);
    assertThat(layers.getLast().length).isLessThan(layers.getFirst().length / 1_000);
  }

  @Test
  void forgottenRowsLeaveTheLayers() throws IOException {
    Rig rig = withSavedScans(50_000);
    int full = layers.getFirst().length;
    close(rig, 130_000);
    save(rig);
    assertThat(layers.stream().mapToInt(layer -> layer.length).sum()).isLessThan(full / 2);
  }

  private Rig withSavedScans(int scans) throws IOException {
    var rig = new Rig(MISSING);
    for (int at = 1; at <= scans; at++) {
      rig.scan("p" + at, "d0", at);
    }
    close(rig, scans);
    save(rig);
    return rig;
  }

  private static void close(Rig rig, long through) {
    rig.close(through);
    rig.finish(8_000);
  }

  private void save(Rig rig) throws IOException {
    Engine.Saving saving = rig.engine.beginLayer(!layers.isEmpty());
    var out = new ByteArrayOutputStream();
    while (!saving.write(out, 1_000)) {}
    layers.subList(saving.olderLayers(), layers.size()).clear();
    layers.add(out.toByteArray());
  }

  private void restore(Rig rig) throws IOException {
    var all = new ByteArrayOutputStream();
    layers.reversed().forEach(all::writeBytes);
    rig.restore(all.toByteArray());
  }
}
