package dev.tallymark.language.declare;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * What a rule needs to know of a relation or a state.
 *
 * @param sorts one for each column
 */
public record Signature(Relation relation, List<Sort> sorts, boolean isState) {
  static Signature of(Relation relation) {
    return new Signature(
        relation, relation.columns().stream().map(c -> Sort.erased(c.type())).toList(), false);
  }

  /** The relation behind {@code tick(period, w)}. */
  public static Signature tick(long period, Span span) {
    var columns = List.of(new Column("at", Type.TIME, Column.Role.PLAIN));
    return of(new Relation("tick(" + period + ")", columns, new Relation.Tick(period), span));
  }

  public String name() {
    return relation.name();
  }

  public List<String> columnNames() {
    return relation.columnNames();
  }

  public boolean isFromSchema() {
    return relation.kind() instanceof Relation.Stream || relation.kind() instanceof Relation.Static;
  }

  /** A state's inserts: its columns, then the time. */
  public Relation inserts() {
    return changes("+");
  }

  public Relation deletes() {
    return changes("-");
  }

  private Relation changes(String sign) {
    var columns = new ArrayList<>(relation.columns());
    columns.add(new Column("@", Type.TIME, Column.Role.PLAIN));
    return new Relation(
        sign + name(), List.copyOf(columns), new Relation.Derived(), relation.span());
  }

  /** As in {@code region(depot, name)}. */
  public String outline() {
    return name() + "(" + String.join(", ", columnNames()) + ")";
  }
}
