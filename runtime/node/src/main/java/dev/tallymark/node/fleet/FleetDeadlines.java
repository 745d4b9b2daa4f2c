package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.FactDeadlines;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Time;

/**
 * What all depots have told of the deadlines in the facts that one run has read.
 *
 * @param origin of the run's program
 * @param since it has read no fact with an earlier clock
 * @param withLostSites false to leave out those that are written off, and could not tell their last
 */
public record FleetDeadlines(
    Fleet fleet, Schema schema, long origin, long since, boolean withLostSites)
    implements FactDeadlines {
  @Override
  public long latest(int stream, int column, long through) {
    // A fact from before its column was added has the default, which no depot has looked at.
    long latest =
        schema.layout(schema.streams().get(stream)).defaultOf(column).orElse(null)
                instanceof Long time
            ? time
            : Time.NEVER;
    for (Site site : fleet.sites().values()) {
      long last =
          site.isWrittenOff()
              ? Math.min(
                  through, WrittenOffSites.writeOffOf(site).latestFactFor(origin, site.status()))
              : through;
      if (!site.isOffice() && (withLostSites || !site.isWrittenOff()) && since <= last) {
        latest =
            Math.max(
                latest, site.status().history().deadlines().latest(stream, column, since, last));
      }
    }
    return latest;
  }
}
