package dev.tallymark.tally.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Host;
import dev.tallymark.seal.Need;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CoveredAnswersTest {
  /** More than {@link Recent} remembers of such long rows. */
  private static final int ANSWERS = 20_000;

  private static final String PADDING = "x".repeat(1_000);
  private static final Relation RELATION =
      Language.schema(
              new Source("schema", ".stream s(p: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow()
          .streams()
          .getFirst();

  private final Machine<Host> machine = new World(1).start("t", made -> made);
  private final Host host = machine.node();
  private Tail tail = start();

  @Test
  void anAnswerThatNoProgressCoversIsNeverLostToAFilter() {
    assertThat(countNew(0)).isEqualTo(ANSWERS);
  }

  @Test
  void everyAnswerThatTheLogLacksIsNoticedAmongRepeats() {
    var _ = countNew(0);

    assertThat(countNew(0)).isZero();
    assertThat(countNew(ANSWERS)).isEqualTo(ANSWERS);
  }

  @Test
  void soItIsAfterARestart() {
    var _ = countNew(0);
    tail.write();
    tail = start();

    assertThat(countNew(0)).isZero();
    assertThat(countNew(ANSWERS)).isEqualTo(ANSWERS);
  }

  @Test
  void andAmongCopiesThatAreNotIndexedYet() {
    List<AnswerLog.Entry> copies =
        LongStream.range(0, 5_000).mapToObj(i -> dated(i, i / 3).placed(i, i + 1)).toList();
    tail.adopt(copies, copy -> Sightings.dateOf(RELATION, copy.tuple().values()), _ -> 1);
    tail = start();

    assertThat(tail.offer(dated(5_000, 2_000), RELATION, 1)).isTrue();
    assertThat(tail.copies().newest().orElseThrow().to())
        .as("a later row needs no index")
        .isEqualTo(5_000);
    for (AnswerLog.Entry copy : copies.reversed()) {
      assertThat(tail.offer(copy, RELATION, 1)).isFalse();
      tail = copy.position() % 1_000 == 0 ? start() : tail;
    }
    assertThat(tail.copies().newest()).isEmpty();
    assertThat(tail.offer(dated(5_001, 7), RELATION, 1)).isTrue();
  }

  /** The twin has one shard of four, and derives each hundred answers in another order. */
  @Test
  void theRepeatsOfATwinThatLagsTakeFewReads() {
    int answers = 40_000;
    LongStream.range(0, answers).forEach(i -> tail.offer(dated(i, i), RELATION, 1));
    tail.write();
    tail = start();
    long before = machine.disk().reads();

    for (long i = 0; i < answers; i += 4) {
      long number = i / 100 * 100 + 99 - i % 100;
      assertThat(tail.offer(dated(number, number), RELATION, 1)).isFalse();
    }
    assertThat(machine.disk().reads() - before).isLessThan(answers / 4 / 8);
    assertThat(tail.offer(dated(answers, answers - 1), RELATION, 1)).isTrue();
  }

  private static AnswerLog.Entry dated(long number, long at) {
    byte[] row = Values.encode(List.of("p" + number, "d", at));
    return new AnswerLog.Entry(0, new Tuple(row, 1, Need.NOTHING), 1, false);
  }

  private Tail start() {
    return new Tail(
        new AnswerWriter(host, OptionalLong::empty), kind -> AnswerLog.prefix().octet(kind), 1);
  }

  private long countNew(long first) {
    return LongStream.range(first, first + ANSWERS).filter(number -> offer(number)).count();
  }

  private boolean offer(long number) {
    byte[] row = Values.encode(List.of(number + PADDING, "d", 1L));
    return tail.offer(
        new AnswerLog.Entry(0, new Tuple(row, 1, Need.NOTHING), 1, false), RELATION, 1);
  }
}
