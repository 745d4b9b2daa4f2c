package dev.tallymark.simulator;

import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.oracle.Derivation;
import dev.tallymark.oracle.Tenure;
import dev.tallymark.oracle.naive.Derivations;
import dev.tallymark.seal.Time;
import dev.tallymark.simulator.Judge.Row;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The rows that one version must give, and those that it may. The oracle alone says whose a
 * derivation is. Where it cannot read a wait off the rules, one engine that runs the undivided
 * program says when the row is final.
 */
record VersionShare(
    ProgramVersion version, ProgramModel model, Tenure tenure, Optional<ProgramModel> next) {
  /** Those that are final by what has been heard. */
  Collection<Row> dueFrom(Heard heard) {
    Set<Row> rows = model.givenFrom(heard, tenure.after(), tenure.givenUpAt());
    if (!tenure.isDivided() || rows.isEmpty()) {
      return rows;
    }
    Derivations all = model.derivationsFrom(heard.facts(), heard.horizon());
    return rows.stream().filter(row -> ownsEachWay(all, row, tenure.givenUpAt())).toList();
  }

  /** This and all that follows only when every depot has closed for ever. */
  Stream<Row> owed() {
    return model.followingFrom(tenure.givenUpAt()).stream().filter(row -> owes(row, Time.FOR_EVER));
  }

  boolean owes(Row row, long progress) {
    long through = Math.min(progress, tenure.givenUpAt());
    if (through <= tenure.after() || !model.isFinalThrough(row, through)) {
      return false;
    }
    if (!tenure.isDivided()) {
      return isFinalAfterItBegan(row, through);
    }
    Derivations all = model.derivations();
    boolean bounded = all.hasBoundedSpan(row.relation());
    long sooner = Math.min(through, tenure.factlessUntil());
    return ways(all, row)
            .anyMatch(
                way -> tenureOf(row).owes(row.relation(), row.values(), way, bounded, through))
        || owesWhicheverWay(row, through)
        || (tenure.after() < sooner && owesWhicheverWay(row, sooner));
  }

  boolean mayGive(Row row) {
    return tenure.after() < tenure.givenUpAt()
        && model.coveredBy(tenure.givenUpAt()).contains(row)
        && isFinalAfterItBegan(row, tenure.givenUpAt())
        && (!tenure.isDivided()
            || ways(model.derivations(), row)
                .anyMatch(way -> tenureOf(row).mayGive(row.relation(), row.values(), way))
            || isPassedOverByTheNext(row));
  }

  private boolean isPassedOverByTheNext(Row row) {
    return next.filter(
            one ->
                tenure.mayBridge(
                    model.derivations(),
                    one.derivations(),
                    one.derivationsFrom(List.of(), one.horizon()),
                    row.relation(),
                    row.values()))
        .isPresent();
  }

  private boolean owesWhicheverWay(Row row, long through) {
    return ownsEachWay(model.derivations(), row, through)
        && model.isFinalThrough(row, through)
        && isFinalAfterItBegan(row, through)
        && (tenure.isEverInForce() || !model.coveredBy(Time.NEVER).contains(row));
  }

  /** Of a row that is final by that time. One that follows from tables alone counts too. */
  private boolean isFinalAfterItBegan(Row row, long through) {
    return tenure.after() == Time.NEVER
        || !model.coveredBy(tenure.after()).contains(row)
        || model.givenBetween(tenure.after(), through).contains(row);
  }

  /** Whether each derivation that may be final between its beginning and a time is its own. */
  private boolean ownsEachWay(Derivations all, Row row, long through) {
    boolean bounded = all.hasBoundedSpan(row.relation());
    return ways(all, row)
        .filter(way -> way.finalTime().mayBeWithin(tenure.after(), through))
        .allMatch(
            way ->
                tenureOf(row).surelyOwns(row.relation(), way, bounded)
                    && Math.min(through, way.finalTime().latest()) <= tenure.lastTimeFor(way));
  }

  private Stream<Derivation> ways(Derivations all, Row row) {
    return all.of(row.relation(), row.values(), tenureOf(row).stretchOf(row.relation())).stream();
  }

  private Tenure tenureOf(Row row) {
    return tenure.forRow(row.relation(), row.values());
  }
}
