package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where a program begins, as its author asked.
 *
 * @param start chooses answers: those that are final on the facts and closes up to it may be left
 *     out. {@link Time#NEVER} asks for all answers.
 * @param since hides the facts with an earlier clock, and so changes what the program means
 * @param scope is set by the fleet, for a program that has had several versions
 */
public record StartPoint(long start, OptionalLong since, RunScope scope) {
  private static final int HAS_SINCE = 1;
  private static final int HAS_SCOPE = 2;
  private static final int HAS_FORMAT_3_VERSIONS = 4;
  private static final int HAS_TAGGED_FIELDS = 64;

  private static final int STRETCHES_TAG = 1;
  private static final int EMBEDDED_TAG = 2;
  private static final int PASSED_OVER_TAG = 3;
  private static final int AFTER_WINDOWS_TAG = 4;
  private static final int RANGES_TAG = 5;
  private static final int READS_BACK_TAG = 7;
  private static final int KEPT_FROM_TAG = 8;
  private static final int CATCH_UP_TAG = 9;

  /** All answers, on all facts. */
  public static final StartPoint BEGINNING = at(Time.NEVER);

  public StartPoint(long start, OptionalLong since) {
    this(start, since, RunScope.WHOLE);
  }

  public static StartPoint at(long start) {
    return new StartPoint(start, OptionalLong.empty());
  }

  /** All answers, on the facts from that time on. */
  public static StartPoint hidingBefore(long since) {
    return new StartPoint(Time.NEVER, OptionalLong.of(since));
  }

  /** The least clock of a fact in the program's model. */
  public long firstFact() {
    return since.orElse(Time.NEVER);
  }

  /** No tick in the program's model is earlier than this. */
  public long firstTick() {
    return since.orElse(0);
  }

  /** A {@code since} of 0 counts as none, since that is how none is shown. */
  public boolean asksTheSameAs(StartPoint other) {
    return start == other.start && since.orElse(0) == other.since.orElse(0);
  }

  public void write(Out out) {
    boolean scoped = !scope.equals(RunScope.WHOLE);
    boolean tagged =
        !scope.stretches().isEmpty()
            || scope.embedded().isPresent()
            || !scope.ranges().isEmpty()
            || scope.keptFrom() != Time.NEVER
            || scope.catchUp().isPresent();
    out.signed(start)
        .octet(
            (since.isPresent() ? HAS_SINCE : 0)
                | (scoped ? HAS_SCOPE : 0)
                | (tagged ? HAS_TAGGED_FIELDS : 0));
    since.ifPresent(out::signed);
    if (scoped) {
      scope.write(out);
    }
    if (tagged) {
      new TaggedFields()
          .put(STRETCHES_TAG, scope.stretches(), StartPoint::writeStretches)
          .put(KEPT_FROM_TAG, scope.keptFrom(), (time, o) -> o.signed(time))
          .putIfPresent(
              CATCH_UP_TAG, scope.catchUp(), (all, o) -> o.list(all, (one, to) -> to.text(one)))
          .putIfPresent(EMBEDDED_TAG, scope.embedded(), EmbeddedVersions::write)
          .putIfPresent(PASSED_OVER_TAG, passedOver(), PassedOver::writeAll)
          .putIfPresent(
              READS_BACK_TAG,
              readingBack(),
              (all, o) ->
                  o.list(
                      all.entrySet(),
                      (one, to) -> to.text(one.getKey()).signed(one.getValue().readsBackAfter())))
          .putIfPresent(
              RANGES_TAG,
              Optional.of(scope.ranges()).filter(all -> !all.isEmpty()),
              (all, o) -> o.list(all, ColumnRange::write))
          .putIfPresent(
              AFTER_WINDOWS_TAG,
              afterWindows(),
              (edges, o) ->
                  o.list(
                      edges.entrySet(),
                      (one, to) -> WindowEdge.write(one.getValue(), to.text(one.getKey()))))
          .write(out);
    }
  }

  public static StartPoint read(In in) {
    long start = in.signed();
    int parts = in.octet();
    OptionalLong since =
        (parts & HAS_SINCE) == 0 ? OptionalLong.empty() : OptionalLong.of(in.signed());
    RunScope scope = (parts & HAS_SCOPE) == 0 ? RunScope.WHOLE : RunScope.read(in);
    TaggedFields fields =
        (parts & HAS_TAGGED_FIELDS) == 0 ? new TaggedFields() : TaggedFields.read(in);
    var stretches =
        new TreeMap<>(
            fields.get(STRETCHES_TAG, StartPoint::readStretches).orElse(scope.stretches()));
    fields
        .get(PASSED_OVER_TAG, PassedOver::readAll)
        .ifPresent(
            kept ->
                stretches.replaceAll(
                    (output, one) -> one.with(kept.getOrDefault(output, PassedOver.NONE))));
    fields
        .get(AFTER_WINDOWS_TAG, all -> all.list(one -> Map.entry(one.text(), WindowEdge.read(one))))
        .orElse(List.of())
        .forEach(
            edge ->
                stretches.computeIfPresent(edge.getKey(), (_, one) -> one.beyond(edge.getValue())));
    fields
        .get(READS_BACK_TAG, all -> all.list(one -> Map.entry(one.text(), one.signed())))
        .orElse(List.of())
        .forEach(
            back ->
                stretches.computeIfPresent(
                    back.getKey(), (_, one) -> one.readingBackAfter(back.getValue())));
    return new StartPoint(
        start,
        since,
        new RunScope(
            scope.until(),
            scope.tables(),
            scope.outputs(),
            Collections.unmodifiableSortedMap(stretches),
            (parts & HAS_FORMAT_3_VERSIONS) == 0
                ? fields.get(EMBEDDED_TAG, EmbeddedVersions::read)
                : Optional.of(EmbeddedVersions.readFormat3(in, parts)),
            fields
                .get(RANGES_TAG, all -> List.copyOf(all.list(ColumnRange::read)))
                .orElse(List.of()),
            fields.get(KEPT_FROM_TAG, In::signed).orElse(Time.NEVER),
            fields.get(CATCH_UP_TAG, all -> List.copyOf(all.list(In::text)))));
  }

  private Optional<SortedMap<String, PassedOver>> passedOver() {
    var kept = new TreeMap<String, PassedOver>();
    scope.stretches().forEach((output, stretch) -> kept.put(output, stretch.passedOver()));
    kept.values().removeIf(PassedOver.NONE::equals);
    return kept.isEmpty() ? Optional.empty() : Optional.of(kept);
  }

  private Optional<SortedMap<String, Optional<WindowEdge>>> afterWindows() {
    var edges = new TreeMap<String, Optional<WindowEdge>>();
    scope.stretches().forEach((output, stretch) -> edges.put(output, stretch.afterWindow()));
    edges.values().removeIf(Optional::isEmpty);
    return edges.isEmpty() ? Optional.empty() : Optional.of(edges);
  }

  private Optional<SortedMap<String, Stretch>> readingBack() {
    var some = new TreeMap<>(scope.stretches());
    some.values().removeIf(one -> one.readsBackAfter() == Time.FOR_EVER);
    return some.isEmpty() ? Optional.empty() : Optional.of(some);
  }

  private static void writeStretches(SortedMap<String, Stretch> stretches, Out out) {
    out.list(stretches.entrySet(), (one, o) -> one.getValue().write(o.text(one.getKey())));
  }

  private static SortedMap<String, Stretch> readStretches(In in) {
    var stretches = new TreeMap<String, Stretch>();
    for (int left = in.index(); left > 0; left--) {
      stretches.put(in.text(), Stretch.read(in));
    }
    return Collections.unmodifiableSortedMap(stretches);
  }
}
