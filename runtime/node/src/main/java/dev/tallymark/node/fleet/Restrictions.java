package dev.tallymark.node.fleet;

import dev.tallymark.node.fleet.Catalog.Outcome;
import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Which groups may read what. Whatever is not listed is open. {@link ReadRights} applies them.
 *
 * @param readers by the name of a running program
 * @param grants by the name of a stream or a static relation
 */
public record Restrictions(SortedMap<String, Groups> readers, SortedMap<String, Groups> grants) {
  public static final Restrictions NONE =
      new Restrictions(Collections.emptySortedMap(), Collections.emptySortedMap());

  public Optional<Groups> readersOf(String program) {
    return Optional.ofNullable(readers.get(program));
  }

  /** Whether each of these groups, or everybody if there is no list, may read the program. */
  public boolean admitsAll(String program, Optional<Groups> groups) {
    return !(readers.get(program) instanceof Groups admitted)
        || groups.filter(asked -> admitted.names().containsAll(asked.names())).isPresent();
  }

  /** The names of the programs whose readers differ. */
  Stream<String> withOtherReadersThan(Restrictions other) {
    return Stream.concat(readers.keySet().stream(), other.readers.keySet().stream())
        .distinct()
        .filter(name -> !readersOf(name).equals(other.readersOf(name)));
  }

  public Optional<Groups> grantOn(String relation) {
    return Optional.ofNullable(grants.get(relation));
  }

  /** False only if nothing has been restricted since. */
  public boolean mayBeStricterThan(Restrictions older) {
    return hasNewEntries(readers, older.readers) || hasNewEntries(grants, older.grants);
  }

  @SuppressWarnings("ReferenceEquality") // most changes leave the very same map
  private static boolean hasNewEntries(
      SortedMap<String, Groups> now, SortedMap<String, Groups> before) {
    return now != before && !before.entrySet().containsAll(now.entrySet());
  }

  static Transition setReaders(Fleet fleet, Change.SetReaders set) {
    Restrictions held = fleet.revisions().restrictions();
    if (!(fleet.withOrigin(set.origin()).findFirst().orElse(null) instanceof Deployment program)) {
      return Transition.unchanged(fleet, false);
    }
    return held.readersOf(program.name()).equals(set.groups())
        ? Transition.unchanged(fleet, true)
        : held.withReaders(program.name(), set.groups()).putInto(fleet, fleet.version() + 1);
  }

  static Transition setGrant(Fleet fleet, Change.SetGrant set) {
    Restrictions held = fleet.revisions().restrictions();
    return held.grantOn(set.relation()).equals(set.groups())
        ? Transition.unchanged(fleet, true)
        : new Restrictions(held.readers, with(held.grants, set.relation(), set.groups()))
            .putInto(fleet, fleet.version() + 1);
  }

  /** In the very version that adds the program, so that it is never open. */
  static Transition ofNewProgram(Transition added, Change.AddProgram add) {
    Fleet fleet = added.fleet();
    return added.outcome() != Outcome.CHANGED || add.readers().isEmpty()
        ? added
        : fleet
            .revisions()
            .restrictions()
            .withReaders(add.name(), add.readers())
            .putInto(fleet, fleet.version());
  }

  Restrictions withReaders(String program, Optional<Groups> groups) {
    return readersOf(program).equals(groups)
        ? this
        : new Restrictions(with(readers, program, groups), grants);
  }

  private static SortedMap<String, Groups> with(
      SortedMap<String, Groups> held, String name, Optional<Groups> groups) {
    PagedMap<Groups> paged = PagedMap.of(held);
    return groups.isPresent() ? paged.with(name, groups.get()) : paged.without(name);
  }

  private Transition putInto(Fleet fleet, long version) {
    return Transition.changed(fleet.with(version, fleet.programs(), fleet.revisions().with(this)));
  }
}
