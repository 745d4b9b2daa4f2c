package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ValueOrigins.Place;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds a join that keeps a reference's keys for ever, so that an erased customer would stay in it.
 * A stream's column holds such keys if it has the name of the key, or if some rule looks the key up
 * by it. A table holds them if its values come from such a column, or from the reference alone.
 */
public final class KeptKeys {
  /** Some rule looks the reference's key up by this column. */
  public record Lookup(String reference, String stream, int column) {}

  /** A column of a table that is joined for ever. */
  private record Kept(Relation table, Type type, Set<Place> origins) {}

  private final Schema schema;
  private final List<Kept> kept = new ArrayList<>();
  private final Set<Lookup> lookups = new HashSet<>();

  private KeptKeys(Schema schema) {
    this.schema = schema;
  }

  public static KeptKeys of(Plan plan) {
    var keys = new KeptKeys(plan.schema());
    if (plan.schema().references().isEmpty()) {
      return keys;
    }
    var origins = new ValueOrigins(plan);
    for (Relation reference : plan.schema().references()) {
      origins.compared().stream()
          .filter(places -> places.contains(keyOf(reference)))
          .flatMap(Set::stream)
          .forEach(
              it -> keys.lookups.add(new Lookup(reference.name(), it.relation(), it.column())));
    }
    for (Stage stage : plan.stages()) {
      for (Table table : stage.tables()) {
        if (isJoinedForEver(plan, stage, table)) {
          keys.keep(table.relation(), origins);
        }
      }
    }
    return keys;
  }

  /** As far as the plan alone shows it. */
  static Optional<Diagnostic> in(Plan plan) {
    KeptKeys keys = of(plan);
    return keys.refusal(keys.lookups);
  }

  /** With what the plans of other programs show. They are read only if it keeps anything. */
  public static Optional<Diagnostic> beside(Plan plan, Stream<Plan> others) {
    KeptKeys keys = of(plan);
    if (!keys.kept.isEmpty()) {
      others.forEach(other -> keys.lookups.addAll(of(other).lookups));
    }
    return keys.refusal(keys.lookups);
  }

  public Set<Lookup> lookups() {
    return lookups;
  }

  /** {@code known} are its own lookups, and those of any other plans. */
  public Optional<Diagnostic> refusal(Set<Lookup> known) {
    for (Kept column : kept) {
      for (Relation reference : schema.references()) {
        if (keysIn(column, reference, known).orElse(null) instanceof String name) {
          return Optional.of(refusal(column.table, reference, name));
        }
      }
    }
    return Optional.empty();
  }

  private void keep(Relation table, ValueOrigins origins) {
    for (int column = 0; column < table.columns().size(); column++) {
      Type type = table.columns().get(column).type();
      if (type == Type.SYMBOL || type == Type.NUMBER) {
        kept.add(new Kept(table, type, origins.of(table.name(), column)));
      }
    }
  }

  /** The name of the column from which it has the reference's keys, if it has them. */
  private Optional<String> keysIn(Kept kept, Relation reference, Set<Lookup> known) {
    Column key = reference.columns().get(keyOf(reference).column());
    if (kept.type != key.type()) {
      return Optional.empty();
    }
    for (Relation stream : schema.streams()) {
      for (int at = 0; !stream.isReference() && at < stream.columns().size(); at++) {
        Column column = stream.columns().get(at);
        if (kept.origins.contains(new Place(stream.name(), at))
            && column.type() == key.type()
            && column.role() != Column.Role.OWNER
            && !(at == Subjects.columnOf(stream) && onlyMarks(reference, column))
            && (column.name().equals(key.name())
                || known.contains(new Lookup(reference.name(), stream.name(), at)))) {
          return Optional.of(column.name());
        }
      }
    }
    boolean areListed =
        kept.origins.contains(keyOf(reference))
            && kept.origins.stream()
                .allMatch(
                    it -> schema.find(it.relation()).filter(Relation::isReference).isPresent());
    return areListed ? Optional.of(key.name()) : Optional.empty();
  }

  /**
   * Nearly every join goes by what its streams are about, such as parcels. So that passes if the
   * shards have only tokens of it, or if the reference says nothing about its keys but which they
   * are, as a list of cancelled parcels does.
   */
  private static boolean onlyMarks(Relation reference, Column subject) {
    return subject.role() == Column.Role.BLINDED
        || Reference.of(reference).deleted() == Reference.of(reference).key().size() + 1;
  }

  /** Of a key with several columns, the first symbol. */
  private static Place keyOf(Relation reference) {
    return new Place(reference.name(), Subjects.columnOf(reference));
  }

  /** A state's own rules say how long it has a tuple, and a reference's rows are purged. */
  private static boolean isJoinedForEver(Plan plan, Stage stage, Table table) {
    String name = table.relation().name();
    return table.spent().stream().anyMatch(wait -> wait.through().isEmpty())
        && (table.arranged().isEmpty()
            || ArrangedReads.retention(plan.schema(), stage, table).stream()
                .anyMatch(lag -> lag.millis() == RetentionLag.UNBOUNDED))
        && !name.startsWith("+")
        && !name.startsWith("-")
        && table.arranged().filter(spec -> plan.schema().isReference(spec.stream())).isEmpty()
        && stage.compactions().stream()
            .filter(KeptKeys::endsKeys)
            .noneMatch(one -> one.relation().equals(name));
  }

  /** Where a table's rows only supersede each other, the best row of each key stays. */
  private static boolean endsKeys(Compaction compaction) {
    return compaction instanceof Compaction.Purged
        || (compaction instanceof Compaction.Superseded rows && !rows.by().equals(rows.relation()));
  }

  private static Diagnostic refusal(Relation table, Relation reference, String column) {
    return Diagnostic.error(
            "keeps-erased",
            "this would keep each `%s` for ever, also after it is erased from `%s`"
                .formatted(column, reference.name()),
            table.span(),
            "a fact of any later time may join these rows")
        .help(
            "join facts only within a bounded time of each other, as in `t <= u + 7d, u <= t + 7d`");
  }
}
