package dev.tallymark.depot.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookup.FactSelector;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeFiles;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Host;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.node.lookup.LookupOutcome;
import dev.tallymark.node.lookup.LookupOutcome.NotServed;
import dev.tallymark.node.lookup.LookupRequest;
import dev.tallymark.node.lookup.LookupRound;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A depot's lookups, on a log in memory and with an index of tiny files. */
class DepotLookupsTest {
  private static final String SCHEMA =
      ".stream s(parcel: symbol, status: symbol, who: symbol private, depot: symbol owner, at: time clock)";
  private static final int PARCEL = 0;
  private static final int STATUS = 1;
  private static final int WHO = 2;
  private static final LookupLimits LIMITS =
      new LookupLimits(40, 100, 400, 64, 100_000, 2_000, 500, 4 << 20, 1);
  private static final Outline TIMES =
      outline(SCHEMA, ".decl o(t: time) .output o o(t) :- s{at: t}.");

  private final SplittableRandom random = new SplittableRandom(1);
  private final World world = new World(1);
  private final Machine<Host> machine = world.start("d", host -> host);
  private final ListedLog log = new ListedLog();
  private DepotLookups lookups = open();
  private long clock;

  private static final class ListedLog implements LogView {
    final List<List<List<Object>>> entries = new ArrayList<>();
    int start;
    int reads;

    @Override
    public long start() {
      return start;
    }

    @Override
    public long length() {
      return entries.size();
    }

    @Override
    public long digest(long position) {
      return entries.subList(0, (int) position).hashCode();
    }

    @Override
    public long facts() {
      return 4L * entries.size();
    }

    @Override
    public boolean hasAllSince(long since) {
      return start == 0 || since != Time.NEVER;
    }

    @Override
    public int read(long position, FactReader reader) {
      assertThat(position).isGreaterThanOrEqualTo(start);
      reads++;
      List<List<Object>> facts = entries.get((int) position);
      facts.stream().map(Values::encode).forEach(fact -> reader.read(0, fact, 0, fact.length));
      return facts.size();
    }
  }

  @Test
  void itFindsEveryFactThroughExpiryPowerCutsDamageAndAnotherHistory() {
    for (int step = 0; step < 600; step++) {
      append(random.nextInt(6));
      List<FakeFiles.Name> files = machine.disk().files().names();
      switch (random.nextInt(30)) {
        case 0 -> log.start += random.nextInt(log.entries.size() - log.start + 1) / 2;
        case 1 -> restart();
        case 2 -> {
          int kept = Math.max(log.start, log.entries.size() - random.nextInt(60));
          log.entries.subList(kept, log.entries.size()).clear();
          append(70);
          restart();
        }
        case 3 ->
            files.stream().skip(random.nextInt(files.size() + 1)).limit(1).forEach(this::damage);
        default -> world.run(random.nextInt(20));
      }
      String parcel = "P" + random.nextInt(400);
      assertThat(timesIn(served(request(PARCEL, parcel, TIMES, 0))))
          .isEqualTo(
              log.entries.stream()
                  .skip(log.start)
                  .flatMap(List::stream)
                  .filter(fact -> fact.getFirst().equals(parcel))
                  .map(List::getLast)
                  .toList());
    }
  }

  @Test
  void afterARestartItReadsLittleAndExpiryDeletesItsFiles() {
    append(1_000);
    var _ = served(request(PARCEL, "P1", TIMES, 0));
    world.run(1_000);
    restart();
    log.reads = 0;
    assertThat(timesIn(served(request(PARCEL, "P1", TIMES, 0)))).isNotEmpty();
    assertThat(log.reads).isLessThan(100);

    assertThat(machine.disk().files().names()).hasSizeGreaterThan(10);
    log.start = 1_000;
    assertThat(served(request(PARCEL, "P1", TIMES, Time.NEVER))).isEqualTo(NotServed.DECLINED);
    assertThat(machine.disk().files().names()).isEmpty();
  }

  /** One file has all its entries, and has kept only some of their postings. */
  @Test
  void aCommonValueIsDeclinedAndNotCutShort() {
    for (int entry = 0; entry < 200; entry++) {
      log.entries.add(List.of(List.of("P", entry < 45 ? "early" : "later", "kim", "d", ++clock)));
    }
    assertThat(served(request(STATUS, "early", TIMES, 0))).isEqualTo(NotServed.DECLINED);
  }

  @Test
  void noPrivateValueIsSentOrSearchedBy() {
    append(10);
    String parcel =
        (String) log.entries.stream().flatMap(List::stream).toList().getFirst().getFirst();
    Outline leak =
        outline(SCHEMA.replace(" private", ""), ".decl o(w: symbol) .output o o(w) :- s{who: w}.");
    assertThat(served(request(PARCEL, parcel, leak, 0))).isEqualTo(NotServed.DECLINED);
    assertThat(served(request(WHO, "kim", TIMES, 0))).isEqualTo(NotServed.DECLINED);

    var linked =
        new FactSelector.Condition(PARCEL, List.of(parcel), List.of(new FactSelector.Link(0, WHO)));
    var selectors = List.of(new FactSelector(0, List.of(linked)));
    assertThat(served(new LookupRequest("(ask)", "ann", selectors, List.of(), TIMES, 0, clock)))
        .isEqualTo(NotServed.DECLINED);
  }

  @Test
  void aFullDiskIsLeftToTheLog() {
    append(200);
    machine.disk().files().denyRoom(true);
    assertThat(served(request(PARCEL, "P1", TIMES, 0))).isEqualTo(NotServed.DECLINED);
    machine.disk().files().denyRoom(false);
    assertThat(served(request(PARCEL, "P1", TIMES, 0))).isInstanceOf(LookupOutcome.Derived.class);
  }

  private void damage(FakeFiles.Name name) {
    if (machine.disk().files().isWhole(name)) {
      machine.disk().files().damage(name, random.nextInt((int) name.file().bytes()));
    }
  }

  private LookupOutcome served(LookupRequest request) {
    var round = new LookupRound(1, List.of(), OptionalLong.empty(), 1 << 20, List.of(request));
    var end = new LogEnd(1, log.length(), List.of(clock, clock), clock, clock);
    LookupOutcome outcome;
    do {
      outcome = lookups.serve(round, log, end).getFirst();
    } while (outcome == NotServed.LATER);
    return outcome;
  }

  private static List<Object> timesIn(LookupOutcome outcome) {
    return ((LookupOutcome.Derived) outcome)
        .tuples().stream().map(sent -> Values.decode(sent.tuple().values()).getFirst()).toList();
  }

  private static LookupRequest request(int column, String value, Outline stage, long since) {
    var selector =
        new FactSelector(0, List.of(new FactSelector.Condition(column, List.of(value), List.of())));
    return new LookupRequest(
        "(ask)", "ann", List.of(selector), List.of(), stage, since, Time.FOR_EVER);
  }

  private void append(int entries) {
    for (int entry = 0; entry < entries; entry++) {
      var facts = new ArrayList<List<Object>>();
      for (int left = random.nextInt(8); left > 0; left--) {
        facts.add(List.of("P" + random.nextInt(400), "ok", "kim", "d", ++clock));
      }
      log.entries.add(facts);
    }
  }

  private void restart() {
    machine.powerCut();
    machine.start();
    lookups = open();
  }

  private DepotLookups open() {
    var genesis = SmallFleet.genesis(schemaOf(SCHEMA), 1, 0, 1, 1);
    return new DepotLookups(machine.node(), genesis, "d", Optional.empty(), LIMITS);
  }

  private static Outline outline(String schema, String rules) {
    return Outline.ofWholeStage(
        Compiler.compile(schemaOf(schema), new Source("q", rules), new Layout.Fleet(1))
            .orElseThrow());
  }

  private static Schema schemaOf(String text) {
    return Language.schema(new Source("schema", text)).orElseThrow();
  }
}
