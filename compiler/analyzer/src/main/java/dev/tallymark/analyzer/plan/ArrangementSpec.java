package dev.tallymark.analyzer.plan;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says which rows and columns of a stream an arrangement holds. Each row goes to the shard that its
 * key hashes to, unless all are gathered. All column numbers are positions in the stream.
 *
 * @param columns in ascending order. They include the key, the clock and every guarded column.
 * @param guards the values that a fact must have to be included, in ascending order of column
 * @param home the one shard that gets every row, for rules that search by keys of any shard
 * @param flags they follow the columns in each row
 */
public record ArrangementSpec(
    int stream,
    int key,
    List<Integer> columns,
    List<Guard> guards,
    OptionalInt home,
    List<ValueFlag> flags) {
  public ArrangementSpec(int stream, int key, List<Integer> columns, List<Guard> guards) {
    this(stream, key, columns, guards, OptionalInt.empty(), List.of());
  }

  /** A column that must equal a constant. */
  public record Guard(int column, Term constant) {
    /** A {@code String} or a {@code Long}. */
    public Object value() {
      return constant instanceof Term.Symbol symbol
          ? symbol.value()
          : ((Term.Numeric) constant).bits();
    }
  }

  /** Whether an arrangement of this kind has every row and column of the other kind. */
  public boolean covers(ArrangementSpec other) {
    return stream == other.stream
        && key == other.key
        && home.equals(other.home)
        && columns.containsAll(other.columns)
        && flags.containsAll(other.flags)
        && other.guards.containsAll(guards);
  }

  /** Whether each of its values is in the rows of some of the others, by whatever key. */
  public boolean showsNoMoreThan(Collection<ArrangementSpec> others) {
    List<ArrangementSpec> wider =
        others.stream()
            .filter(
                other ->
                    stream == other.stream
                        && guards.containsAll(other.guards)
                        && other.columns.contains(key))
            .toList();
    return columns.stream()
            .allMatch(column -> wider.stream().anyMatch(other -> other.columns.contains(column)))
        && flags.stream()
            .allMatch(flag -> wider.stream().anyMatch(other -> other.flags.contains(flag)));
  }

  /** Whether the two select the same facts by the same key, whatever their columns. */
  public boolean hasSameRows(ArrangementSpec other) {
    return stream == other.stream
        && key == other.key
        && home.equals(other.home)
        && guards.equals(other.guards);
  }

  /** It takes the other's flags too, unless it would then have too many. */
  public ArrangementSpec withColumnsOf(ArrangementSpec other) {
    List<Integer> union =
        Stream.concat(columns.stream(), other.columns.stream()).distinct().sorted().toList();
    var wider = new ArrangementSpec(stream, key, union, guards, home, flags);
    return wider.withFlags(other.flags).orElse(wider);
  }

  /** Empty if it would have too many. */
  public Optional<ArrangementSpec> withFlags(List<ValueFlag> more) {
    List<ValueFlag> union =
        Stream.concat(flags.stream(), more.stream()).distinct().sorted(ValueFlag.ORDER).toList();
    return Optional.of(new ArrangementSpec(stream, key, columns, guards, home, union))
        .filter(_ -> union.size() <= ValueFlag.MOST_PER_ARRANGEMENT);
  }

  /** How many values a row has. */
  public int width() {
    return columns.size() + flags.size();
  }

  /** For each value of a row, its position in the rows of an arrangement that covers this one. */
  public int[] positionsIn(ArrangementSpec wider) {
    return IntStream.concat(
            columns.stream().mapToInt(wider.columns::indexOf),
            flags.stream().mapToInt(flag -> wider.columns.size() + wider.flags.indexOf(flag)))
        .toArray();
  }

  public ArrangementSpec gatheredAt(int shard) {
    return new ArrangementSpec(stream, key, columns, guards, OptionalInt.of(shard), flags);
  }

  /** The same rows, each on the shard that its key hashes to. */
  public ArrangementSpec spread() {
    return new ArrangementSpec(stream, key, columns, guards, OptionalInt.empty(), flags);
  }

  /** The position of the key in a row. */
  public int keyIndex() {
    return columns.indexOf(key);
  }

  /** The position of the clock in a row. */
  public int clockIndex(Schema schema) {
    return columns.indexOf(schema.streams().get(stream).indexOf(Column.Role.CLOCK));
  }

  public List<Type> types(Schema schema) {
    List<Column> all = schema.streams().get(stream).columns();
    return Stream.concat(
            columns.stream().map(column -> all.get(column).type()),
            flags.stream().map(_ -> Type.NUMBER))
        .toList();
  }

  /** The positions in a row that hold tokens. */
  public int[] tokenIndexes(Schema schema) {
    List<Column> all = schema.streams().get(stream).columns();
    return IntStream.range(0, columns.size())
        .filter(index -> all.get(columns.get(index)).role() == Column.Role.BLINDED)
        .toArray();
  }

  /**
   * Whether it is well-formed for the schema, names no private column, and guards no blinded one
   * (I1).
   */
  public boolean isAllowedBy(Schema schema) {
    if (stream >= schema.streams().size()) {
      return false;
    }
    Relation relation = schema.streams().get(stream);
    return columns.equals(columns.stream().distinct().sorted().toList())
        && columns.contains(key)
        && columns.contains(relation.indexOf(Column.Role.CLOCK))
        && guards.stream().allMatch(guard -> columns.contains(guard.column))
        && columns.getLast() < relation.columns().size()
        && flags.size() <= ValueFlag.MOST_PER_ARRANGEMENT
        && flags.stream().allMatch(flag -> flag.isAllowedIn(relation))
        && guards.stream()
            .noneMatch(guard -> relation.columns().get(guard.column).role() == Column.Role.BLINDED)
        && columns.stream().noneMatch(c -> relation.columns().get(c).role() == Column.Role.PRIVATE);
  }

  public void write(Out out) {
    out.natural(stream).natural(key).list(columns, (column, o) -> o.natural(column));
    out.list(guards, ArrangementSpec::writeGuard).flag(home.isPresent());
    home.ifPresent(out::natural);
    out.list(flags, ValueFlag::write);
  }

  public static ArrangementSpec read(In in) {
    return new ArrangementSpec(
        in.index(),
        in.index(),
        in.list(In::index),
        in.list(ArrangementSpec::readGuard),
        in.flag() ? OptionalInt.of(in.index()) : OptionalInt.empty(),
        in.list(ValueFlag::read));
  }

  private static void writeGuard(Guard guard, Out out) {
    out.natural(guard.column).octet(guard.constant.type().ordinal());
    switch (guard.constant) {
      case Term.Symbol symbol -> out.text(symbol.value());
      case Term.Numeric number -> out.signed(number.bits());
      default -> throw new IllegalArgumentException("a guard has a constant");
    }
  }

  private static Guard readGuard(In in) {
    int column = in.index();
    Type type = in.constant(Type.values());
    return new Guard(
        column,
        type == Type.SYMBOL ? new Term.Symbol(in.text()) : new Term.Numeric(in.signed(), type));
  }
}
