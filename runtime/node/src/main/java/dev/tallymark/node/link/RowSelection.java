package dev.tallymark.node.link;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * What an arrangement's readers need of its stream, which is all that may leave a depot for it
 * (I1).
 *
 * @param filters a fact gives one row if it passes any of them
 * @param blanks the positions in a row that nobody reads any more, in ascending order. They carry
 *     zero or the empty symbol.
 */
public record RowSelection(List<Filter> filters, List<Integer> blanks) {
  /** A column of the stream must have a value, which is a {@code String} or a {@code Long}. */
  public record Equality(int column, Object value) {
    public static List<Equality> of(ArrangementSpec spec) {
      return spec.guards().stream().map(one -> new Equality(one.column(), one.value())).toList();
    }

    private void write(Out out) {
      out.natural(column).flag(value instanceof String);
      var _ = value instanceof String text ? out.text(text) : out.signed((Long) value);
    }

    private static Equality read(In in) {
      return new Equality(in.index(), in.flag() ? in.text() : (Object) in.signed());
    }
  }

  /** Passes the facts that meet all the equalities, and have no clock before {@code since}. */
  public record Filter(List<Equality> equalities, long since) {
    private void write(Out out) {
      out.list(equalities, Equality::write).signed(since);
    }

    private static Filter read(In in) {
      return new Filter(in.list(Equality::read), in.signed());
    }
  }

  /** Every row and value that the spec describes. */
  public static RowSelection of(ArrangementSpec spec) {
    return new RowSelection(List.of(new Filter(Equality.of(spec), Time.NEVER)), List.of());
  }

  /** It has the filters that exactly one of the two has. Doing that twice gives this one again. */
  RowSelection differenceFrom(RowSelection other) {
    if (filters.isEmpty()) {
      return new RowSelection(other.filters, blanks);
    }
    var either = new LinkedHashSet<>(other.filters);
    for (Filter filter : filters) {
      if (!either.remove(filter)) {
        either.add(filter);
      }
    }
    return new RowSelection(List.copyOf(either), blanks);
  }

  /** Whether it tests only columns that the rows show in the clear anyway (I1). */
  boolean isAllowedBy(Schema schema, ArrangementSpec spec) {
    List<Column> columns = schema.streams().get(spec.stream()).columns();
    return filters.stream()
            .flatMap(filter -> filter.equalities.stream())
            .allMatch(
                test ->
                    spec.columns().contains(test.column)
                        && columns.get(test.column).role() != Column.Role.BLINDED)
        && !blanks.contains(spec.keyIndex())
        && !blanks.contains(spec.clockIndex(schema));
  }

  public void write(Out out) {
    out.list(filters, Filter::write).list(blanks, (blank, o) -> o.natural(blank));
  }

  public static RowSelection read(In in) {
    return new RowSelection(in.list(Filter::read), in.list(In::index));
  }
}
