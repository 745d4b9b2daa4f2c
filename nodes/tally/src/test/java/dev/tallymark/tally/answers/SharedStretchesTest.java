package dev.tallymark.tally.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Need;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Subscribers share the work on an answer, and none can tell. */
class SharedStretchesTest {
  private static final int POLL = Tally.Subscription.EVENTS_A_POLL;

  private final World world = new World(1);
  private final Planned planned = IndexSearchTest.plan(world);
  private final AnswerLog log = open("t");
  private long time;

  @Test
  void readersWhoBeganApartFallIntoStepAndAreGivenTheSameObjects() {
    Subscriber early = subscriber(log);
    Subscriber late = subscriber(log);
    add(10, List.of(log));
    assertThat(early.poll(POLL)).hasSize(10);
    var _ = early.takeShared();
    add(3 * POLL, List.of(log));
    assertThat(late.poll(7)).hasSize(7);

    assertThat(early.poll(POLL)).hasSize(POLL - 10);
    assertThat(late.poll(POLL)).hasSize(POLL - 7);
    assertThat(early.poll(POLL)).hasSize(POLL).isEqualTo(late.poll(POLL));
    assertThat(early.takeShared().orElseThrow()).isSameAs(late.takeShared().orElseThrow());
  }

  /** Each has a log of its own too, with the same name, in which it shares with nobody. */
  @Test
  void eachGetsTheCursorsThatItWouldAlone() {
    var random = new SplittableRandom(1);
    List<AnswerLog> own = Stream.of("a", "b", "c").map(this::open).toList();
    List<AnswerLog> all = Stream.concat(Stream.of(log), own.stream()).toList();
    List<Subscriber> alone = own.stream().map(SharedStretchesTest::subscriber).toList();
    List<Subscriber> together = own.stream().map(_ -> subscriber(log)).toList();
    for (int step = 0; step < 300; step++) {
      add(random.nextInt(random.nextBoolean() ? 5 : 400), all);
      long through = time - random.nextInt(20);
      if (random.nextInt(3) == 0) {
        all.forEach(one -> one.progressed(through));
      }
      for (int i = 0; i < alone.size(); i++) {
        if (random.nextInt(4) > 0) {
          assertThat(drain(together.get(i))).isEqualTo(drain(alone.get(i)));
        }
      }
    }
  }

  private static List<String> drain(Subscriber reader) {
    var events = new ArrayList<String>();
    do {
      for (Tally.Event event : reader.poll(POLL)) {
        events.add(
            event instanceof Tally.Answer answer
                ? Values.decode(answer.values()) + answer.cursor()
                : event.toString());
      }
    } while (reader.unread() > 0);
    return events;
  }

  private void add(int count, List<AnswerLog> logs) {
    for (int i = 0; i < count; i++) {
      var tuple = new Tuple(Values.encode(List.of("P", ++time)), time, Need.NOTHING);
      logs.forEach(one -> one.add(new AnswerLog.Entry(0, tuple, 1, false)));
    }
  }

  private AnswerLog open(String node) {
    var writer = new AnswerWriter(world.start(node, host -> host).node(), OptionalLong::empty);
    return new AnswerLog(writer, planned.id(), () -> planned, 1);
  }

  private static Subscriber subscriber(AnswerLog log) {
    return new Subscriber(1, log, Optional.empty(), () -> {});
  }
}
