package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.MemoryFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A join of two streams that starts at 1,000, while both are being backfilled. */
class HistorySkipTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream sent(parcel: symbol, depot: symbol owner, at: time clock)
                  .stream seen(parcel: symbol, depot: symbol owner, at: time clock)"""))
          .orElseThrow();

  private static final String JOIN =
      """
      .decl out(p: symbol, t: time)
      .output out
      out(p, u) :- sent{parcel: p, at: t}, seen{parcel: p, at: u}, t < u, u < t + 5000.""";

  private static final ArrangementLimits LIMITS = new ArrangementLimits(6, 20, 8, 8, 16, 8, 64);

  private final Map<String, Arrangement> byStream = new TreeMap<>();
  private final List<Object> answers = new ArrayList<>();
  private final Engine.Sink sink =
      (_, tuple) -> answers.add(Values.decode(tuple.values()).getFirst());
  private ArrangedEngine engine = startEngine(JOIN);

  @Test
  void anEarlyRowLeavesTheHistorySkippedAndStillMeetsItsOldPartner() {
    append("seen", "early", 2_000);
    appendOldPair("old");
    append("sent", "early", 10);

    assertThat(answers).containsExactly("early");
  }

  @Test
  void pairsThatAreNoAnswersAreSkippedOnlyIfTheRuleWantsNoOldOnes() {
    engine =
        startEngine(
            """
            .decl out(p: symbol, t: time)
            .output out
            out(p, u) :- sent{parcel: p, at: t}, seen{parcel: p, at: u}, u >= 1000, t < u, u < t + 5000,
                         !{ seen{parcel: p, at: v}, u < v, v < u + 9 }.""");
    append("sent", "old", 10);
    append("seen", "old", 1_000);
    engine.advance(cut(2_000, 2_000));
    drain();

    assertThat(answers).containsExactly("old");
  }

  @Test
  void withTooManyNewKeysAnOldRowIsStillSifted() {
    IntStream.range(0, 1_000).forEach(i -> append("seen", "other" + i, 2_000));
    appendOldPair("old");
    answers.clear();
    append("seen", "overtaken", 2_000);
    append("sent", "overtaken", 10);

    assertThat(answers).containsExactly("overtaken");
  }

  @Test
  void historyStaysSkippedWhileSomeDepotsAreLiveAlready() {
    for (int i = 0; i < 400; i++) {
      append("seen", "live" + i, 2_000);
      IntStream.range(0, 9).forEach(_ -> appendOldPair("old"));
      append("sent", "live" + i / 2, 10 + i);
    }

    assertThat(Set.copyOf(answers)).hasSize(200).doesNotContain("old");
  }

  @Test
  void anOldRowMeetsTheLastOfManyNewOnes() {
    IntStream.range(0, 400).forEach(i -> append("seen", "live" + i, 2_000));
    append("sent", "live399", 10);

    assertThat(answers).containsExactly("live399");
  }

  @Test
  void aNewRowFindsAnOldPartnerThatCameAfterItAndWasSkipped() {
    engine = startEngine(JOIN.replace("sent{", "seen{"));
    rowsOf("seen").append(Values.encode(List.of("early", 2_000L)));
    append("seen", "early", 10);

    assertThat(answers).containsExactly("early");
  }

  @Test
  void aRestoredEngineGoesOnSkipping() throws IOException {
    engine.advance(cut(5, 5));
    drain();
    engine = engine.copy(sink);
    appendOldPair("old");

    assertThat(answers).isEmpty();
  }

  @Test
  void aRestoredEngineSkipsNothingIfANewRowIsSettled() throws IOException {

    append("seen", "settled", 2_000);
    engine.advance(cut(5, 2_000));
    drain();
    rowsOf("sent").append(Values.encode(List.of("settled", 10L)));

    engine = engine.copy(sink);
    drain();

    assertThat(answers).containsExactly("settled");
  }

  private static Cut cut(long sent, long seen) {
    int first = SCHEMA.streamNumber("sent");
    return new Cut(
        new Roster(List.of("d000")),
        SCHEMA.streams().size(),
        seen,
        (stream, _) -> stream == first ? sent : seen);
  }

  private void appendOldPair(String parcel) {
    append("sent", parcel, 10);
    append("seen", parcel, 20);
  }

  private void append(String stream, String parcel, long clock) {
    rowsOf(stream).append(Values.encode(List.of(parcel, clock)));
    drain();
  }

  private Arrangement rowsOf(String stream) {
    return requireNonNull(byStream.get(stream));
  }

  private void drain() {
    while (!engine.run(1_000)) {}
  }

  private ArrangedEngine startEngine(String program) {
    Stage stage =
        Compiler.compile(SCHEMA, new Source("p", program), new Layout.Fleet(1))
            .orElseThrow()
            .stages()
            .get(1);
    List<ArrangedRead> reads = ArrangedReads.of(SCHEMA, stage);
    var context = new ArrangementContext(new MemoryFiles(), 1, LIMITS);

    for (ArrangedRead read : reads) {
      var rows = new Arrangement(SCHEMA, read.spec(), context);

      byStream.put(streamOf(read), rows);
    }
    var setup = new Engine.Setup(SCHEMA, stage, Map.of(), Time.NEVER);
    var wiring =
        new ArrangedEngine.Wiring(setup, reads, read -> rowsOf(streamOf(read))).startingAt(1_000);
    return new ArrangedEngine(
        wiring, Engines.create(wiring.setup(), sink), new RowBatch(LIMITS), () -> 0, _ -> {});
  }

  private static String streamOf(ArrangedRead read) {
    return SCHEMA.streams().get(read.spec().stream()).name();
  }
}
