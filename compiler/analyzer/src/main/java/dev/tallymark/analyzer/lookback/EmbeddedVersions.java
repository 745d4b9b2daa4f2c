package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.TreeSet;

/**
 * Marks a plan of store format 3 that also evaluates the rules of earlier versions. It can go on
 * running, but this build cannot make it again: those versions would need runs of their own.
 *
 * @param firstChange the time at which the oldest of those versions was replaced
 * @param settledBy none of their rows is stamped later
 * @param tables the names of the later tables that their rules read
 */
public record EmbeddedVersions(long firstChange, long settledBy, List<String> tables) {
  private static final int HAS_SETTLING_TIMES = 8;
  private static final int HAS_TAKEOVER_TIMES = 16;
  private static final int HAS_EARLIER_TABLES = 32;

  void write(Out out) {
    out.signed(firstChange).signed(settledBy).list(tables, (table, o) -> o.text(table));
  }

  static EmbeddedVersions read(In in) {
    return new EmbeddedVersions(in.signed(), in.signed(), List.copyOf(in.list(In::text)));
  }

  /** {@code parts} are the flags of the start point that it belongs to. */
  static EmbeddedVersions readFormat3(In in, int parts) {
    var tables = new TreeSet<String>();
    long firstChange = Time.FOR_EVER;
    int versions = in.index();
    for (int i = 0; i < versions; i++) {
      var _ = in.text(); // its source
      var _ = in.index(); // its revision of the schema
      tables.addAll(in.list(In::text));
      firstChange = Math.min(firstChange, in.signed());
    }
    long settledBy = (parts & HAS_SETTLING_TIMES) == 0 ? Time.FOR_EVER : latestOf(versions, in);
    if ((parts & HAS_TAKEOVER_TIMES) != 0) {
      var _ = latestOf(versions, in);
    }
    for (int left = (parts & HAS_EARLIER_TABLES) == 0 ? 0 : in.index(); left > 0; left--) {
      tables.addAll(in.list(In::text));
      var _ = latestOf(2, in); // the ends of their period
    }
    return new EmbeddedVersions(firstChange, settledBy, List.copyOf(tables));
  }

  private static long latestOf(int times, In in) {
    long latest = Time.NEVER;
    for (int i = 0; i < times; i++) {
      latest = Math.max(latest, in.signed());
    }
    return latest;
  }
}
