package dev.tallymark.analyzer.lookup;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The facts of a stream that meet all of some conditions. */
public record FactSelector(int stream, List<Condition> conditions) {
  /** The column has one of these values, or one that a link gives. */
  public record Condition(int column, List<String> values, List<Link> links) {}

  /**
   * The symbols in a column of the facts that a selector chooses, such as the bags that a parcel
   * was packed in. A selector may link to itself.
   *
   * @param selector a position among the lookup's selectors
   */
  public record Link(int selector, int column) {
    public void write(Out out) {
      out.natural(selector).natural(column);
    }

    public static Link read(In in) {
      return new Link(in.index(), in.index());
    }
  }

  /**
   * The columns by which a depot can find facts. A private one is never among them, since the time
   * of a lookup would tell of its values. Nor is an added one, since older facts do not store it.
   */
  public static int[] indexedColumns(Schema schema, Relation stream) {
    return IntStream.range(0, stream.columns().size())
        .filter(at -> isIndexed(schema, stream, at))
        .toArray();
  }

  private static boolean isIndexed(Schema schema, Relation stream, int column) {
    return column < schema.layout(stream).original()
        && stream.columns().get(column).type() == Type.SYMBOL
        && stream.columns().get(column).isOrdinary();
  }

  /**
   * Whether they use only indexed columns, and link no blinded column with an open one. That would
   * show a tally node the value behind a token (I1).
   */
  public static boolean areAllowed(List<FactSelector> all, Schema schema) {
    for (FactSelector selector : all) {
      for (Condition condition : selector.conditions) {
        Optional<Column.Role> role = selector.roleOf(condition.column, schema);
        if (role.isEmpty()) {
          return false;
        }
        for (Link link : condition.links) {
          if (link.selector >= all.size()
              || !all.get(link.selector).roleOf(link.column, schema).equals(role)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Empty unless its stream has such a column, with an index. */
  public Optional<Column.Role> roleOf(int column, Schema schema) {
    List<Relation> streams = schema.streams();
    return stream < streams.size() && isIndexed(schema, streams.get(stream), column)
        ? Optional.of(streams.get(stream).columns().get(column).role())
        : Optional.empty();
  }

  public void write(Out out) {
    out.natural(stream)
        .list(
            conditions,
            (one, _) ->
                out.natural(one.column)
                    .list(one.values, (value, _) -> out.text(value))
                    .list(one.links, Link::write));
  }

  public static FactSelector read(In in) {
    return new FactSelector(
        in.index(),
        in.list(_ -> new Condition(in.index(), in.list(In::text), in.list(Link::read))));
  }
}
