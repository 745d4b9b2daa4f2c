package dev.tallymark.depot;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Keeps a lost site's facts from counting twice. The running programs have them under that site's
 * name, and its successor is sent them again under its own. So each is a late fact, also if its
 * time is still open, and is recorded as of a time when no program's lateness lets it count.
 */
final class SalvagedFacts implements Intake.LateStamps {
  private final Genesis genesis;
  private final Catalog catalog;
  private final Map<Integer, Long> longestLateness = new HashMap<>();
  private long version = -1;

  SalvagedFacts(Genesis genesis, Catalog catalog) {
    this.genesis = genesis;
    this.catalog = catalog;
  }

  @Override
  public long earliest(int stream, long clock) {
    Fleet fleet = catalog.current();
    if (fleet.version() != version) {
      version = fleet.version();
      longestLateness.clear();
    }
    return clock + longestLateness.computeIfAbsent(stream, _ -> longestLateness(fleet, stream)) + 1;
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
