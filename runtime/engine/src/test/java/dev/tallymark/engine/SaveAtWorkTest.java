package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The engine of a shard is saved with the work that it has left. */
class SaveAtWorkTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();

  /** A close decides every last scan, and only then are those joined and sent. */
  private static final String LAST_SCANS =
      """
      .decl last(parcel: symbol, at: time)
      last(p, t) :- scan(p, _, t), !{ scan(p, _, u), t < u, u <= t + 10 }.
      .decl o(parcel: symbol, at: time) .output o
      o(p, u) :- last(p, t), last(p, u), t <= u, u <= t + 5.
      """;

  private static final Cut CLOSE = Cut.level(new Roster(List.of("d0")), 1, 1_000_000);

  private final Plan plan =
      Compiler.compile(SCHEMA, new Source("program", LAST_SCANS), new Layout.Fleet(1))
          .orElseThrow();
  private final Engine.Setup setup = new Engine.Setup(SCHEMA, plan.stages().get(1), Map.of(), 0);
  private final Set<List<Object>> answers = new HashSet<>();
  private final Engine.Sink sink = (_, tuple) -> answers.add(Values.decode(tuple.values()));

  /** The newest is the first. */
  private final List<byte[]> layers = new ArrayList<>();

  private Engine engine = Engines.create(setup, sink);

  @Test
  void aCloseEndsThoughTheEngineIsRestoredAllTheTime() throws IOException {
    scan(6_000);
    int restarts = 0;
    for (boolean isDone = false; !isDone; restarts++) {
      engine.advance(CLOSE);
      isDone = engine.run(20_000);
      restore(save());
    }
    assertThat(restarts).isGreaterThan(3);
    assertThat(answers).isEqualTo(lastScans(6_000));
  }

  @Test
  void aRowThatIsHalfJoinedIsFinishedFirst() throws IOException {
    scan(20);
    for (int fuel = 1; engine.finished().isEmpty(); fuel++) {
      engine.advance(CLOSE);
      for (int runs = 0; runs < fuel; runs++) {
        var _ = engine.run(1);
      }
      restore(save());
    }
    finish();
    assertThat(answers).isEqualTo(lastScans(20));
  }

  @Test
  void anEngineThatHasNotRunKeepsItsQueue() throws IOException {
    scan(10);
    restore(save());
    finish();
    assertThat(answers).isEqualTo(lastScans(10));
  }

  @Test
  void aLongQueueLiesInPages() {
    scan(200_000);
    assertThat(engine.unpagedBytes()).isLessThan(engine.queuedBytes() / 5);
    finish();
    assertThat(answers).isEqualTo(lastScans(200_000));
    assertThat(engine.queuedBytes()).isZero();
  }

  @Test
  void andIsSavedThoughItIsWorkedThroughMeanwhile() throws IOException {
    var _ = engine.run(1_000);
    scan(100_000);
    Engine.Saving saving = engine.beginLayer(false);
    finish();
    var saved = new ByteArrayOutputStream();
    while (!saving.write(saved, 100)) {}
    answers.clear();
    restore(saved.toByteArray());
    finish();
    assertThat(answers).isEqualTo(lastScans(100_000));
  }

  /** A block lies whole on the heap when it is written, and again when it is read. */
  @Test
  void postponedTuplesAreSavedInOrdinaryBlocks() throws IOException {
    var _ = engine.run(1_000);
    engine.postponeAfter(-1);
    scan(100_000);
    byte[] saved = save();
    for (var blocks = ByteBuffer.wrap(saved).position(Integer.BYTES); blocks.hasRemaining(); ) {
      int length = (int) (blocks.getLong() >>> Integer.SIZE);
      assertThat(length).isLessThan(1 << 18);
      blocks.position(blocks.position() + length);
    }
    restore(saved);
    finish();
    assertThat(answers).isEqualTo(lastScans(100_000));
  }

  /** Each parcel is scanned twice, through the depot's stage. */
  private void scan(int parcels) {
    var first = new Engine.Setup(SCHEMA, plan.stages().getFirst(), Map.of(), 0);
    Engine depot =
        Engines.create(
            first,
            (send, tuple) -> engine.receive(first.stage().sends().get(send).relation(), tuple));
    for (long i = 0; i < parcels; i++) {
      depot.fact(0, Values.encode(List.of("P" + i, "d0", i)));
      depot.fact(0, Values.encode(List.of("P" + i, "d0", i + 1)));
    }
    while (!depot.run(100_000)) {}
  }

  private static Set<List<Object>> lastScans(int parcels) {
    return LongStream.range(0, parcels)
        .mapToObj(i -> List.<Object>of("P" + i, i + 1))
        .collect(Collectors.toSet());
  }

  private void finish() {
    engine.advance(CLOSE);
    while (!engine.run(100_000)) {}
  }

  private byte[] save() throws IOException {
    Engine.Saving saving = engine.beginLayer(!layers.isEmpty());
    while (saving.awaitsRow()) {
      var _ = engine.run(1);
    }
    var layer = new ByteArrayOutputStream();
    assertThat(saving.write(layer, Integer.MAX_VALUE)).isTrue();
    layers.subList(0, layers.size() - saving.olderLayers()).clear();
    layers.addFirst(layer.toByteArray());
    var all = new ByteArrayOutputStream();
    layers.forEach(all::writeBytes);
    return all.toByteArray();
  }

  private void restore(byte[] saved) throws IOException {
    engine = Engines.restore(setup, sink, new ByteArrayInputStream(saved));
  }
}
