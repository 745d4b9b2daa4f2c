package dev.tallymark.language.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What one revision of a schema adds to the one before, by name.
 *
 * @param relations the new relations with all their columns, and the others with their new ones
 * @param lateStreams the streams, old or new, that are declared {@code late} from now on
 */
public record SchemaAddition(
    List<String> types, List<Columns> relations, List<String> lateStreams) {
  public record Columns(String relation, List<String> names) {}

  public boolean isEmpty() {
    return types.isEmpty() && relations.isEmpty() && lateStreams.isEmpty();
  }

  /**
   * The next revision. What is new is numbered after all that is there.
   *
   * @param declared this or any later revision, as its text has it
   */
  public Schema applyTo(Schema before, Schema declared) {
    var streams = new ArrayList<>(before.streams());
    var statics = new ArrayList<>(before.statics());
    var layouts = new HashMap<>(before.layouts());
    for (Columns added : relations) {
      Relation text = declared.find(added.relation).orElseThrow();
      Optional<Relation> old = before.find(added.relation);
      var columns = new ArrayList<>(old.map(Relation::columns).orElse(List.of()));
      added.names.forEach(
          name -> columns.add(text.columns().get(text.columnNames().indexOf(name))));
      var grown = new Relation(text.name(), List.copyOf(columns), text.kind(), text.span());
      List<Relation> kin = text.kind() instanceof Relation.Stream ? streams : statics;
      old.ifPresentOrElse(one -> kin.set(kin.indexOf(one), grown), () -> kin.add(grown));
      int original = old.map(one -> before.layout(one).original()).orElse(columns.size());
      layouts.put(grown.name(), layout(grown, original, text, declared.layout(text)));
    }
    var named = new HashMap<>(before.types());
    types.forEach(name -> named.put(name, requireNonNull(declared.types().get(name))));
    var lateness = new HashMap<>(before.lateness());
    lateStreams.forEach(name -> lateness.put(name, requireNonNull(declared.lateness().get(name))));
    return new Schema(
        List.copyOf(streams),
        List.copyOf(statics),
        Map.copyOf(named),
        Map.copyOf(layouts),
        Map.copyOf(lateness),
        before.revision() + 1);
  }

  private static ColumnLayout layout(
      Relation grown, int original, Relation text, ColumnLayout inText) {
    List<String> names = grown.columnNames();
    var written = new ArrayList<Integer>();
    var defaults = new TreeMap<Integer, Term>();
    for (int at = 0; at < text.columns().size(); at++) {
      int column = names.indexOf(text.columns().get(at).name());
      if (column >= 0) {
        written.add(column);
        Optional.ofNullable(inText.defaults().get(at))
            .ifPresent(value -> defaults.put(column, value));
      }
    }
    return new ColumnLayout(List.copyOf(written), Collections.unmodifiableMap(defaults), original);
  }
}
