package dev.tallymark.tally.question;

import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * Whom a question waits for.
 *
 * @param depots those whose facts its answers can depend on
 * @param skipsSilent whether it ends without the sites that do not reply
 */
public record AwaitedSites(Depots depots, boolean skipsSilent) {
  public static final AwaitedSites EVERY = new AwaitedSites(Depots.ALL, false);

  boolean includes(String depot) {
    return !(depots instanceof Depots.Named(List<String> names)) || names.contains(depot);
  }

  /** How far they have all closed those streams. With none in reach, nothing is closed. */
  long closedThrough(DepotLogs logs, List<Integer> streams, Schema schema) {
    Cut closes = logs.closes();
    long least = Time.FOR_EVER;
    boolean isHeard = closes.roster().names().isEmpty() || streams.isEmpty();
    for (int stream : streams) {
      // The office's close stands at every depot's position.
      boolean atOffice = schema.isReference(stream);
      for (String depot : closes.roster().names()) {
        if ((atOffice || includes(depot))
            && !(skipsSilent && logs.silent().contains(atOffice ? Reference.OFFICE : depot))) {
          least = Math.min(least, closes.through(stream, depot));
          isHeard = true;
        }
      }
    }
    return isHeard ? least : Time.NEVER;
  }

  /** Whether the question has all that it waits for, once it has worked through these logs. */
  boolean haveClosed(DepotLogs logs, List<Integer> streams, Schema schema, long through) {
    long closed = closedThrough(logs, streams, schema);
    return closed >= through
        || (closed == Time.NEVER && !unreached(logs).isEmpty() && logs.ends().isEmpty());
  }

  /** The sites that it goes without. */
  List<String> unreached(DepotLogs logs) {
    return skipsSilent ? logs.silent() : List.of();
  }
}
