package dev.tallymark.bench.eval;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.CostConstants;
import dev.tallymark.node.estimate.DepotProfile;
import dev.tallymark.node.estimate.Estimator;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.estimate.KeptRows;
import dev.tallymark.node.estimate.LocalWorkChoice;
import dev.tallymark.node.estimate.LocalWorkChoice.Option;
import dev.tallymark.node.estimate.StreamProfile;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Genesis;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Plans one program after another, as a fleet with the target's two billion facts would. */
final class BurstPlanner {
  record Chosen(LocalWork where, Option option, int compilations) {}

  private static final long FACTS = 2_000_000_000;
  private static final int HOURS = 50;
  private static final int SAMPLED_FACTS = 1_000_000;

  private final Genesis genesis;
  private final StartPoint start;
  private final FleetProfile fleet;
  private final KeptRows stored = new KeptRows();

  BurstPlanner(Genesis genesis, StartPoint start) {
    this.genesis = genesis;
    this.start = start;
    fleet =
        new FleetProfile(
            depotProfiles(genesis.schema(), Math.max(0, start.start())),
            1.0 / genesis.fleet().shards().size(),
            30L << 30,
            20L << 30);
  }

  /** Empty if the compiler refuses it. */
  Optional<Chosen> deploy(Source source) {
    var options = new EnumMap<LocalWork, Optional<Option>>(LocalWork.class);
    LocalWork where =
        LocalWorkChoice.choose(
            fleet, stored, asked -> options.computeIfAbsent(asked, _ -> plan(source, asked)));
    Optional<Option> chosen = requireNonNull(options.get(where));
    chosen.ifPresent(
        one ->
            KeptRows.broadOf(one.plan(), one.compiled().lookBack().earliest())
                .forEach(stored::add));
    return chosen.map(one -> new Chosen(where, one, options.size()));
  }

  private Optional<Option> plan(Source source, LocalWork where) {
    var layout = new Layout.Fleet(genesis.fleet().shards().size(), where);
    return CompiledProgram.compile(genesis.schema(), layout, source, start)
        .value()
        .map(
            compiled -> {
              Plan plan = compiled.plan().decode(genesis.schema()).orElseThrow();
              return new Option(
                  plan,
                  compiled,
                  Estimator.estimate(
                      genesis, fleet, CostConstants.DEFAULT, plan, compiled.lookBack()));
            });
  }

  private static SortedMap<String, DepotProfile> depotProfiles(Schema schema, long now) {
    var samples = new TreeMap<String, Map<Integer, List<Fact>>>();
    new Traffic(Profile.of(1, 600, SAMPLED_FACTS / HOURS).flat().withLateShare(0))
        .until(
            HOURS * 3_600_000L,
            upload -> {
              for (Fact fact : upload.facts()) {
                int stream = schema.streamNumber(fact.stream());
                var depot =
                    (String)
                        fact.values().get(schema.streams().get(stream).indexOf(Column.Role.OWNER));
                samples
                    .computeIfAbsent(depot, _ -> new TreeMap<>())
                    .computeIfAbsent(stream, _ -> new ArrayList<>())
                    .add(fact);
              }
            });
    var depots = new TreeMap<String, DepotProfile>();
    samples.forEach(
        (depot, streams) ->
            depots.put(
                depot,
                new DepotProfile(
                    128 << 20,
                    streams.entrySet().stream()
                        .map(one -> profileOf(one.getKey(), one.getValue(), now))
                        .toList())));
    return depots;
  }

  private static StreamProfile profileOf(int stream, List<Fact> facts, long now) {
    long stored = facts.size() * (FACTS / SAMPLED_FACTS);
    int step = Math.ceilDiv(facts.size(), 256);
    List<List<Object>> sample =
        IntStream.iterate(0, i -> i < facts.size(), i -> i + step)
            .mapToObj(i -> facts.get(i).values())
            .toList();
    List<Integer> distinct =
        IntStream.range(0, sample.getFirst().size())
            .mapToObj(
                column -> (int) sample.stream().map(row -> row.get(column)).distinct().count())
            .toList();
    return new StreamProfile(stream, stored, stored * 24 / HOURS, 24, now, sample.size(), distinct);
  }
}
