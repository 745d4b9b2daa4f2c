package dev.tallymark.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.PurgeReports;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Mark;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A scripted fleet with references, which remembers all that it was given, for the oracle. */
final class OfficeFleet {
  static final String OFFICE = "office";
  static final String SCHEMA_TEXT =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol)
      .stream booked(parcel: symbol blinded, depot: symbol owner, at: time clock, customer: symbol)
      .reference account(customer: symbol key, at: time clock, tier: symbol, zone: number)
      .reference cancelled(parcel: symbol blinded key, at: time clock)
      .reference holiday(day: number key, depot: symbol key, at: time clock, reason: symbol)
      .reference rate(zone: number key, at: time clock, cents: number)
      .reference person(id: symbol blinded key, at: time clock, name: symbol, mail: symbol blinded)
      """;
  static final Schema SCHEMA = Language.schema(new Source("schema.dl", SCHEMA_TEXT)).orElseThrow();

  private static final long PATIENCE_MILLIS = 120_000;

  final ScriptedFleet nodes;
  final List<Fact> facts = new ArrayList<>();
  private final Schema schema;
  private final int shards;

  OfficeFleet(long seed, int depots, int tallyNodes, int shards) {
    this(SCHEMA, seed, depots, tallyNodes, shards);
  }

  OfficeFleet(Schema schema, long seed, int depots, int tallyNodes, int shards) {
    this.schema = schema;
    nodes = ScriptedFleet.seeded(schema, seed, depots, tallyNodes, shards);
    this.shards = shards;
  }

  OfficeFleet withOffice() {
    nodes.catalog.apply(new Change.AddSite(OFFICE, ScriptedFleet.site(OFFICE), "a hash", true));
    nodes.startDepot(OFFICE);
    nodes.settle();
    return this;
  }

  void retain(long millis) {
    assertThat(
            nodes.catalog.apply(new Change.Retain(OptionalLong.of(millis), OptionalLong.empty())))
        .isEqualTo(Catalog.Outcome.CHANGED);
  }

  long purgedThrough() {
    return nodes.catalog.fleet().retention().purgedThrough();
  }

  long reportedPurge() {
    return PurgeReports.doneThrough(nodes.catalog.fleet());
  }

  Deployment deploy(String name, String source) {
    return deploy(name, source, StartPoint.BEGINNING, LocalWork.AT_DEPOTS);
  }

  Deployment deploy(String name, String source, StartPoint start, LocalWork work) {
    assertThat(offer(name, source, start, work)).isEqualTo(Catalog.Outcome.CHANGED);
    return requireNonNull(nodes.catalog.fleet().programs().get(name));
  }

  Catalog.Outcome offer(String name, String source, StartPoint start, LocalWork work) {
    Result<CompiledProgram> compiled =
        CompiledProgram.compile(
            schema,
            new Layout.Fleet(shards, work).keeping(nodes.catalog.fleet().retention().keptMillis()),
            new Source(name, source),
            start);
    assertThat(compiled.value()).as("%s", compiled.diagnostics()).isPresent();
    return nodes.catalog.apply(
        new Change.AddProgram(name, source, 0, true)
            .with(ProgramOptions.DEFAULT.withLocalWork(work))
            .with(compiled.orElseThrow()));
  }

  /** A fact of a stream, whose second value is its depot and whose third its clock. */
  void send(String stream, Object... values) {
    var fact = new Fact(stream, (String) values[1], (Long) values[2], List.of(values));
    assertThat(append(fact.depot(), stream, List.of(Values.encode(fact.values()))))
        .isInstanceOf(Depot.Acked.class);
    facts.add(fact);
  }

  /** The declared columns of a row, and whether it is a deletion. */
  static byte[] row(boolean deleted, Object... values) {
    return Values.encode(
        Stream.concat(Stream.of(values), Stream.of(deleted ? 1L : 0L, 0L, OFFICE)).toList());
  }

  /** Its clock is given, and it is remembered if the office takes it. */
  Depot.Reply change(String reference, boolean deleted, Object... values) {
    byte[] row = row(deleted, values);
    Depot.Reply reply = append(OFFICE, reference, List.of(row));
    if (reply instanceof Depot.Acked) {
      long clock = (Long) values[schema.find(reference).orElseThrow().indexOf(Column.Role.CLOCK)];
      facts.add(new Fact(reference, OFFICE, clock, Values.decode(row)));
    }
    return reply;
  }

  /** Stores a row for the readers before it is closed, as builds before formats 11 did. */
  void releaseEarly(String reference, byte[] row) {
    for (String name : ScriptedFleet.site(OFFICE)) {
      nodes.member(name).crash();
      var items = new TreeMap<>(nodes.member(name).disk().copy().items());
      new Log(diskOf(items), new Streams(schema))
          .append(List.of(new Entry.Facts(schema.streamNumber(reference), List.of(row))));
      nodes.member(name).restore(new FakeDisk.Copy(items));
    }
    ScriptedFleet.site(OFFICE).forEach(name -> nodes.member(name).start());
    nodes.world.run(60_000);
  }

  private static Disk diskOf(TreeMap<byte[], byte[]> items) {
    Disk view = FakeDisk.viewOf(new FakeDisk.Copy(items));
    return new Disk() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return view.get(key);
      }

      @Override
      public List<Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes) {
        return view.scan(from, to, maxItems, maxBytes);
      }

      @Override
      public void write(Batch batch) {
        for (Batch.Edit edit : batch.edits()) {
          if (edit instanceof Batch.Put put) {
            items.put(put.key(), put.value());
          }
        }
      }

      @Override
      public void sync(Runnable done) {
        done.run();
      }
    };
  }

  Depot.Reply append(String site, String stream, List<byte[]> rows) {
    return call(site, (node, done) -> node.append(schema.streamNumber(stream), rows, false, done));
  }

  void close(long through, String... sites) {
    for (String site : sites) {
      assertThat(call(site, (node, done) -> node.close(through, Depot.ALL_STREAMS, done)))
          .isInstanceOf(Depot.Closed.class);
    }
  }

  /** Asks each member in turn, until one has an answer that asking again would not change. */
  Depot.Reply call(String site, BiConsumer<Depot, Consumer<Depot.Reply>> request) {
    long deadline = nodes.world.now() + PATIENCE_MILLIS;
    for (int turn = 0; ; turn++) {
      assertThat(nodes.world.now()).as("waiting for %s", site).isLessThan(deadline);
      var replies = new ArrayList<Depot.Reply>();
      Machine<DepotNode> member = nodes.member(ScriptedFleet.site(site).get(turn % 2));
      if (member.isUp()) {
        member.call(node -> request.accept(node, replies::add));
      }
      nodes.world.runUntil(() -> !replies.isEmpty(), 5_000);
      if (!replies.isEmpty()
          && !(replies.getFirst() instanceof Depot.Unavailable)
          && !(replies.getFirst() instanceof Depot.Overloaded)) {
        return replies.getFirst();
      }
      nodes.world.run(50);
    }
  }

  /** How many changes the office's last close of a reference counts. */
  long closedCount(String reference) {
    CommittedLog log = nodes.member(OFFICE + "-a").node().log();
    return Mark.of(log.prefix(log.length()).marks(), schema.streamNumber(reference)).count();
  }

  /** Every change that the office holds of a reference. */
  List<List<Object>> audit(String reference) {
    return pages((node, from) -> done -> node.facts(schema.streamNumber(reference), from, done));
  }

  List<List<Object>> currentRows(String reference) {
    return pages(
        (node, from) -> done -> node.currentRows(schema.streamNumber(reference), from, done));
  }

  private List<List<Object>> pages(
      BiFunction<Depot, Optional<byte[]>, Consumer<Consumer<Optional<Depot.Page>>>> read) {
    var rows = new ArrayList<List<Object>>();
    Optional<byte[]> from = Optional.empty();
    do {
      var pages = new ArrayList<Optional<Depot.Page>>();
      Optional<byte[]> place = from;
      nodes.member(OFFICE + "-a").call(node -> read.apply(node, place).accept(pages::add));
      nodes.world.runUntil(() -> !pages.isEmpty(), PATIENCE_MILLIS);
      Depot.Page page = pages.getFirst().orElseThrow();
      page.rows().forEach(row -> rows.add(Values.decode(row)));
      from = page.next();
    } while (from.isPresent());
    return rows;
  }

  List<Tally.Answer> answers(String node, Deployment program) {
    return nodes.events(node, program, Optional.empty()).stream()
        .filter(Tally.Answer.class::isInstance)
        .map(Tally.Answer.class::cast)
        .toList();
  }

  /** The nodes of the office and the tally nodes whose disks have this text. */
  List<String> nodesWith(String text) {
    return Stream.<Machine<?>>concat(
            ScriptedFleet.site(OFFICE).stream().map(nodes::member),
            nodes.catalog.fleet().tallies().stream().map(nodes::tally))
        .filter(
            machine ->
                contentsOf(machine.disk())
                    .anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(text)))
        .map(Machine::name)
        .toList();
  }

  private static Stream<byte[]> contentsOf(FakeDisk disk) {
    return Stream.of(
            disk.items().keySet().stream(),
            disk.items().values().stream(),
            disk.files().names().stream().map(disk.files()::contentsOf))
        .flatMap(all -> all);
  }

  /** One step of reading the tuples of the state {@code o}. */
  Optional<Tally.Current> current(
      String node, Deployment program, Optional<String> after, int most) {
    var steps = new ArrayList<Optional<Tally.Current>>();
    var query = new Tally.CurrentQuery("o", List.of(), after, most);
    Deployment now = requireNonNull(nodes.catalog.fleet().programs().get(program.name()));
    nodes.tally(node).call(tally -> tally.current(now, query, steps::add));
    assertThat(nodes.world.runUntil(() -> !steps.isEmpty(), PATIENCE_MILLIS)).isTrue();
    return steps.getFirst();
  }

  List<List<Object>> holding(String node, Deployment program) {
    var tuples = new ArrayList<List<Object>>();
    for (Optional<String> after = Optional.empty(); ; ) {
      Tally.Current step = current(node, program, after, 500).orElseThrow();
      step.tuples().forEach(tuple -> tuples.add(Values.decode(tuple.values())));
      if (!step.more()) {
        return tuples;
      }
      after = Optional.of(step.next());
    }
  }

  List<List<Object>> rows(Deployment program) {
    return nodes.answers("t0", program);
  }
}
