package dev.tallymark.simulator;

import dev.tallymark.depot.log.Streams;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.oracle.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The revisions that a simulated schema may go through, and what a program of each is to see of the
 * facts. A {@link Fact} has its values as a depot should store them.
 */
final class Revisions {
  /** The last that adds streams or columns. */
  static final int LAST = 2;

  /** It declares {@code scan} late. */
  static final int LATE = 3;

  /** New things are declared before old ones and between them, which must not renumber any. */
  private static final String FIRST_TEXT =
      ".stream damage(parcel: symbol, depot: symbol owner, at: time clock, cost: number = 5)\n"
          + Workload.SCHEMA_TEXT
              .replace("scan(parcel: symbol,", "scan(parcel: symbol, lane: symbol = \"main\",")
              .replace("name: symbol)", "name: symbol, rank: number = 1)");

  private static final String SECOND_TEXT =
      ".stream audit(at: time clock, depot: symbol owner)\n.static kind(name: symbol)\n"
          + FIRST_TEXT
              .replace("scan(", "scan(note: symbol private = \"none\", grade: number = -1, ")
              .replace("cost: number = 5", "cost: number = 5, cause: symbol = \"dent\"");

  private static final String LATE_TEXT =
      SECOND_TEXT.replaceFirst("\\.stream scan\\(.*", "$0 late 3ms");

  private static final List<SchemaChanges> CHANGES = new ArrayList<>(List.of(SchemaChanges.NONE));
  private static final List<Schema> SCHEMAS = new ArrayList<>(List.of(Workload.SCHEMA));

  static {
    var known = new KnownSchema(Workload.SCHEMA);
    for (String text : List.of(FIRST_TEXT, SECOND_TEXT, LATE_TEXT)) {
      known.learn(
          known.changes().followedBy(new Source("schema", text), known.newest()).orElseThrow());
      CHANGES.add(known.changes());
      SCHEMAS.add(known.newest());
    }
  }

  /** It has every stream that any run has, under the same number. */
  static final Schema NEWEST = SCHEMAS.getLast();

  private Revisions() {}

  static SchemaChanges changes(int revision) {
    return CHANGES.get(revision);
  }

  static Schema schema(int revision) {
    return SCHEMAS.get(revision);
  }

  /** The values without the defaults of added columns at their end. */
  static List<Object> stored(String stream, List<Object> values) {
    ColumnLayout layout = NEWEST.layout(NEWEST.find(stream).orElseThrow());
    int end = values.size();
    while (end > layout.original()
        && values.get(end - 1).equals(layout.defaultOf(end - 1).orElseThrow())) {
      end--;
    }
    return List.copyOf(values.subList(0, end));
  }

  /** Exactly the columns that the relation has in a schema. */
  static List<Object> seenIn(Schema schema, String name, List<Object> values) {
    Relation relation = schema.find(name).orElseThrow();
    return IntStream.range(0, relation.columns().size())
        .mapToObj(
            at ->
                at < values.size()
                    ? values.get(at)
                    : schema.layout(relation).defaultOf(at).orElseThrow())
        .toList();
  }

  /** Whether a node with this schema could be sent the fact. */
  static boolean allows(Schema schema, Fact fact) {
    return schema
        .find(fact.stream())
        .filter(stream -> stream.columns().size() >= fact.values().size())
        .isPresent();
  }

  /** The late fact that a companion's fact keeps. */
  static List<Object> withoutRecorded(Fact kept) {
    var values = new ArrayList<>(kept.values());
    values.remove(NEWEST.find(kept.stream()).orElseThrow().indexOf(Column.Role.CLOCK));
    return values;
  }

  /** The oracle knows no defaults, and has a companion's clock last. */
  static List<Fact> forOracle(int revision, List<Fact> facts) {
    if (revision == 0 && facts.stream().allMatch(fact -> allows(Workload.SCHEMA, fact))) {
      return facts;
    }
    return facts.stream().map(fact -> forOracle(schema(revision), fact)).distinct().toList();
  }

  private static Fact forOracle(Schema schema, Fact fact) {
    var values = new ArrayList<>(seenIn(schema, fact.stream(), fact.values()));
    if (Streams.isCompanion(schema.streamNumber(fact.stream()))) {
      values.add(
          values.remove(schema.find(fact.stream()).orElseThrow().indexOf(Column.Role.CLOCK)));
    }
    return new Fact(fact.stream(), fact.depot(), fact.clock(), List.copyOf(values));
  }

  static String textForOracle(int revision) {
    Schema schema = schema(revision);
    return revision == 0
        ? Workload.SCHEMA_TEXT
        : schema
            .relations()
            .filter(relation -> !relation.name().endsWith("_late"))
            .map(relation -> declaration(relation, schema))
            .collect(Collectors.joining());
  }

  private static String declaration(Relation relation, Schema schema) {
    String end =
        schema.lateness().get(relation.name()) instanceof Long millis
            ? ") late " + millis + "ms\n"
            : ")\n";
    String keyword = relation.kind() instanceof Relation.Stream ? ".stream " : ".static ";
    return relation.columns().stream()
        .map(
            column ->
                column.name()
                    + ": "
                    + word(column.type())
                    + (column.role() == Column.Role.PLAIN ? "" : " " + word(column.role())))
        .collect(Collectors.joining(", ", keyword + relation.name() + "(", end));
  }

  private static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
