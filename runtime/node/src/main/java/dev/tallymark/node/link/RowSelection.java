package dev.tallymark.node.link;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What an arrangement's readers need of its stream, which is all that may leave a depot for it
 * (I1).
 *
 * <p>A fact gives one row if it passes any filter. That row has the values of the filters that the
 * fact passes, and blanks in place of the others.
 */
public record RowSelection(List<Filter> filters) {
  /**
   * A column of the stream must have a value, which is a {@code String} or a {@code Long}. If it is
   * a {@link ValueFlag}, that must hold.
   */
  public record Equality(int column, Object value) {
    private static final int NUMBER = 0;
    private static final int SYMBOL = 1;
    private static final int FLAG = 2;

    public static List<Equality> of(ArrangementSpec spec) {
      return spec.guards().stream().map(one -> new Equality(one.column(), one.value())).toList();
    }

    /** Where a row shows whether it holds. Negative if nowhere. */
    int positionIn(ArrangementSpec spec) {
      if (!(value instanceof ValueFlag flag)) {
        return spec.columns().indexOf(column);
      }
      return spec.flags().contains(flag) ? spec.columns().size() + spec.flags().indexOf(flag) : -1;
    }

    private void write(Out out) {
      out.natural(column);
      switch (value) {
        case String text -> out.octet(SYMBOL).text(text);
        case ValueFlag flag ->
            out.octet(FLAG).signed(flag.start()).signed(flag.length()).text(flag.text());
        default -> out.octet(NUMBER).signed((Long) value);
      }
    }

    private static Equality read(In in) {
      int column = in.index();
      return switch (in.octet()) {
        case NUMBER -> new Equality(column, in.signed());
        case SYMBOL -> new Equality(column, in.text());
        case FLAG ->
            new Equality(column, new ValueFlag(column, in.signed(), in.signed(), in.text()));
        default -> throw new In.Malformed("not a constant");
      };
    }
  }

  /**
   * Passes the facts that meet all the equalities, and have no clock before {@code since}.
   *
   * @param unread the positions in a row that its readers do not use, in ascending order
   */
  public record Filter(List<Equality> equalities, long since, List<Integer> unread) {
    /** Its readers use every value. */
    public Filter(List<Equality> equalities, long since) {
      this(equalities, since, List.of());
    }

    /** What a table leaves unread, among the rows of an arrangement that has all its values. */
    public static List<Integer> unread(ArrangementSpec table, ArrangementSpec arrangement) {
      var unread = new BitSet();
      unread.set(0, arrangement.width());
      IntStream.of(table.positionsIn(arrangement)).forEach(unread::clear);
      return unread.stream().boxed().toList();
    }

    /** Those that read the value at a position. */
    public static List<Filter> reading(int position, Collection<Filter> filters) {
      return filters.stream().filter(filter -> !filter.unread.contains(position)).toList();
    }

    /** The same, but for the facts before this clock. */
    public Filter from(long clock) {
      return new Filter(equalities, Math.max(since, clock), unread);
    }

    public boolean passesEveryFact() {
      return equalities.isEmpty() && since == Time.NEVER;
    }

    private void write(Out out) {
      out.list(equalities, Equality::write).signed(since).list(unread, (at, o) -> o.natural(at));
    }

    private static Filter read(In in) {
      return new Filter(in.list(Equality::read), in.signed(), in.list(In::index));
    }
  }

  /** Every row and value that the spec describes. */
  public static RowSelection of(ArrangementSpec spec) {
    return new RowSelection(List.of(new Filter(Equality.of(spec), Time.NEVER)));
  }

  /**
   * By position, what stands for a value in the rows whose readers do not use it. No filter
   * compares the column with that, so no reader takes such a row for its own.
   */
  public List<Object> blanks(Schema schema, ArrangementSpec spec) {
    List<Type> types = spec.types(schema);
    var blanks = new ArrayList<Object>(Collections.nCopies(types.size(), 0L));
    for (int at = 0; at < spec.columns().size(); at++) {
      blanks.set(at, blankOf(spec.columns().get(at), types.get(at)));
    }
    return List.copyOf(blanks);
  }

  private Object blankOf(int column, Type type) {
    var constants = new HashSet<Object>();
    for (Filter filter : filters) {
      for (Equality test : filter.equalities) {
        if (test.column == column) {
          constants.add(test.value);
        }
      }
    }
    for (long n = 0; ; n++) {
      Object blank = type != Type.SYMBOL ? (Object) n : n == 0 ? "" : Long.toString(n);
      if (!constants.contains(blank)) {
        return blank;
      }
    }
  }

  /** It has the filters that exactly one of the two has. Doing that twice gives this one again. */
  RowSelection differenceFrom(RowSelection other) {
    if (filters.isEmpty()) {
      return other;
    }
    var either = new LinkedHashSet<>(other.filters);
    for (Filter filter : filters) {
      if (!either.remove(filter)) {
        either.add(filter);
      }
    }
    return new RowSelection(List.copyOf(either));
  }

  /** Whether it tests only columns that the rows show in the clear anyway (I1). */
  boolean isAllowedBy(Schema schema, ArrangementSpec spec) {
    List<Column> columns = schema.streams().get(spec.stream()).columns();
    int clock = spec.clockIndex(schema);
    for (Filter filter : filters) {
      for (Equality test : filter.equalities) {
        if (test.positionIn(spec) < 0
            || filter.unread.contains(test.positionIn(spec))
            || (columns.get(test.column).role() == Column.Role.BLINDED)
                != (test.value instanceof ValueFlag)) {
          return false;
        }
      }
      if (filter.unread.contains(spec.keyIndex()) || filter.unread.contains(clock)) {
        return false;
      }
    }
    return true;
  }

  public void write(Out out) {
    out.list(filters, Filter::write);
  }

  public static RowSelection read(In in) {
    return new RowSelection(in.list(Filter::read));
  }

  /** In checkpoints of format 5, all filters leave the same positions unread. */
  public static RowSelection readFormat5(In in) {
    List<Filter> filters = in.list(_ -> new Filter(in.list(Equality::read), in.signed()));
    List<Integer> unread = in.list(In::index);
    return new RowSelection(
        filters.stream().map(one -> new Filter(one.equalities, one.since, unread)).toList());
  }
}
