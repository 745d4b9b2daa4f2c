package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.Time;
import dev.tallymark.simulator.Judge.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a program means over all its versions. Of the catalog it takes only the sources and tables
 * that were put, and their times. It works out for itself which is in force when.
 */
final class VersionModels {
  /** One source and one set of tables give the answers that only the later of two times covers. */
  private record Stretch(long after, long through, ProgramModel model) {}

  /** A row that fell between two versions. It is due when the earlier one's rules make it final. */
  private record HandedOver(Row row, ProgramModel old) {}

  private record Meaning(
      String source, int schemaRevision, Map<String, List<List<Object>>> statics) {}

  private final Cluster cluster;
  private final Map<String, List<List<Object>>> foundingTables;
  private final Deployment program;
  private final Map<Meaning, ProgramModel> models = new HashMap<>();
  private @Nullable List<Stretch> stretches;
  private @Nullable List<HandedOver> handedOver;

  VersionModels(
      Cluster cluster, Map<String, List<List<Object>>> foundingTables, Deployment program) {
    this.cluster = cluster;
    this.foundingTables = foundingTables;
    this.program = program;
  }

  ProgramModel of(int number) {
    ProgramVersion version = version(number);
    return model(version, version.from(), lastFleet());
  }

  /** The rows that are final by what has been heard, under the versions that there are now. */
  Set<Row> dueFrom(Heard heard) {
    var due = new LinkedHashSet<Row>();
    stretchesNow().forEach(one -> due.addAll(one.model.givenFrom(heard, one.after, one.through)));
    return due;
  }

  /** It changes whenever a version or a table is added. */
  List<Integer> revision() {
    return List.of(history().getLast().number(), lastFleet().revisions().tables().size());
  }

  /**
   * The rows that must come. This and all that follows only when every depot has closed for ever.
   */
  Set<Row> owed() {
    var owed = new LinkedHashSet<Row>();
    stretches()
        .forEach(
            one ->
                one.model.followingFrom(one.through).stream()
                    .filter(row -> owes(one, row, one.through))
                    .forEach(owed::add));
    handedOver().forEach(one -> owed.add(one.row));
    return owed;
  }

  long rowsHandedOver() {
    return handedOver().size();
  }

  boolean isOwedBy(Row row, long progress) {
    return stretches().stream()
            .anyMatch(
                one -> one.after < progress && owes(one, row, Math.min(progress, one.through)))
        || handedOver().stream()
            .anyMatch(one -> one.row.equals(row) && one.old.isFinalThrough(row, progress));
  }

  /** Whether it follows from the facts up to that time, in some version. */
  boolean followsFrom(Row row, long through) {
    return stretches().stream().anyMatch(one -> one.model.followingFrom(through).contains(row));
  }

  /** No version is in force before the program's start. */
  long beginningOf(int number) {
    Deployment last = requireNonNull(lastFleet().programs().get(program.name()));
    return Math.max(version(number).from(), last.requestedStart().start());
  }

  /**
   * The plans of the versions whose closes take the program's progress to where that one begins.
   */
  List<Plan> plansLeadingTo(int number) {
    long begins = beginningOf(number);
    boolean isFirst = begins == beginningOf(history().getFirst().number());
    return history().stream()
        .filter(one -> one.number() < number || (isFirst && one.number() == number))
        .map(one -> of(one.number()).planInOneProcess())
        .toList();
  }

  boolean isInModel(Row row, int number) {
    return of(number).followingFrom(Time.FOR_EVER).contains(row);
  }

  /**
   * Whether that version may give it: not after the next one begins, and not before its own time.
   */
  boolean isInTenure(Row row, int number) {
    ProgramModel model = of(number);
    long from = version(number).from();
    long until =
        history().stream()
            .filter(later -> later.number() > number)
            .mapToLong(ProgramVersion::from)
            .reduce(Time.FOR_EVER, Math::min);
    long start = Math.max(from, stretches().getFirst().after);
    boolean early =
        model.coveredBy(start).contains(row)
            && !model.givenBetween(start, until).contains(row)
            && !wasOpenAtAnEnd(row, start)
            && !wasOpenUnderAnEarlierTable(row, model, from, start, until);
    if (model.coveredBy(Time.NEVER).contains(row)) {
      // It follows from tables alone, so it is the version's if that is ever in force.
      return beginningOf(number) < until;
    }
    return model.coveredBy(until).contains(row) && !early;
  }

  /** Whether an earlier version derives it too, but only after its own end. */
  private boolean wasOpenAtAnEnd(Row row, long start) {
    return stretches().stream()
        .anyMatch(
            one ->
                one.through <= start && one.model.givenBetween(start, Time.FOR_EVER).contains(row));
  }

  /**
   * The same for a table that was replaced by the program's start, and makes the row final within
   * the version's time. No table in between may have given it. Nor may it have been final at the
   * start in any other way, unless the waiting table derives it a second time.
   */
  private boolean wasOpenUnderAnEarlierTable(
      Row row, ProgramModel model, long from, long start, long until) {
    List<Stretch> earlier = beforeStart();
    if (earlier.isEmpty()
        || !model.coveredBy(Math.max(from, earlier.getLast().through)).contains(row)) {
      return false;
    }
    for (Stretch one : earlier.reversed()) {
      if (one.model.givenBetween(start, until).contains(row)) {
        return one.model.coveredBy(start).contains(row)
            ? one.model.givenBetween(start, until, one.through).contains(row)
            : !wasFinalAtTheStart(row, lineage());
      }
      if (one.model.givenBetween(one.after, one.through).contains(row)) {
        return false;
      }
    }
    return false;
  }

  /** Whether the first source, had it run all along, would have given the row by the start. */
  private boolean wasFinalAtTheStart(Row row, List<Stretch> all) {
    long start = stretches().getFirst().after;
    for (int place = 0; place < all.size() && all.get(place).after < start; place++) {
      Stretch one = all.get(place);
      long through = Math.min(one.through, start);
      List<Stretch> givers =
          one.model.coveredBy(one.after).contains(row) ? all.subList(0, place + 1) : List.of(one);
      if (givers.stream().anyMatch(it -> it.model.givenBetween(one.after, through).contains(row))) {
        return true;
      }
    }
    return false;
  }

  /** The stretches that the first source would have had under its own earlier tables. */
  private List<Stretch> beforeStart() {
    Fleet fleet = lastFleet();
    Map.Entry<Long, ProgramVersion> first = sources().firstEntry();
    var times = new TreeSet<>(Set.of(Time.NEVER));
    for (String relation : model(first.getValue(), Time.NEVER, fleet).staticsRead()) {
      fleet.revisions().tablesOf(relation).forEach(table -> times.add(table.from()));
    }
    times.tailSet(first.getKey(), false).clear();
    return times.headSet(times.last()).stream()
        .map(
            time ->
                new Stretch(
                    time, requireNonNull(times.higher(time)), model(first.getValue(), time, fleet)))
        .toList();
  }

  /** Those stretches and the program's own, of which the first begins with its table. */
  private List<Stretch> lineage() {
    var all = new ArrayList<>(beforeStart());
    Stretch first = stretches().getFirst();
    all.add(all.isEmpty() ? first : new Stretch(all.getLast().through, first.through, first.model));
    all.addAll(stretches().subList(1, stretches().size()));
    return all;
  }

  private List<HandedOver> handedOver() {
    if (handedOver == null) {
      List<Stretch> all = lineage();
      handedOver =
          IntStream.range(1, all.size())
              .boxed()
              .flatMap(place -> handedOverTo(all, place))
              .toList();
    }
    return handedOver;
  }

  /**
   * The rows that the rules before a stretch make final only after it has begun, and that each
   * version derives until then, unless one of those has them in its own time.
   */
  private Stream<HandedOver> handedOverTo(List<Stretch> all, int place) {
    Stretch old = all.get(place - 1);
    List<Stretch> later = all.subList(place, all.size());
    long open = Math.max(old.through, stretches().getFirst().after);
    return old.model.followingFrom(Time.FOR_EVER).stream()
        .filter(row -> !old.model.isFinalThrough(row, open))
        .filter(row -> old.through > stretches().getFirst().after || !wasFinalAtTheStart(row, all))
        .filter(row -> stretches().stream().noneMatch(one -> owes(one, row, one.through)))
        .filter(
            row ->
                later.stream()
                    .takeWhile(one -> !old.model.isFinalThrough(row, one.after))
                    .allMatch(
                        one ->
                            one.model.followingFrom(Time.FOR_EVER).contains(row)
                                && one.model.isFinalThrough(row, one.after)
                                && !old.model
                                    .outputsWithGap(one.model, old.through)
                                    .contains(row.relation())))
        .map(row -> new HandedOver(row, old.model));
  }

  private static boolean owes(Stretch stretch, Row row, long through) {
    return stretch.model.isFinalThrough(row, through)
        && (stretch.after == Time.NEVER
            || !stretch.model.coveredBy(stretch.after).contains(row)
            || stretch.model.givenBetween(stretch.after, through).contains(row));
  }

  private List<Stretch> stretches() {
    if (stretches == null) {
      stretches = stretchesNow();
    }
    return stretches;
  }

  private NavigableMap<Long, ProgramVersion> sources() {
    var sources = new TreeMap<Long, ProgramVersion>();
    sources.put(program.requestedStart().start(), history().getFirst());
    for (ProgramVersion version : history()) {
      if (version.cause().isReplacement()) {
        sources.tailMap(version.from()).clear();
        sources.put(version.from(), version);
      }
    }
    return sources;
  }

  private List<Stretch> stretchesNow() {
    Fleet fleet = lastFleet();
    NavigableMap<Long, ProgramVersion> sources = sources();
    var times = new TreeSet<>(sources.keySet());
    fleet
        .revisions()
        .tables()
        .values()
        .forEach(table -> times.add(Math.max(table.from(), sources.firstKey())));
    return times.stream()
        .map(
            time ->
                new Stretch(
                    time,
                    Objects.requireNonNullElse(times.higher(time), Time.FOR_EVER),
                    model(sources.floorEntry(time).getValue(), time, fleet)))
        .toList();
  }

  private ProgramModel model(ProgramVersion version, long after, Fleet fleet) {
    var statics = new TreeMap<>(foundingTables);
    for (StaticTable table : fleet.revisions().tables().values()) {
      if (table.from() <= after) {
        statics.put(table.relation(), table.rows().unpack().stream().map(Values::decode).toList());
      }
    }
    long since = program.requestedStart().since().orElse(0);
    return models.computeIfAbsent(
        new Meaning(version.source(), version.schemaRevision(), statics),
        _ -> new ProgramModel(cluster, version, since, statics));
  }

  private ProgramVersion version(int number) {
    return history().stream()
        .filter(one -> one.number() == number)
        .findFirst()
        .orElseThrow(
            () -> new Violation("an answer has a version of its program", number, program));
  }

  private List<ProgramVersion> history() {
    return requireNonNull(lastFleet().programs().get(program.name())).history();
  }

  /** The newest version of the catalog that has the program. */
  private Fleet lastFleet() {
    return cluster.fleets().descendingMap().values().stream()
        .filter(
            fleet ->
                fleet.programs().get(program.name()) instanceof Deployment now
                    && now.origin() == program.origin())
        .findFirst()
        .orElseThrow();
  }
}
