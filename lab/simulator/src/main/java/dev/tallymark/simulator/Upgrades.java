package dev.tallymark.simulator;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.seal.Time;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * In some runs, programs have the plans of other versions, or none, or get a new one on the way.
 */
final class Upgrades {
  private final Dice dice;
  private final Operator operator;
  private final Shape shape;
  private final Schema schema;
  private final boolean mixed;
  private final boolean keepsAllFacts;
  private final Set<String> withoutPlan = new HashSet<>();
  private long replanned;

  Upgrades(long seed, Operator operator, Shape shape, Schema schema, boolean keepsAllFacts) {
    this.schema = schema;
    dice = new Dice(new SplittableRandom(seed ^ 0x91A25));
    this.operator = operator;
    this.shape = shape;
    this.keepsAllFacts = keepsAllFacts;
    mixed = dice.percent(15);
  }

  Change.AddProgram draw(Change.AddProgram add) {
    if (!mixed || dice.percent(30)) {
      return add;
    }
    CompiledProgram other = planOtherwise(add.name(), add.source(), add.startPoint());
    if (!keepsAllFacts || add.startPoint().start() != Time.NEVER || dice.percent(50)) {
      return add.with(other);
    }
    withoutPlan.add(add.name());
    return add.with(ProgramOptions.DEFAULT.withOutline(other.outline()));
  }

  /** A program without a plan is suspended until a tally node has made one. */
  void added(Deployment program, Judge judge) {
    if (mixed) {
      judge.expectForeignPlan();
    }
    if (withoutPlan.contains(program.name())) {
      judge.expectSuspensionIn(0);
    } else if (mixed && dice.percent(50)) {
      CompiledProgram other =
          OtherPlanner.compile(
              schema,
              program.generation().isFounding() ? shape.shards() : program.generation().count(),
              new Source(program.name(), program.source()),
              program.startPoint());
      operator.after(
          dice.upToOneOf(100, shape.millis() / 2),
          new Change.ReplanProgram(program.id(), other),
          _ -> replanned++,
          _ -> {});
    }
  }

  void report(Map<String, Long> seen) {
    seen.put("programs stored without a plan", (long) withoutPlan.size());
    seen.put("programs given another plan", replanned);
  }

  private CompiledProgram planOtherwise(String name, String text, StartPoint startPoint) {
    return OtherPlanner.compile(schema, shape.shards(), new Source(name, text), startPoint);
  }
}
