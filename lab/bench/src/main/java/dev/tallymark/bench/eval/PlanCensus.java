package dev.tallymark.bench.eval;

import dev.tallymark.analyzer.PlanText;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Counts the plans that a burst of deploys gets at the target's size, by shape and by what they
 * leave at the depots: {@code PlanCensus NORTHGATE-DIR PROGRAMS COUNT [SHAPES]}. {@code PROGRAMS}
 * is as for {@link SharingCosts}. It prints the last plan of each shape that matches {@code
 * SHAPES}.
 */
public final class PlanCensus {
  private static final long NOW = 1_800_000_000_000L;

  private PlanCensus() {}

  public static void main(String[] arguments) throws IOException {
    Path northgate = Path.of(arguments[0]);
    Profile profile = Profile.of(1, 600, 40_000).flat();
    var planner =
        new BurstPlanner(SharingCosts.genesis(northgate, new Traffic(profile)), StartPoint.at(NOW));
    // The benchmark adds Northgate's own programs last.
    List<Source> sources =
        SharingCosts.sources(northgate, arguments[1], profile)
            .limit(Integer.parseInt(arguments[2]))
            .sorted(Comparator.comparing(source -> source.name().startsWith("northgate_")))
            .toList();
    var shapesByKind = new TreeMap<String, Map<String, Integer>>();
    var shown = new TreeMap<String, Plan>();
    int compilations = 0;
    long begun = SharingCosts.cpuNanos();
    for (Source source : sources) {
      Optional<BurstPlanner.Chosen> chosen = planner.deploy(source);
      compilations += chosen.map(BurstPlanner.Chosen::compilations).orElse(0);
      shapesByKind
          .computeIfAbsent(chosen.map(PlanCensus::kindOf).orElse("refused"), _ -> new TreeMap<>())
          .merge(source.name(), 1, Integer::sum);
      if (arguments.length > 3 && source.name().matches(arguments[3])) {
        chosen.ifPresent(one -> shown.put(source.name(), one.option().plan()));
      }
    }
    long millis = (SharingCosts.cpuNanos() - begun) / 1_000_000;
    shown.forEach((shape, plan) -> System.out.println("== " + shape + "\n" + PlanText.of(plan)));
    shapesByKind.forEach(
        (kind, shapes) ->
            System.out.printf(
                "%5d %s: %s%n",
                shapes.values().stream().mapToInt(count -> count).sum(), kind, shapes));
    System.out.printf(
        "%d programs, %d compilations, %d ms%n", sources.size(), compilations, millis);
  }

  private static String kindOf(BurstPlanner.Chosen chosen) {
    CompiledProgram compiled = chosen.option().compiled();
    if (compiled.outline().remainder().isPresent()) {
      return "an engine at depots";
    }
    if (compiled.outline().extracts().isEmpty()) {
      return chosen.option().plan().stages().size() > 2
          ? "the store alone, and an exchange"
          : "the store alone";
    }
    return compiled.lookBack().earliest() < NOW
        ? "extracts with a history"
        : "extracts without a history";
  }
}
