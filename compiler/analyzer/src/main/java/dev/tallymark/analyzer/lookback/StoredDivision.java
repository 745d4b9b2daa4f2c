package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a start point of formats 3 to 9 says of how its plan shares the facts out with other
 * versions. The plan goes on running, so only the tables that it reads matter. The rest is kept as
 * it was stored.
 *
 * @param fields in hexadecimal, by their tags
 * @param tables the names of the other versions' later tables
 */
public record StoredDivision(SortedMap<Integer, String> fields, List<String> tables) {
  private static final int STRETCHES_TAG = 1;
  private static final int EMBEDDED_TAG = 2;
  private static final int PASSED_OVER_TAG = 3;
  private static final List<Integer> TAGS = List.of(1, 2, 3, 4, 7);

  private static final int HAS_SETTLING_TIMES = 8;
  private static final int HAS_TAKEOVER_TIMES = 16;
  private static final int HAS_EARLIER_TABLES = 32;

  void write(TaggedFields out) {
    fields.forEach(
        (tag, hex) -> out.put(tag, HexFormat.of().parseHex(hex), (all, o) -> o.raw(all)));
  }

  /** Empty if the plan gives all the rows of its own rules, and no others. */
  static Optional<StoredDivision> read(TaggedFields stored) {
    var fields = new TreeMap<Integer, String>();
    for (int tag : TAGS) {
      stored.get(tag, In::rest).ifPresent(all -> fields.put(tag, HexFormat.of().formatHex(all)));
    }
    var tables = new ArrayList<String>();
    stored.get(PASSED_OVER_TAG, StoredDivision::tablesOfNextVersion).ifPresent(tables::addAll);
    stored.get(EMBEDDED_TAG, in -> skipTimes(2, in).list(In::text)).ifPresent(tables::addAll);
    return fields.containsKey(EMBEDDED_TAG) || stored.get(STRETCHES_TAG, In::index).orElse(0) > 0
        ? Optional.of(
            new StoredDivision(Collections.unmodifiableSortedMap(fields), List.copyOf(tables)))
        : Optional.empty();
  }

  /** Reads the earlier versions that format 3 lists, into the field that later formats have. */
  static void readFormat3(In in, int flags, TaggedFields into) {
    var tables = new TreeSet<String>();
    long firstChange = Time.FOR_EVER;
    int versions = in.index();
    for (int i = 0; i < versions; i++) {
      var _ = in.text(); // its source
      var _ = in.index(); // its revision of the schema
      tables.addAll(in.list(In::text));
      firstChange = Math.min(firstChange, in.signed());
    }
    skipTimes((flags & HAS_SETTLING_TIMES) == 0 ? 0 : versions, in);
    skipTimes((flags & HAS_TAKEOVER_TIMES) == 0 ? 0 : versions, in);
    for (int left = (flags & HAS_EARLIER_TABLES) == 0 ? 0 : in.index(); left > 0; left--) {
      tables.addAll(in.list(In::text));
      skipTimes(2, in);
    }
    into.put(
        EMBEDDED_TAG,
        firstChange,
        (first, out) ->
            out.signed(first).signed(Time.FOR_EVER).list(tables, (table, o) -> o.text(table)));
  }

  /** The field has up to three parts, each with an entry for every output. */
  private static List<String> tablesOfNextVersion(In in) {
    var tables = new ArrayList<String>();
    int outputs = in.index();
    for (int i = 0; i < outputs; i++) {
      var _ = in.text(); // its name
      tables.addAll(skipTimes(1, in).list(In::text));
      skipTimes(2, in);
    }
    for (int i = 0; i < outputs && in.hasMore(); i++) {
      var _ = in.list(StoredDivision::skipDeadlines);
      var _ = in.flag();
      if (in.flag()) { // the edge of a window
        var _ = in.index();
        skipTimes(1, in);
      }
    }
    for (int i = 0; i < outputs && in.hasMore(); i++) {
      var _ = List.of(in.flag(), in.flag(), in.flag());
      if (in.flag()) { // the next version
        var _ = in.text();
        tables.addAll(in.list(In::text));
        var _ = skipTimes(1, in).text();
        var _ = skipTimes(2, in).flag();
        var _ = skipTimes(1, in).list(In::index);
        skipTimes(1, in);
      }
    }
    return tables;
  }

  private static In skipDeadlines(In in) {
    for (int columns = in.index(); columns > 0; columns--) {
      var _ = in.index();
      var _ = in.constant(Type.values()) == Type.SYMBOL ? in.text() : in.signed();
    }
    return skipTimes(2, in);
  }

  private static In skipTimes(int count, In in) {
    for (int i = 0; i < count; i++) {
      var _ = in.signed();
    }
    return in;
  }
}
