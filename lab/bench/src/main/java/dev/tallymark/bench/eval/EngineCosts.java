package dev.tallymark.bench.eval;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * What the stages of {@code missing} cost in a fleet of 600 depots, one call at a time: {@code
 * EngineCosts NORTHGATE-DIR}. Times are the thread's CPU time, in the last of three rounds.
 */
public final class EngineCosts {
  private static final int SCANS = 2_000_000;
  private static final int CALLS = 20_000;
  private static final int ROUNDS = 3;

  private record Sent(String relation, Tuple tuple) {}

  private final Plan plan;
  private final Roster roster;
  private final List<byte[]> scans = new ArrayList<>();
  private boolean reporting;
  private long started;

  private EngineCosts(Plan plan) {
    this.plan = plan;
    var traffic = new Traffic(Profile.of(1, 600, 40_000_000).flat().withDisorder(1000));
    roster = new Roster(traffic.geography().depots());
    while (scans.size() < SCANS) {
      traffic.next().facts().stream()
          .filter(Fact.Scan.class::isInstance)
          .forEach(scan -> scans.add(Values.encode(scan.values())));
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path northgate = Path.of(arguments[0]);
    var schema = new Source("schema", Files.readString(northgate.resolve("schema.dl")));
    var program = new Source("missing", Files.readString(northgate.resolve("programs/missing.dl")));
    Result<Plan> plan =
        Language.schema(schema)
            .then(known -> Compiler.compile(known, program, new Layout.Fleet(1)));
    var costs = new EngineCosts(plan.orElseThrow());
    for (int round = 1; round <= ROUNDS; round++) {
      costs.reporting = round == ROUNDS;
      costs.atTally(costs.atDepot());
    }
  }

  private List<Sent> atDepot() {
    start();
    for (int i = 0; i < CALLS; i++) {
      Engines.create(setup(0), (_, _) -> {}).run(Long.MAX_VALUE);
    }
    report("create the depot's stage", CALLS);
    var sent = new ArrayList<Sent>();
    List<Send> sends = plan.stages().getFirst().sends();
    Engine engine =
        Engines.create(setup(0), (send, t) -> sent.add(new Sent(sends.get(send).relation(), t)));
    for (int i = 0; i < scans.size(); i++) {
      engine.fact(plan.schema().streamNumber("scan"), scans.get(i));
      if (i % 1000 == 0) {
        engine.run(Long.MAX_VALUE);
      }
    }
    engine.run(Long.MAX_VALUE);
    report("a scan at the depot", scans.size());
    return sent;
  }

  private void atTally(List<Sent> sent) throws IOException {
    Engine engine = Engines.create(setup(1), (_, _) -> {});
    start();
    for (int i = 0; i < sent.size(); i++) {
      engine.receive(sent.get(i).relation, sent.get(i).tuple);
      if (i % 1000 == 0) {
        engine.run(Long.MAX_VALUE);
      }
    }
    engine.advance(cut(3_600_000));
    engine.run(Long.MAX_VALUE);
    report("a scan at the tally node, forgetting included", scans.size());
    List<Cut> cuts = LongStream.range(0, CALLS / 10).mapToObj(i -> cut(3_600_000 + i)).toList();
    start();
    for (Cut cut : cuts) {
      engine.advance(cut);
      engine.run(Long.MAX_VALUE);
    }
    report("a cut that decides nothing", cuts.size());
    cuts.forEach(engine::holdups);
    report("holdups", cuts.size());
    var saved = new ByteArrayOutputStream();
    engine.save(saved);
    report("save " + (engine.stateBytes() >> 20) + " MiB of state", 1);
    Engines.restore(setup(1), (_, _) -> {}, new ByteArrayInputStream(saved.toByteArray()));
    report("restore it from " + (saved.size() >> 20) + " MiB", 1);
  }

  private Engine.Setup setup(int stage) {
    return new Engine.Setup(plan.schema(), plan.stages().get(stage), Map.of(), 0);
  }

  private Cut cut(long through) {
    return Cut.level(roster, plan.schema().streams().size(), through);
  }

  private void start() {
    started = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void report(String what, int times) {
    long from = started;
    start();
    if (reporting) {
      System.out.printf("%,12.2f us  %s%n", (started - from) / 1e3 / times, what);
    }
  }
}
