package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * When each {@link Resource} was last changed, and which names have held a program. {@link
 * EntityTags} are made of this.
 *
 * @param stamps by the resource's key. A removed program has none, so they do not pile up.
 * @param usedNames the names that have dropped out of the {@link RemovedNames}
 */
public record ChangeStamps(SortedMap<String, Stamp> stamps, NameFilter usedNames) {
  public static final ChangeStamps NONE =
      new ChangeStamps(Collections.emptySortedMap(), NameFilter.EMPTY);

  /**
   * @param reign as in {@link Deployment}: a catalog that has lost changes can use a version again
   * @param call {@linkplain Precondition#callOf names the call} if it may have further steps
   */
  public record Stamp(long version, long reign, Optional<Long> call) {
    public void write(Out out) {
      new TaggedFields()
          .put(1, version, (value, o) -> o.natural(value))
          .put(2, reign, (value, o) -> o.fixed(value))
          .putIfPresent(3, call, (value, o) -> o.fixed(value))
          .write(out);
    }

    public static Stamp read(In in) {
      TaggedFields fields = TaggedFields.read(in);
      return new Stamp(
          fields.get(1, In::natural).orElse(0L),
          fields.get(2, In::fixed).orElse(0L),
          fields.get(3, In::fixed));
    }
  }

  Optional<Stamp> of(Resource resource) {
    return Optional.ofNullable(stamps.get(resource.key()))
        .or(() -> resource.isModule() ? of(Resource.FREE_MODULE_NAMES) : Optional.empty());
  }

  /** The fleet that a change has made, with its stamps brought up to date. */
  static Fleet stamped(Fleet before, Change change, Fleet after, long reign) {
    ChangeStamps held = after.revisions().stamps();
    Change inner = change instanceof Change.ByCaller asked ? asked.change() : change;
    if (inner instanceof Change.RemoveProgram) {
      return held.afterRemoval(before, after).putInto(after);
    }
    List<Resource> changed = Resource.changedBy(change, before, after);
    if (changed.isEmpty()) {
      return after;
    }
    Optional<Long> call =
        change instanceof Change.ByCaller asked
            ? asked.precondition().flatMap(precondition -> precondition.callOf(inner))
            : Optional.empty();
    PagedMap<Stamp> next = PagedMap.of(held.stamps);
    if (inner instanceof Change.RemoveModule remove) {
      next = next.without(Resource.module(remove.name()).key());
    }
    for (Resource resource : changed) {
      next = next.with(resource.key(), new Stamp(after.version(), reign, call));
    }
    return new ChangeStamps(next, held.usedNames).putInto(after);
  }

  private ChangeStamps afterRemoval(Fleet before, Fleet after) {
    List<Resource> removed = Resource.programs(before, after);
    if (removed.isEmpty()) {
      return this;
    }
    PagedMap<Stamp> left = PagedMap.of(stamps);
    for (Resource resource : removed) {
      left = left.without(resource.key());
    }
    NameFilter names = usedNames;
    for (String name : before.revisions().removed().versions().keySet()) {
      if (!after.revisions().removed().versions().containsKey(name)) {
        names = names.with(name);
      }
    }
    return new ChangeStamps(left, names);
  }

  private Fleet putInto(Fleet fleet) {
    return fleet.with(fleet.version(), fleet.programs(), fleet.revisions().with(this));
  }
}
