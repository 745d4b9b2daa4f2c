package dev.tallymark.node.estimate;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Adds up the machines that some programs would need. Each is placed and estimated as its deploy
 * would, beside those that were added before it. Of its own state only the part counts that a
 * deploy would reserve, since the likely size of a join can be too high by a factor of a hundred.
 */
public final class FleetSize {
  /** The memory has room for all of the rows, since alerts read them at random. */
  public record Machine(long memoryBytes, long diskBytes) {}

  /** A program as its deploy would plan it. */
  public record Placed(
      Priority priority, LocalWorkChoice.Option option, Map<String, Double> arranged) {
    /** What it may keep by itself on the shards, beyond what is counted. */
    public long uncountedBytes() {
      return Math.round(
          option.estimate().memoryBytes()
              - option.estimate().footprint().claims().stream()
                  .mapToDouble(claim -> claim.caughtUp().memoryBytes())
                  .sum());
    }
  }

  private final Genesis genesis;
  private final Traffic traffic;
  private final FleetProfile profile;
  private final CostConstants costs;
  private final Map<Priority, KeptRows> stored = new EnumMap<>(Priority.class);

  /** The programs of a lane share each of these. */
  private final Map<String, Double> arranged = new HashMap<>();

  private int programs;

  /** Of the largest claim on each arrangement, and of every other claim. */
  private final ClaimTotals claims = new ClaimTotals();

  public FleetSize(Genesis genesis, Traffic traffic, CostConstants costs) {
    this.genesis = genesis;
    this.traffic = traffic;
    this.costs = costs;
    profile = traffic.profile(genesis.schema());
    Priority.BY_PRIORITY.forEach(priority -> stored.put(priority, new KeptRows()));
  }

  /** It changes nothing, so many threads may call it while none adds. Empty if there is no plan. */
  public Optional<Placed> place(
      Priority priority, Function<LocalWork, Optional<CompiledProgram>> compiler) {
    var options = new EnumMap<LocalWork, Optional<LocalWorkChoice.Option>>(LocalWork.class);
    Function<LocalWork, Optional<LocalWorkChoice.Option>> planner =
        where -> options.computeIfAbsent(where, _ -> compiler.apply(where).map(this::estimated));
    return planner
        .apply(LocalWorkChoice.choose(profile, requireNonNull(stored.get(priority)), planner))
        .map(
            best ->
                new Placed(
                    priority,
                    best,
                    Estimator.arranged(
                        genesis, profile, costs, best.plan(), best.compiled().lookBack())));
  }

  private LocalWorkChoice.Option estimated(CompiledProgram compiled) {
    Plan plan = compiled.plan().decode(genesis.schema()).orElseThrow();
    return new LocalWorkChoice.Option(
        plan, compiled, Estimator.estimate(genesis, profile, costs, plan, compiled.lookBack()));
  }

  public void add(Placed program) {
    LocalWorkChoice.Option option = program.option;
    programs++;
    var _ = claims.add(program.priority, option.estimate().footprint());

    program.arranged.forEach(
        (name, bytes) -> arranged.merge(program.priority + " " + name, bytes, Math::max));
    KeptRows.broadOf(option.plan(), option.compiled().lookBack().earliest())
        .forEach(requireNonNull(stored.get(program.priority))::add);
  }

  /** A tally node that has one twin of so many shards. */
  public Machine tallyNode(int shards) {
    double rows = arranged.values().stream().mapToDouble(bytes -> bytes).sum() / shards;
    CostConstants.Nodes nodes = costs.nodes();
    double stateBytes =
        claims.claims().stream().mapToDouble(claim -> claim.caughtUp().memoryBytes()).sum();
    double onDisk = rows + stateBytes / shards;
    double beside =
        nodes.tallyBytes()
            + programs * nodes.programBytes()
            + rows / costs.arrangedRowBytes() * nodes.rowHeapBytes();
    return new Machine(Math.round(onDisk + beside), Math.round(onDisk));
  }

  /** Each machine of the busiest depot. */
  public Machine hub() {
    return depot(0);
  }

  /** Each machine of any other. */
  public Machine depot() {
    return depot(traffic.depots().size() - 1);
  }

  /** Programs keep little there, since a deploy plans on the shards what would crowd a depot. */
  private Machine depot(int number) {
    CostConstants.Nodes nodes = costs.nodes();
    double facts = traffic.storedFacts() * traffic.shareOf(number);

    return new Machine(
        Math.round(nodes.depotBytes() + facts * nodes.depotFactBytes()),
        Math.round(nodes.depotDiskBytes() + facts * nodes.loggedFactBytes()));
  }

  /**
   * What the programs add each day to the rows that they keep for longer than the retention, on all
   * shards together.
   */
  public long growthBytesPerDay() {
    return Math.round(
        claims.claims().stream()
            .mapToDouble(claim -> claim.dayLater().bytes() - claim.caughtUp().bytes())
            .sum());
  }
}
