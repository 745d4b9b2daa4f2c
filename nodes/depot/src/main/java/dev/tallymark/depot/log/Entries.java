package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.SourceState;
import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.stream.Stream;

/** The one binary form of an entry: on disk, on the wire and under the digest. */
public final class Entries {
  private static final int FACTS = 0;
  private static final int CLOSE = 1;
  private static final int JOIN = 2;
  private static final int STATE = 3;
  private static final int CARRIED = 4;
  private static final int EXPIRE = 5;
  private static final int CLOCK_SETTING = 6;
  private static final int SCHEMA_NEWS = 9;
  private static final int SALTED_FACTS = 32;
  private static final int SALTED_STATE = 33;
  private static final int SOURCES = 41;
  private static final int IDENTIFIED_FACTS = 52;
  private static final int RECEIPT = 53;
  private static final int KEPT = 60;
  private static final int PURGE = 61;
  private static final int OPEN_CHANGES = 62;
  private static final int FREEZE = 63;
  private static final int PURGE_BEGUN = 64;
  private static final int STAND_IN = 68;
  private static final int QUORUM = 70;

  private static final int WHOLE_FROM_TAG = 1;

  /** Entries of older builds have no salt. They keep their form, so that they keep their digest. */
  static final long UNSALTED = 0;

  /** What the heap spends on a small object. */
  private static final int OVERHEAD = 24;

  private Entries() {}

  public static void write(Entry entry, Out out) {
    switch (entry) {
      case Entry.Facts(int stream, List<byte[]> rows) -> write(stream, FactBatch.of(rows), out);
      case Entry.Receipt receipt -> receipt.write(out.octet(RECEIPT));
      case Entry.Close(List<Mark> marks) -> write(marks, out.octet(CLOSE));
      case Entry.Join(String depot, long at) -> out.octet(JOIN).text(depot).signed(at);
      case Entry.Quorum(JoinQuorum promised) -> promised.write(out.octet(QUORUM));
      case Entry.SchemaNews news -> news.changes().write(out.octet(SCHEMA_NEWS));
      case Entry.ClockSetting setting -> setting.write(out.octet(CLOCK_SETTING));
      case Entry.Sources(long previousEnd, boolean whole, var state) ->
          state.write(out.octet(SOURCES).natural(previousEnd).flag(whole));
      case Entry.State state ->
          (state.salt() == UNSALTED
                  ? out.octet(STATE)
                  : out.octet(SALTED_STATE).fixed(state.salt()))
              .natural(state.program())
              .natural(state.position())
              .flag(state.last())
              .list(state.earlier(), (at, o) -> o.natural(at))
              .bytes(state.piece());
      case Entry.Carried(Entry.Facts facts) -> write(facts, out.octet(CARRIED));
      case Entry.Kept(Entry.Facts facts) -> write(facts, out.octet(KEPT));
      case Entry.OpenChanges changes -> changes.write(out.octet(OPEN_CHANGES));
      case Entry.Freeze(int stream, long before, long through) ->
          out.octet(FREEZE).natural(stream).signed(before).signed(through);
      case Entry.PurgeBegun(long through, List<Long> forgotten, List<Long> facts) ->
          out.octet(PURGE_BEGUN)
              .signed(through)
              .list(forgotten, (time, o) -> o.signed(time))
              .list(facts, (count, o) -> o.natural(count));
      case Entry.Expire expiry -> write(expiry, out);
      case Entry.StandIn(long before, long digest) ->
          out.octet(STAND_IN).fixed(before).fixed(digest);
    }
  }

  /** The digest of a log that has this entry after one with the digest {@code before}. */
  static long digestWith(long before, byte[] encoded, Hasher hasher) {
    return encoded.length == 1 + 2 * Long.BYTES
            && encoded[0] == STAND_IN
            && read(new In(encoded)) instanceof Entry.StandIn standIn
            && standIn.before() == before
        ? standIn.digest()
        : hasher.chain(before, encoded);
  }

  private static void write(Entry.Expire expiry, Out out) {
    out.octet(expiry.isPurge() ? PURGE : EXPIRE)
        .natural(expiry.start())
        .signed(expiry.through())
        .list(expiry.forgotten(), (time, o) -> o.signed(time))
        .list(expiry.facts(), (count, o) -> o.natural(count))
        .flag(expiry.carries());
    if (expiry.isPurge()) {
      new TaggedFields()
          .put(WHOLE_FROM_TAG, expiry.wholeFrom(), (at, o) -> o.natural(at))
          .write(out);
    }
  }

  private static Entry.Expire expiry(In in) {
    return new Entry.Expire(
        in.natural(), in.signed(), in.list(In::signed), in.list(In::natural), in.flag());
  }

  private static Entry.Expire purge(In in) {
    Entry.Expire plain = expiry(in);
    long wholeFrom =
        TaggedFields.read(in)
            .get(WHOLE_FROM_TAG, In::natural)
            .filter(at -> at > plain.start())
            .orElseThrow(() -> new In.Malformed("a purge says where its kept rows end"));
    return new Entry.Expire(
        plain.start(), plain.through(), plain.forgotten(), plain.facts(), false, wholeFrom);
  }

  public static Entry read(In in) {
    int kind = in.octet();
    return switch (kind) {
      case FACTS -> facts(FACTS, in);
      case SALTED_FACTS -> facts(SALTED_FACTS, in);
      case IDENTIFIED_FACTS -> facts(IDENTIFIED_FACTS, in);
      case RECEIPT -> Entry.Receipt.read(in);
      case CLOSE -> new Entry.Close(marks(in));
      case CLOCK_SETTING -> Entry.ClockSetting.read(in);
      case SCHEMA_NEWS -> new Entry.SchemaNews(SchemaChanges.read(in));
      case SOURCES -> new Entry.Sources(in.natural(), in.flag(), SourceState.read(in));
      case JOIN, QUORUM -> rosterNews(kind, in);
      case STATE -> state(UNSALTED, in);
      case SALTED_STATE -> state(in.fixed(), in);
      case CARRIED -> new Entry.Carried(facts(in.octet(), in));
      case KEPT -> new Entry.Kept(facts(in.octet(), in));
      case OPEN_CHANGES -> Entry.OpenChanges.read(in);
      case FREEZE -> new Entry.Freeze(in.index(), in.signed(), in.signed());
      case EXPIRE -> expiry(in);
      case PURGE_BEGUN ->
          new Entry.PurgeBegun(in.signed(), in.list(In::signed), in.list(In::natural));
      case PURGE -> purge(in);
      case STAND_IN -> new Entry.StandIn(in.fixed(), in.fixed());
      default -> throw new In.Malformed("not an entry");
    };
  }

  static Entry.RosterNews readRosterNews(In in) {
    return rosterNews(in.octet(), in);
  }

  private static void write(int stream, FactBatch rows, Out out) {
    if (!rows.storedIdentities().isEmpty()) {
      rows.write(out.octet(IDENTIFIED_FACTS).fixed(rows.salt()).natural(stream));
      rows.storedIdentities().forEach(identity -> identity.write(out));
    } else if (rows.salt() == UNSALTED) {
      out.octet(FACTS).natural(stream).natural(rows.size()).raw(rows.buffer());
    } else {
      rows.write(out.octet(SALTED_FACTS).fixed(rows.salt()).natural(stream));
    }
  }

  private static Entry.Facts facts(int kind, In in) {
    if (kind == FACTS) {
      return new Entry.Facts(in.index(), FactBatch.readList(in));
    } else if (kind != SALTED_FACTS && kind != IDENTIFIED_FACTS) {
      throw new In.Malformed("an entry of the wrong kind");
    }
    long salt = in.fixed();
    int stream = in.index();
    FactBatch rows = FactBatch.read(in).salted(salt);
    return new Entry.Facts(
        stream,
        kind == SALTED_FACTS
            ? rows
            : rows.identifiedAs(
                Stream.generate(() -> FactIdentity.read(in)).limit(rows.size()).toList()));
  }

  private static Entry.State state(long salt, In in) {
    return new Entry.State(
        in.natural(), in.natural(), in.flag(), in.list(In::natural), in.bytes(), salt);
  }

  private static Entry.RosterNews rosterNews(int kind, In in) {
    return switch (kind) {
      case JOIN -> new Entry.Join(in.text(), in.signed());
      case QUORUM -> new Entry.Quorum(JoinQuorum.read(in));
      default -> throw new In.Malformed("an entry of the wrong kind");
    };
  }

  /** Streams mostly close together, so the time is written once. */
  private static void write(List<Mark> marks, Out out) {
    long first = marks.isEmpty() ? 0 : marks.getFirst().through();
    out.signed(first)
        .list(marks, (mark, o) -> o.signed(mark.through() - first).natural(mark.count()));
  }

  private static List<Mark> marks(In in) {
    long first = in.signed();
    return in.list(_ -> new Mark(first + in.signed(), in.natural()));
  }

  /** About how many bytes the entry takes in memory, which is more than it takes elsewhere. */
  public static long weight(Entry entry) {
    return OVERHEAD
        + switch (entry) {
          case Entry.Facts facts -> weight(facts.rows());
          case Entry.Receipt it ->
              (long) OVERHEAD
                  * (it.periods().size()
                      + it.onTime().size()
                      + it.late().size()
                      + it.tooLate().size());
          case Entry.Close close -> (long) OVERHEAD * close.marks().size();
          case Entry.Join join -> join.depot().length();
          case Entry.ClockSetting _, Entry.StandIn _, Entry.Quorum _, Entry.Freeze _ -> 0;
          case Entry.OpenChanges it ->
              weight(it.withdrawn())
                  + weight(it.rows())
                  + it.receipts().stream()
                      .mapToLong(one -> 2L * OVERHEAD + one.lines().length)
                      .sum();
          case Entry.SchemaNews news -> news.changes().source().length();
          case Entry.Sources sources -> sources.state().weight();
          case Entry.State state -> state.piece().length;
          case Entry.Carried carried -> weight(carried.facts().rows());
          case Entry.Kept kept -> weight(kept.facts().rows());
          case Entry.PurgeBegun begun -> 2L * OVERHEAD * begun.facts().size();
          case Entry.Expire expiry -> 2L * OVERHEAD * expiry.facts().size();
        };
  }

  public static long weight(List<byte[]> rows) {
    if (rows instanceof FactBatch batch) {
      return (OVERHEAD - 1L) * batch.size() + batch.buffer().length;
    }
    long weight = 0;
    for (byte[] row : rows) {
      weight += OVERHEAD + row.length;
    }
    return weight;
  }
}
