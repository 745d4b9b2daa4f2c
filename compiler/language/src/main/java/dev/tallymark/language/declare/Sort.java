package dev.tallymark.language.declare;

import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A declared type, as a union of base types. The empty union is the sort of a value whose subtype
 * nobody knows, and fits everywhere.
 */
public record Sort(String name, Type primitive, Set<Base> members) {

  /** A primitive or a subtype: the names from the primitive down to it. */
  public record Base(List<String> lineage) {
    boolean isUnder(Base other) {
      int depth = other.lineage.size();
      return depth <= lineage.size() && lineage.get(depth - 1).equals(other.lineage.getLast());
    }
  }

  static Sort primitive(Type type) {
    var base = new Base(List.of(nameOf(type == Type.TIME ? Type.NUMBER : type)));
    return new Sort(nameOf(type), type, Set.of(base));
  }

  /** A schema's subtypes are gone when a program is checked, so its columns fit any. */
  public static Sort erased(Type type) {
    return new Sort(nameOf(type), type, Set.of());
  }

  public static String nameOf(Type type) {
    return type.name().toLowerCase(Locale.ROOT);
  }

  public boolean isErased() {
    return members.isEmpty();
  }

  public boolean isWithin(Sort other) {
    return members.stream().allMatch(other::covers);
  }

  /** The values that are of both sorts, if there can be any. */
  public Optional<Sort> meet(Sort other) {
    if (isWithin(other)) {
      return Optional.of(this);
    }
    if (other.isWithin(this)) {
      return Optional.of(other);
    }
    Set<Base> common =
        Stream.concat(
                members.stream().filter(other::covers), other.members.stream().filter(this::covers))
            .collect(Collectors.toUnmodifiableSet());
    return common.isEmpty() ? Optional.empty() : Optional.of(new Sort(name, primitive, common));
  }

  private boolean covers(Base base) {
    return members.contains(base) || members.stream().anyMatch(base::isUnder);
  }
}
