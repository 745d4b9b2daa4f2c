package dev.tallymark.node.link;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The arrangements that a twin wants a depot to feed, and how much of the depot's log each has.
 *
 * @param have by the id of an arrangement
 */
public record RowOrder(List<Wanted> arrangements, Coverage have) {
  public static final RowOrder NONE = new RowOrder(List.of(), Coverage.nothing());

  /** A few bytes can name thousands. The catalog has no room for programs with more than this. */
  private static final long MOST_READERS = 1 << 20;

  private static final int FIRST_READ_TAG = 1;

  /** Above the id of every program. */
  private static final long FIRST_READER = 1L << 62;

  /**
   * @param id the twin's own number for it, which means nothing at any other twin
   * @param since facts with an earlier clock are left out
   * @param readers the programs that the depot's ledger charges with its rows
   * @param firstRead nobody will read a reference's rows as of an earlier time
   */
  public record Wanted(
      long id,
      ArrangementSpec spec,
      RowSelection selection,
      long since,
      ProgramSet readers,
      long firstRead) {
    public Wanted(
        long id, ArrangementSpec spec, RowSelection selection, long since, ProgramSet readers) {
      this(id, spec, selection, since, readers, Time.NEVER);
    }

    public Wanted(long id, ArrangementSpec spec, long since) {
      this(id, spec, RowSelection.of(spec), since, ProgramSet.NONE);
    }

    /** It needs nothing that an expiry or a purge through an earlier time has taken. */
    public long neededFrom() {
      return Math.max(since, firstRead);
    }

    /** Whether it is well-formed for the schema, and shows no private or blinded value (I1). */
    public boolean isAllowedBy(Schema schema) {
      return spec.isAllowedBy(schema) && selection.isAllowedBy(schema, spec);
    }

    /**
     * An amendment names only the filters that come and go. This turns an arrangement that a flow
     * has already into that form, and back.
     */
    public Wanted differenceFrom(Wanted known) {
      return new Wanted(
          id, spec, selection.differenceFrom(known.selection), since, readers, firstRead);
    }

    /** Whether a flow that has this need not hear of the newer one. */
    public boolean serves(Wanted newer) {
      return hasRowsOf(newer) && readers.equals(newer.readers);
    }

    /** The same, whoever reads them. */
    public boolean hasRowsOf(Wanted newer) {
      return since <= newer.since
          && equals(new Wanted(newer.id, newer.spec, newer.selection, since, readers, firstRead));
    }

    private void write(Out out) {
      spec.write(out.natural(id));
      selection.write(out);
      readers.write(out.signed(since));
      new TaggedFields()
          .putIfPresent(
              FIRST_READ_TAG,
              Optional.of(firstRead).filter(time -> time != Time.NEVER),
              (time, o) -> o.signed(time))
          .write(out);
    }

    private static Wanted read(In in) {
      return new Wanted(
          in.natural(),
          ArrangementSpec.read(in),
          RowSelection.read(in),
          in.signed(),
          ProgramSet.read(in),
          TaggedFields.read(in).get(FIRST_READ_TAG, In::signed).orElse(Time.NEVER));
    }
  }

  /** A depot that refuses an order lists programs and arrangements together, by these numbers. */
  public static long asReader(long arrangement) {
    return FIRST_READER + arrangement;
  }

  /** The arrangement that such a number stands for, if it does not stand for a program. */
  public static OptionalLong arrangementOf(long reader) {
    return reader >= FIRST_READER ? OptionalLong.of(reader - FIRST_READER) : OptionalLong.empty();
  }

  RowOrder amended(RowOrder joining, ProgramSet leaving) {
    var byId = new TreeMap<Long, Wanted>();
    Stream.concat(arrangements.stream(), joining.arrangements.stream())
        .filter(wanted -> !leaving.has(wanted.id))
        .forEach(wanted -> byId.put(wanted.id, wanted));
    return new RowOrder(List.copyOf(byId.values()), joining.have);
  }

  /** Where its arrangements are, each place once. */
  public Stream<Reach> reaches() {
    return arrangements.stream().map(wanted -> have.of(wanted.id)).distinct();
  }

  public void write(Out out) {
    out.list(arrangements, Wanted::write);
    if (!arrangements.isEmpty()) {
      have.write(out);
    }
  }

  public static RowOrder read(In in) {
    var arrangements = new ArrayList<Wanted>();
    long readers = 0;
    for (int left = in.index(); left > 0; left--) {
      arrangements.add(Wanted.read(in));
      readers += arrangements.getLast().readers.size();
      if (readers > MOST_READERS) {
        throw new In.Malformed("too many readers of arrangements");
      }
    }
    return arrangements.isEmpty() ? NONE : new RowOrder(arrangements, Coverage.read(in));
  }
}
