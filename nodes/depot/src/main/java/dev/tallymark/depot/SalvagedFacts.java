package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.seal.Time;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Keeps a lost site's facts from counting twice. The running programs have them under that site's
 * name, and its successor is sent them again under its own, as late facts. So a late fact that may
 * be one of them is recorded as of a time when no program's lateness lets it count.
 */
final class SalvagedFacts implements Intake.LateStamps {
  /** How far beyond its last close a site takes facts: past its allowance, or by a manual clock. */
  private static final long AHEAD_MILLIS = Duration.ofMinutes(1).toMillis();

  private static final long AHEAD_BY_HAND_MILLIS = Duration.ofDays(1).toMillis();

  private final String depot;
  private final Genesis genesis;
  private final Catalog catalog;
  private final Map<Integer, Long> longestLateness = new HashMap<>();
  private long version = -1;

  /** No fact of a lost site that a program has is later, and none of this depot's is that early. */
  private long through = Time.NEVER;

  SalvagedFacts(String depot, Genesis genesis, Catalog catalog) {
    this.depot = depot;
    this.genesis = genesis;
    this.catalog = catalog;
  }

  @Override
  public long earliest(int stream, long clock) {
    Fleet fleet = catalog.current();
    if (fleet.version() != version) {
      version = fleet.version();
      through = lastSalvaged(fleet);
      longestLateness.clear();
    }
    return clock > through
        ? Time.NEVER
        : clock + longestLateness.computeIfAbsent(stream, _ -> longestLateness(fleet, stream)) + 1;
  }

  private long lastSalvaged(Fleet fleet) {
    long joinedAt = requireNonNull(fleet.sites().get(depot)).joinedAt().orElse(Time.NEVER);
    if (joinedAt == Time.NEVER) {
      return Time.NEVER;
    }
    OptionalLong lost =
        fleet.sites().values().stream()
            .flatMap(site -> site.status().writeOff().stream())
            .mapToLong(WriteOff::lostThrough)
            .max();
    if (lost.isEmpty()) {
      return Time.NEVER;
    }
    OptionalLong allowance = ClosingClock.allowanceOf(fleet, genesis);
    long ahead =
        allowance.isPresent() ? allowance.getAsLong() + AHEAD_MILLIS : AHEAD_BY_HAND_MILLIS;
    // A site that had closed nothing may have had facts of any time.
    return lost.getAsLong() == Time.NEVER
        ? joinedAt
        : Math.min(joinedAt, Saturating.add(lost.getAsLong(), ahead));
  }

  private long longestLateness(Fleet fleet, int stream) {
    List<Deployment> runs = fleet.runs().toList();
    String name = genesis.schema().streams().get(stream).name();
    LongStream bySchema =
        runs.stream()
            .map(Deployment::schemaRevision)
            .distinct()
            .map(revision -> genesis.atRevision(revision).schema())
            .mapToLong(schema -> schema.lateness().getOrDefault(name, 0L));
    LongStream stated =
        runs.stream()
            .map(Deployment::source)
            .filter(source -> source.contains(".late"))
            .distinct()
            .flatMap(source -> Language.parse(new Source(name, source)).value().stream())
            .flatMap(tree -> tree.all(Statement.Late.class).stream())
            .filter(late -> late.stream().text().equals(name))
            .mapToLong(Statement.Late::millis);
    return LongStream.concat(bySchema, stated).max().orElse(0);
  }
}
