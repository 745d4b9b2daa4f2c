package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** State of many pages, which is grown, swept, collected and saved while the engine goes on. */
class LargeStateTest {
  private static final int PARCELS = 200_000;
  private static final long DAY = 1_000_000;
  private static final String MISSING =
      """
      .decl missing(parcel: symbol, at: time)
      .output missing
      missing(p, t) :- scan(p, _, t), !{ scan(p, _, u), t < u, u <= t + 1000000 }.
      """;

  @Test
  void itLiesInPagesAndGivesThemBack() {
    var pages = new FilePages();
    var rig = new Rig(MISSING, pages);
    scanAll(rig, PARCELS, 0);
    scanAll(rig, PARCELS / 2, PARCELS);
    rig.scan("stays", "d0", 9 * DAY);
    long full = pages.bytes();
    assertThat(full).isGreaterThan(40L * PARCELS);
    assertThat(rig.engine.unpagedBytes()).isLessThan(full / 5);

    rig.close(2 * DAY);
    rig.finish(8_000);
    var expected = new HashSet<List<Object>>();
    for (long i = 0; i < PARCELS; i++) {
      expected.add(List.of(id(i), i < PARCELS / 2 ? PARCELS + i : i));
    }
    assertThat(rig.sent).hasSize(PARCELS);
    assertThat(expected.equals(new HashSet<>(rig.answers()))).isTrue();
    assertThat(rig.sent)
        .allMatch(
            tuple ->
                tuple.need().parts().getFirst().through()
                    == (long) Values.decode(tuple.values()).getLast() + DAY);
    assertThat(pages.bytes()).isLessThan(full * 3 / 4);
  }

  @Test
  void aSaveInSlicesIsOfTheMomentThatItBegan() throws IOException {
    var rig = new Rig(MISSING, new FilePages());
    scanAll(rig, 20_000, 0);
    Engine.Saving saving = rig.engine.beginSave();
    var saved = new ByteArrayOutputStream();
    assertThat(saving.write(saved, 100)).isFalse();
    scanAll(rig, 20_000, 20_000);
    scanAll(rig, 20_000, 40_000);
    while (!saving.write(saved, 100)) {}

    rig.restore(saved.toByteArray());
    rig.close(2 * DAY);
    rig.finish(8_000);
    assertThat(rig.answers())
        .hasSize(20_000)
        .allMatch(row -> row.getFirst().equals(id((long) row.getLast())));
  }

  @Test
  void aCountIsSavedAsItWasWhenTheSaveBegan() throws IOException {
    var rig =
        new Rig(
            """
            .decl busy(parcel: symbol)
            .output busy
            busy(p) :- scan(p, _, _), count : { scan(p, _, _) } >= 3.
            """);
    rig.scan("p", "d0", 1);
    rig.finish(100);
    Engine.Saving saving = rig.engine.beginSave();
    rig.scan("p", "d0", 2);
    rig.finish(100);
    var saved = new ByteArrayOutputStream();
    while (!saving.write(saved, 1)) {}

    rig.restore(saved.toByteArray());
    rig.scan("p", "d0", 2);
    rig.finish(100);
    assertThat(rig.answers()).isEmpty();
    rig.scan("p", "d0", 3);
    rig.finish(100);
    assertThat(rig.answers()).containsExactly(List.of("p"));
  }

  @Test
  void aSaveThatIsAbandonedLetsGoOfItsRows() {
    var rig = new Rig(MISSING);
    scanAll(rig, 100, 0);
    Engine.Saving saving = rig.engine.beginSave();
    rig.close(2 * DAY);
    rig.finish(8_000);
    long kept = rig.engine.stateBytes();
    saving.abandon();
    assertThat(rig.engine.stateBytes()).isLessThan(kept - 100 * 24);
    rig.engine.beginSave().abandon();
  }

  /** An alert moves its symbol from a candidate, marked late, to a table that is marked early. */
  @Test
  void aSymbolThatMovesDuringACollectionIsNotForgotten() {
    var rig =
        new Rig(
            MISSING
                + """
                .decl late(parcel: symbol, at: time)
                .output late
                late(p, t) :- missing(p, t), !{ scan(p, _, u), t < u, u <= t + 1050000 }.
                .decl later(parcel: symbol, at: time)
                .output later
                later(p, t) :- late(p, t), scan("end", _, _).
                """);
    int parcels = 150_000;
    for (int i = 0; i < parcels; i++) {
      rig.scan(id(i), "d0", i * 20L);
      if (i % 500 == 0) {
        rig.close(i * 20L);
        rig.finish(8_000);
      }
    }
    rig.scan("end", "d0", 9 * DAY);
    rig.close(8 * DAY);
    rig.finish(8_000);
    assertThat(rig.answers())
        .hasSize(3 * parcels)
        .allMatch(row -> row.getFirst().equals(id((long) row.getLast() / 20)));
  }

  private static void scanAll(Rig rig, int parcels, long from) {
    for (int i = 0; i < parcels; i++) {
      rig.scan(id(i), "d" + i % 2, from + i);
      if (i % 1000 == 999 || i == parcels - 1) {
        rig.close(from + i);
        rig.finish(8_000);
      }
    }
  }

  private static String id(long parcel) {
    return parcel + (parcel % 2 == 0 ? "-is-a-parcel" : " is a parcel");
  }
}
