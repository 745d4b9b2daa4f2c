package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A later table of a static relation. The founding one counts as version 1, and is in the {@link
 * Genesis}.
 *
 * @param from it is in force for the answers that a progress through this time does not cover
 * @param madeAt the time of day, for people
 */
public record StaticTable(int version, long from, String author, long madeAt, Rows rows) {
  /** How the catalog holds a table's rows. Only {@link OldTables} makes any but the first. */
  enum Form {
    WHOLE,
    /** The rows that are in just one of this table and the relation's next. */
    DIFFERENCE,
    DROPPED
  }

  /** The rows, compressed. They are named by their digest, so equal names mean equal rows. */
  public static final class Rows {
    /** No compressed form begins with this. */
    private static final byte DIFFERENCE_MARK = 127;

    private final String name;
    private final int count;
    private final byte[] packed;

    private Rows(String name, int count, byte[] packed) {
      this.name = name;
      this.count = count;
      this.packed = packed;
    }

    /** From tuples in the form of {@code Values}. Their order and their repeats do not matter. */
    public static Rows of(String relation, List<byte[]> tuples) {
      var distinct = new TreeSet<byte[]>(Arrays::compare);
      distinct.addAll(tuples);
      byte[] encoded = new Out().list(distinct, (row, out) -> out.bytes(row)).toBytes();
      return new Rows(
          RunScope.tableName(relation, StoredPlan.digestOf(encoded)),
          distinct.size(),
          Squeeze.pack(encoded));
    }

    /** The name under which plans read them. */
    public String name() {
      return name;
    }

    public int count() {
      return count;
    }

    public List<byte[]> unpack() {
      Invariant.check(form() == Form.WHOLE, "only a whole table is read as one");
      return decode(packed);
    }

    Form form() {
      if (packed.length == 0) {
        return Form.DROPPED;
      }
      return packed[0] == DIFFERENCE_MARK ? Form.DIFFERENCE : Form.WHOLE;
    }

    List<byte[]> difference() {
      return decode(Arrays.copyOfRange(packed, 1, packed.length));
    }

    Rows asDifference(Collection<byte[]> differing) {
      byte[] encoded = new Out().list(differing, (row, out) -> out.bytes(row)).toBytes();
      return new Rows(
          name, count, new Out().octet(DIFFERENCE_MARK).raw(Squeeze.pack(encoded)).toBytes());
    }

    Rows asDropped() {
      return new Rows(name, count, new byte[0]);
    }

    private static List<byte[]> decode(byte[] packed) {
      return List.copyOf(new In(Squeeze.unpack(packed)).list(In::bytes));
    }

    public void write(Out out) {
      out.text(name).natural(count).bytes(packed);
    }

    public static Rows read(In in) {
      return new Rows(in.text(), in.index(), in.bytes());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Rows rows && rows.name.equals(name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }

    @Override
    public String toString() {
      return name;
    }
  }

  StaticTable with(Rows stored) {
    return new StaticTable(version, from, author, madeAt, stored);
  }

  /** The form counts, so that a table which has shrunk is news. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StaticTable table
        && table.version == version
        && table.from == from
        && table.author.equals(author)
        && table.madeAt == madeAt
        && table.rows.equals(rows)
        && table.rows.form() == rows.form();
  }

  @Override
  public int hashCode() {
    return Objects.hash(version, from, rows);
  }

  public String relation() {
    return RunScope.relationOf(rows.name);
  }

  /** Sorts the tables of one relation by their versions. */
  String key() {
    return "%s/%08d".formatted(relation(), version);
  }

  /** How much of the catalog it takes. */
  int bytes() {
    return rows.packed.length + 2 * rows.name.length() + author.length() + 32;
  }

  public void write(Out out) {
    rows.write(out.natural(version).signed(from).text(author).signed(madeAt));
  }

  public static StaticTable read(In in) {
    return new StaticTable(in.index(), in.signed(), in.text(), in.signed(), Rows.read(in));
  }
}
