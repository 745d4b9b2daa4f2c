package dev.tallymark.tally.answers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A reader that goes by the index gets what one that reads the whole log would pick out. */
class IndexSearchTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source("schema", ".stream s(p: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private static final String PROGRAM =
      """
      .decl seen(p: symbol, at: time)
      .decl ever(p: symbol, depot: symbol)
      .output seen
      .output ever
      seen(p, t) :- s(p, _, t).
      ever(p, d) :- s(p, d, _).
      """;
  private static final List<String> OUTPUTS = List.of("seen", "ever");

  private final World world = new World(1);
  private final Machine<Host> machine = world.start("t", host -> host);
  private final Planned planned = plan(world);
  private final SplittableRandom random = new SplittableRandom(1);
  private AnswerLog log = open();
  private long time;
  private int polls;

  @Test
  void itAgreesWithTheLogThroughExpiryMendingRestartsAndUpgrades() {
    for (int step = 0; step < 400; step++) {
      addAnswers(random.nextInt(40), 30);
      switch (random.nextInt(12)) {
        case 0 -> expire(time - random.nextInt(1_500));
        case 1 -> log.addTombstones(List.of(identity(1, parcel(30), "d" + random.nextInt(50))));
        case 2 -> restart();
        case 3 -> becomeFormat5();
        case 4 -> log.progressed(time);
        default -> world.run(random.nextInt(6));
      }
      String parcel = parcel(30);
      String output = OUTPUTS.get(random.nextInt(2));
      assertThat(byPages(output, parcel, 1 + random.nextInt(20)))
          .isEqualTo(drain(subscriber(Optional.empty()), output, parcel));
    }
  }

  @Test
  void oneParcelTakesOnePollAlsoOnceAnOlderStoreIsUpgraded() {
    addAnswers(20_000, 3_000);
    List<String> expected = drain(subscriber(Optional.empty()), "seen", "P7");
    assertThat(expected).isNotEmpty();
    assertThat(pollsFor("P7", expected)).isOne();

    becomeFormat5();
    assertThat(pollsFor("P7", expected)).isGreaterThan(50);
    world.run(100);
    restart();
    var _ = pollsFor("P7", expected);
    world.run(1_000);
    assertThat(pollsFor("P7", expected)).isOne();
  }

  @Test
  void aValueWithManyRowsIsFoundInStepsAndLaterAnswersFollow() {
    addAnswers(30_000, 6);
    Subscriber reader = subscriber(Optional.empty());
    reader.narrow("seen", new Term.Symbol("P1"));
    assertThat(reader.poll(10)).isEmpty();
    addAnswers(500, 6);
    assertThat(drain(reader, "seen", "P1"))
        .hasSizeGreaterThan(2_048)
        .isEqualTo(drain(subscriber(Optional.empty()), "seen", "P1"));
  }

  @Test
  void anotherNodesTombstoneDoesNotHideAnAnswerThatIsStillKeptHere() {
    addAnswers(2_000, 100);
    log.add(
        new AnswerLog.Entry(
            1, new Tuple(Values.encode(List.of("Q", "d")), ++time, Need.NOTHING), 1, false));
    log.addTombstones(List.of(identity(1, "Q", "d")));
    assertThat(byPages("ever", "Q", 10)).hasSize(1);
  }

  private int pollsFor(String parcel, List<String> expected) {
    Subscriber reader = subscriber(Optional.empty());
    reader.narrow("seen", new Term.Symbol(parcel));
    polls = 0;
    assertThat(drain(reader, "seen", parcel)).isEqualTo(expected);
    return polls;
  }

  private List<String> byPages(String output, String parcel, int limit) {
    var rows = new ArrayList<String>();
    for (Optional<String> cursor = Optional.empty(); ; ) {
      Subscriber page = subscriber(cursor);
      page.narrow(output, new Term.Symbol(parcel));
      int before = rows.size();
      do {
        pick(page.poll(limit), output, parcel, rows);
      } while (rows.size() == before && page.unread() > 0);
      assertThat(rows.size() - before).isLessThanOrEqualTo(limit);
      page.cancel();
      if (page.unread() == 0) {
        return rows;
      }
      cursor = Optional.of(page.cursor());
    }
  }

  private List<String> drain(Subscriber reader, String output, String parcel) {
    var rows = new ArrayList<String>();
    for (; reader.unread() > 0; polls++) {
      pick(reader.poll(Tally.Subscription.EVENTS_A_POLL), output, parcel, rows);
    }
    reader.cancel();
    return rows;
  }

  private static void pick(
      List<Tally.Event> events, String output, String parcel, List<String> rows) {
    for (Tally.Event event : events) {
      if (event instanceof Tally.Answer answer
          && answer.relation().name().equals(output)
          && Values.decode(answer.values()).getFirst().equals(parcel)) {
        rows.add(Values.decode(answer.values()).toString());
      }
    }
  }

  private void addAnswers(int count, int parcels) {
    for (int i = 0; i < count; i++) {
      int output = random.nextInt(2);
      Object second = output == 0 ? (Object) (time + 1) : "d" + random.nextInt(50);
      byte[] values = Values.encode(List.of(parcel(parcels), second));
      log.add(new AnswerLog.Entry(output, new Tuple(values, ++time, Need.NOTHING), 1, false));
    }
  }

  private void expire(long through) {
    log.expireThrough(through);
    var sweep = log.sweep(100, _ -> false);
    while (sweep.getAsBoolean() && random.nextInt(10) > 0) {
      // Some sweeps are left unfinished.
    }
  }

  /** Its identities had no positions, and its length said nothing of an index. */
  private void becomeFormat5() {
    restart(); // which indexes all
    Disk disk = machine.node().disk();
    var batch = new Batch();
    byte[] identities = key(2);
    disk.scan(identities, Space.after(identities), Integer.MAX_VALUE, Integer.MAX_VALUE)
        .forEach(item -> batch.put(item.key(), new byte[0]));
    var in = new In(requireNonNull(disk.get(key(AnswerLog.LENGTH))));
    Out length = new Out().natural(in.natural()).signed(in.signed()).signed(in.signed());
    disk.write(
        batch.put(key(AnswerLog.LENGTH), length.signed(in.signed()).fixed(in.fixed()).toBytes()));
    reopen();
  }

  private void restart() {
    log.save();
    reopen();
  }

  private void reopen() {
    machine.crash();
    machine.start();
    log = open();
  }

  private AnswerLog open() {
    var writer = new AnswerWriter(machine.node(), OptionalLong::empty);
    return new AnswerLog(writer, planned.id(), () -> planned, random.nextLong());
  }

  private Subscriber subscriber(Optional<String> cursor) {
    return new Subscriber(1, log, cursor.flatMap(Bookmark::parse), () -> {});
  }

  private String parcel(int parcels) {
    return "P" + random.nextInt(parcels);
  }

  private byte[] key(int kind) {
    return AnswerLog.prefix().fixed(planned.id()).octet(kind).toBytes();
  }

  private static byte[] identity(int output, Object... row) {
    return new Out().natural(output).raw(Values.encode(List.of(row))).toBytes();
  }

  static Planned plan(World world) {
    Genesis genesis = SmallFleet.genesis(SCHEMA, 1, 0, 1, 1);
    var catalog = new FakeCatalog(world, genesis);
    CompiledProgram compiled =
        CompiledProgram.compile(SCHEMA, 1, new Source("p", PROGRAM), StartPoint.BEGINNING)
            .orElseThrow();
    catalog.apply(new Change.AddProgram("p", PROGRAM, 0, true).with(compiled));
    return Planned.of(requireNonNull(catalog.fleet().programs().get("p")), genesis);
  }
}
