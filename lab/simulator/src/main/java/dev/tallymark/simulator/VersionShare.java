package dev.tallymark.simulator;

import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.Succession;
import dev.tallymark.oracle.change.Version;
import dev.tallymark.seal.Time;
import dev.tallymark.simulator.Judge.Row;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows that one version must give, and those that it may. The oracle's {@link Succession} says
 * what catches up. It cannot read every wait off the rules, so one engine that runs the version
 * alone says when a row is final.
 */
record VersionShare(Chain chain, int place) {
  /** The versions that were not overridden before they began. */
  record Chain(
      List<ProgramVersion> versions, List<ProgramModel> models, List<Beginning> beginnings) {
    Succession of(String output) {
      return new Succession(
          IntStream.range(firstWith(output), versions.size())
              .mapToObj(
                  i ->
                      new Version(
                          versions.get(i).source(), models.get(i).derivations(), beginnings.get(i)))
              .toList(),
          output);
    }

    /** The place of the version with which the output's succession begins. */
    int firstWith(String output) {
      return IntStream.range(0, models.size())
          .filter(place -> models.get(place).outputs().contains(output))
          .findFirst()
          .orElseThrow();
    }
  }

  ProgramVersion version() {
    return chain.versions.get(place);
  }

  ProgramModel model() {
    return chain.models.get(place);
  }

  /** A suspended version has stopped sooner. */
  long replacedAt() {
    return isLast() ? Time.FOR_EVER : chain.beginnings.get(place + 1).orderedAt();
  }

  /**
   * Those that are final by what has been heard. A report waits until the earlier versions have
   * ended, which a progress shows.
   */
  Collection<Row> dueFrom(Heard heard, long progress) {
    if (beginning().orderedAt() >= until()) {
      return List.of();
    }
    var due = new ArrayList<>(model().givenFrom(heard, beginning().orderedAt(), until()));
    if (progress < beginning().orderedAt()) {
      due.removeIf(this::mayMeetAnEarlierTotal);
    }
    if (beginning().keptFrom() == Time.NEVER
        && due.stream().noneMatch(this::mayMeetAnEarlierTotal)) {
      return due;
    }
    List<Version> alone =
        List.of(new Version(version().source(), model().derivationsFrom(heard), beginning()));
    List<Row> earlier =
        earlierShares().flatMap(old -> old.model().givenSoFar(old.replacedAt()).stream()).toList();
    due.removeIf(
        row -> mayGiveWay(row, new Succession(alone, row.relation()), 0, earlier.stream()));
    return due;
  }

  /** This and all that follows only when every depot has closed for ever. */
  Stream<Row> owed() {
    return model().followingFrom(until()).stream().filter(row -> owes(row, Time.FOR_EVER));
  }

  boolean owes(Row row, long progress) {
    long through = Math.min(progress, until());
    return beginning().orderedAt() < through
        && model().isFinalThrough(row, through)
        && (isFinalAfter(beginning().orderedAt(), row, through) || owesACatchUp(row))
        && !mayGiveWay(row);
  }

  boolean mayGive(Row row, boolean asCatchUp) {
    long began = beginning().orderedAt();
    if (asCatchUp) {
      return beginning().catchesUp()
          && model().coveredBy(began).contains(row)
          && (wasSuspendedOver(row) || succession(row).mayCatchUp(placeFor(row), row.values()));
    }
    return began < replacedAt()
        && model().coveredBy(replacedAt()).contains(row)
        && isFinalAfter(began, row, replacedAt());
  }

  private boolean owesACatchUp(Row row) {
    if (place == 0 || !beginning().catchesUp()) {
      return false;
    }
    Succession versions = succession(row);
    long at = beginning().from();
    int first = chain.firstWith(row.relation());
    return wasSuspendedOver(row)
        || versions
            .predecessors(place - first)
            .filter(old -> chain.models.get(first + old).followingFrom(Time.FOR_EVER).contains(row))
            .filter(old -> !chain.models.get(first + old).coveredBy(at).contains(row))
            .anyMatch(old -> versions.standsInFor(old, row.values(), place - first, row.values()));
  }

  private boolean wasSuspendedOver(Row row) {
    return beginning().from() < beginning().orderedAt()
        && isFinalAfter(beginning().from(), row, beginning().orderedAt());
  }

  /** To an earlier total for its key, or because its facts had expired. */
  private boolean mayGiveWay(Row row) {
    return (beginning().keptFrom() != Time.NEVER || mayMeetAnEarlierTotal(row))
        && mayGiveWay(
            row,
            succession(row),
            placeFor(row),
            earlierShares().flatMap(old -> old.model().coveredBy(old.replacedAt()).stream()));
  }

  /** {@code own} is this version's place in {@code versions}. */
  private boolean mayGiveWay(Row row, Succession versions, int own, Stream<Row> earlier) {
    if (versions.mayBeLeftOut(own, row.values())) {
      return true;
    }
    if (!mayMeetAnEarlierTotal(row)) {
      return false;
    }
    List<List<Object>> others =
        earlier
            .filter(other -> other.relation().equals(row.relation()) && !other.equals(row))
            .map(Row::values)
            .toList();
    return versions.mayYieldTo(own, row.values(), others)
        || succession(row).mayBeASecondTotal(placeFor(row), row.values(), others);
  }

  private boolean mayMeetAnEarlierTotal(Row row) {
    return place > 0 && model().mayBeAReport(row.relation());
  }

  private Stream<VersionShare> earlierShares() {
    return IntStream.range(0, place).mapToObj(old -> new VersionShare(chain, old));
  }

  /** Of a row that is final by {@code through}. One that follows from tables alone counts too. */
  private boolean isFinalAfter(long after, Row row, long through) {
    return after == Time.NEVER
        || !model().coveredBy(after).contains(row)
        || model().givenBetween(after, through).contains(row);
  }

  private Succession succession(Row row) {
    return chain.of(row.relation());
  }

  private int placeFor(Row row) {
    return place - chain.firstWith(row.relation());
  }

  private Beginning beginning() {
    return chain.beginnings.get(place);
  }

  private long until() {
    return isLast() ? Time.FOR_EVER : chain.beginnings.get(place + 1).from();
  }

  private boolean isLast() {
    return place + 1 == chain.versions.size();
  }
}
