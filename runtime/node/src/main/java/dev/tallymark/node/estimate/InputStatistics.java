package dev.tallymark.node.estimate;

import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.estimate.RowRate.Kind;
import dev.tallymark.node.estimate.RowRate.Spread;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What is known of a program's inputs: the depots' reports, and the static relations themselves.
 */
final class InputStatistics {
  static final double DAY_MILLIS = 86_400_000;

  /** Depots say nothing about a private column. */
  private static final double PRIVATE_VALUES = 10;

  private record Lookup(String relation, List<Term> constants, int column) {}

  private final Genesis genesis;
  private final FleetProfile fleet;
  private final Map<List<Object>, RowRate> rates = new HashMap<>();
  private final Map<Integer, Map<String, StreamProfile>> byStream = new HashMap<>();
  private final Map<Lookup, Set<Object>> lookups = new HashMap<>();
  private final Map<Lookup, Integer> distinctValues = new HashMap<>();

  InputStatistics(Genesis genesis, FleetProfile fleet) {
    this.genesis = genesis;
    this.fleet = fleet;
  }

  /** The facts of a stream at some of the depots, or else at all. */
  RowRate rateOf(Relation stream, Optional<Set<Object>> depots) {
    return rates.computeIfAbsent(
        List.of(stream.name(), depots),
        _ -> measure(stream, depot -> depots.isEmpty() || depots.get().contains(depot)));
  }

  private RowRate measure(Relation stream, Predicate<String> depots) {
    List<StreamProfile> chosen =
        reports(genesis.schema().streamNumber(stream.name())).entrySet().stream()
            .filter(report -> depots.test(report.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    double perDay = chosen.stream().mapToDouble(StreamProfile::factsPerDay).sum();
    double busiest = chosen.stream().mapToDouble(StreamProfile::factsPerDay).max().orElse(0);
    return new RowRate(
        perDay,
        chosen.stream().mapToDouble(StreamProfile::busiestDay).sum(),
        perDay == 0 ? 0 : busiest / perDay,
        IntStream.range(0, stream.columns().size())
            .mapToObj(column -> spreadOf(stream, column, chosen, perDay))
            .toList());
  }

  /** For each depot, how many of its stored facts of the stream have a clock from a time on. */
  Map<String, Double> storedFrom(String stream, long from) {
    var facts = new LinkedHashMap<String, Double>();
    reports(genesis.schema().streamNumber(stream))
        .forEach(
            (depot, report) -> {
              double days = ((double) report.latestClock() - from) / DAY_MILLIS;
              double since = from == Time.NEVER ? report.stored() : days * report.factsPerDay();
              facts.put(depot, Math.max(0, Math.min(since, report.stored())));
            });
    return facts;
  }

  /** The values in one column of the rows of a static relation that have the atom's constants. */
  Set<Object> values(Literal.Atom atom, int column) {
    var anything = new Term.Variable("_", atom.arguments().get(column).type());
    List<Term> constants =
        atom.arguments().stream().map(t -> t instanceof Term.Variable ? anything : t).toList();
    return lookups.computeIfAbsent(new Lookup(atom.relation(), constants, column), this::scan);
  }

  private List<byte[]> rowsOf(String relation) {
    Schema schema = genesis.schema();
    List<byte[]> rows = genesis.knownStatics().newest(relation);
    return schema.find(relation).map(one -> AddedColumns.fit(rows, one, schema)).orElse(rows);
  }

  /** Every estimate asks, so it decodes no row. */
  private int countValues(Lookup lookup) {
    List<byte[]> rows = rowsOf(lookup.relation);
    var hashes = new LongOpenHashSet(rows.size());
    rows.forEach(row -> hashes.add(Values.hash(row, lookup.column)));
    return hashes.size();
  }

  private Set<Object> scan(Lookup lookup) {
    var values = new HashSet<>();
    for (byte[] encoded : rowsOf(lookup.relation)) {
      List<Object> row = Values.decode(encoded);
      if (IntStream.range(0, lookup.constants.size())
          .allMatch(i -> matches(lookup.constants.get(i), row.get(i)))) {
        values.add(row.get(lookup.column));
      }
    }
    return values;
  }

  private static boolean matches(Term term, Object value) {
    return switch (term) {
      case Term.Symbol symbol -> value.equals(symbol.value());
      case Term.Numeric number -> value.equals(number.bits());
      case Term.Variable _, Term.Call _ -> true;
    };
  }

  private Spread spreadOf(
      Relation stream, int position, List<StreamProfile> reports, double perDay) {
    Column column = stream.columns().get(position);
    if (column.role() == Column.Role.CLOCK) {
      return new Spread(Kind.TIME, DAY_MILLIS);
    }
    if (column.role() == Column.Role.OWNER) {
      return new Spread(Kind.CATEGORY, Math.max(1, reports.size()));
    }
    double sampled = reports.stream().mapToDouble(StreamProfile::sampled).sum();
    double distinct = reports.stream().mapToDouble(report -> report.distinctIn(position)).sum();
    if (distinct == 0) {
      return new Spread(Kind.CATEGORY, PRIVATE_VALUES);
    }
    // Depots do not say which values they have, so a static column of that name must tell.
    double known = staticValues(column.name());
    if (known == 0 && 2 * distinct > sampled) {
      return new Spread(Kind.IDENTITY, Math.max(1, perDay));
    }
    double atOneDepot = reports.stream().mapToInt(r -> r.distinctIn(position)).max().orElse(1);
    return new Spread(Kind.CATEGORY, Math.max(known, atOneDepot));
  }

  private int staticValues(String columnName) {
    int most = 0;
    for (Relation relation : genesis.schema().statics()) {
      for (int i = 0; i < relation.columns().size(); i++) {
        if (relation.columns().get(i).name().equals(columnName)) {
          var all = new Lookup(relation.name(), List.of(), i);
          most = Math.max(most, distinctValues.computeIfAbsent(all, this::countValues));
        }
      }
    }
    return most;
  }

  private Map<String, StreamProfile> reports(int stream) {
    return byStream.computeIfAbsent(
        stream,
        _ -> {
          var reports =
              LinkedHashMap.<String, StreamProfile>newLinkedHashMap(fleet.depots().size());
          fleet
              .depots()
              .forEach(
                  (depot, profile) -> {
                    for (StreamProfile report : profile.streams()) {
                      if (report.stream() == stream) {
                        reports.put(depot, report);
                      }
                    }
                  });
          return reports;
        });
  }
}
