package dev.tallymark.tally.share;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;

/** A table that a reader receives. */
final class Door {
  /** A column whose values become keys that a way wants. */
  record Spring(int column, Way way) {}

  final String relation;
  final List<Type> types;

  /** The first is its own extract's, if it has one. */
  final List<Inlet> inlets = new ArrayList<>();

  final List<Spring> springs = new ArrayList<>();

  /** Its engine has no more use for what the inlets bring. */
  boolean shut;

  /** How many tuples the engine has been handed lately. */
  long handed;

  /** The latest stamp that it was offered other than by its feeds since they were made. */
  long latestStamp = Time.NEVER;

  Door(Relation relation) {
    this.relation = relation.name();
    types = relation.columns().stream().map(Column::type).toList();
  }

  /** How many tuples it would be handed with no filter. */
  long rate() {
    if (shut) {
      return 0;
    }
    return inlets.isEmpty() || inlets.getFirst().upTo != Time.FOR_EVER
        ? handed
        : inlets.stream().mapToLong(Inlet::rate).sum();
  }

  /** No tuple that it was offered had a later stamp. */
  long latestOffered() {
    return inlets.stream()
        .mapToLong(inlet -> inlet.feed.latestStamp)
        .reduce(latestStamp, Math::max);
  }
}
