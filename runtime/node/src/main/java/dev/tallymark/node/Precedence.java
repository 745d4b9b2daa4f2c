package dev.tallymark.node;

/** Who goes first on a full line, from the first to the last. */
public enum Precedence {
  /** Its rows and seals, and the values that its answers disclose. */
  CRITICAL("the critical lane"),
  REPLIES("lookups and the values that they show"),
  /** After an outage, the critical lane catches up by a backfill. */
  CRITICAL_BACKFILL("the critical lane's backfills"),
  /** Those for a shard's other twins. One twin is enough for an answer. */
  CRITICAL_BACKFILL_OF_SECOND_TWIN("the critical lane's backfills of second twins"),
  NORMAL("the normal lane"),
  BACKGROUND("the background lane"),
  NORMAL_BACKFILL("the normal lane's backfills"),
  BACKGROUND_BACKFILL("the background lane's backfills");

  private final String words;

  Precedence(String words) {
    this.words = words;
  }

  /** The name that users see. */
  public String words() {
    return words;
  }
}
