package dev.tallymark.tally.view;

import java.util.Locale;

/** Something that is wrong at a site, and that an operator should look at. */
public record SiteTrouble(String depot, Cause cause, String detail) {
  public enum Cause {
    /** Its disks have gone back in time. It takes no facts and makes no closes. */
    OLD_COPY,
    /** Its two clocks disagree, or both disagree with the tally node's. */
    WRONG_CLOCK,

    /** One of its nodes has no blinding key, or another than the fleet's. */
    WRONG_KEY,
    /** Its write-off has begun, and does not hold yet. */
    WRITING_OFF,
    /** It has more to send than its line carries, so the lower lanes wait. */
    FULL_LINE;

    /** The name that the HTTP interface and the metrics use. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
