package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;

/** The claims that say that the office's rows of a reference are not those of a whole snapshot. */
public final class SnapshotClaims {
  private SnapshotClaims() {}

  /** Stands from the office's {@link OfficeRestart} until the reference's next snapshot. */
  static String ofLoss(String reference) {
    return prefixOf(reference) + "lost";
  }

  /** Whether a snapshot is stored in part, or is awaited after a loss. */
  public static boolean anyIn(Log log, String reference) {
    return new LoggedSources(log)
        .state().claims().keySet().stream().anyMatch(name -> name.startsWith(prefixOf(reference)));
  }

  private static String prefixOf(String reference) {
    return ReferenceIntake.SNAPSHOT_CLAIM + reference + "/";
  }
}
