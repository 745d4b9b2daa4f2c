package dev.tallymark.node.fleet;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.parse.OutsideRelations;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * What one caller may read under one version of the {@link Restrictions}. An objection is a message
 * for that caller. See journal/one-check-decides-who-reads-what.md.
 */
public record ReadRights(Bearer bearer, Restrictions restrictions) {
  private static final Bearer STRANGER = Bearer.forEver("", new Grant.Reader());

  /** A subscriber's program is checked before each batch. */
  private static final Map<String, Set<String>> READ_BY_SOURCE =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** For a stream, its companion or a static relation. */
  public boolean mayRead(String relation) {
    return objectionToRelation(relation).isEmpty();
  }

  public boolean mayRead(Deployment program) {
    return objectionTo(program).isEmpty();
  }

  /** Whether anybody is kept from reading it. */
  public boolean isRestricted(Deployment program) {
    return !new ReadRights(STRANGER, restrictions).mayRead(program);
  }

  public Optional<String> objectionToRelation(String relation) {
    return withheld()
        .filter(name -> relation.equals(name) || relation.equals(Schema.companionOf(name)))
        .findFirst()
        .map(name -> "`%s` is granted to none of your groups. Ask the admin.".formatted(name));
  }

  /** For a text with its modules linked in. */
  public Optional<String> objectionToRules(String source) {
    return withheld()
        .filter(name -> reads(source, name))
        .findFirst()
        .flatMap(this::objectionToRelation);
  }

  /** It names no relation and no group, since those would tell something of the program. */
  public Optional<String> objectionTo(Deployment program) {
    boolean isReader =
        bearer.mayChangeProgramsOf(program.author())
            || restrictions.readersOf(program.name()).map(it -> it.include(bearer)).orElse(true);
    if (!isReader) {
      return Optional.of(
          "`%s` is restricted to groups that you are not in. Ask %s, or the admin."
              .formatted(program.name(), program.author()));
    }
    return restrictions.grants().isEmpty() || withheld().noneMatch(it -> mayHaveRead(program, it))
        ? Optional.empty()
        : Optional.of(
            "A version of `%s` may read data that is granted to none of your groups. Ask the admin."
                .formatted(program.name()));
  }

  private Stream<String> withheld() {
    return restrictions.grants().entrySet().stream()
        .filter(grant -> !bearer.isAdmin() && !grant.getValue().include(bearer))
        .map(Map.Entry::getKey);
  }

  /** A full catalog forgets old versions, whose answers stay. They may have read anything. */
  private static boolean mayHaveRead(Deployment program, String relation) {
    return program.history().getFirst().number() > 1
        || program.history().stream().anyMatch(version -> reads(version.source(), relation));
  }

  /** For a text with its modules linked in. A stream counts as read with its companion. */
  public static boolean reads(String source, String relation) {
    if (!source.contains(relation)) {
      return false;
    }
    Set<String> read = READ_BY_SOURCE.get(source);
    if (read == null) {
      // Not under the map's lock, so that a long draft holds up no subscriber.
      read = OutsideRelations.of(new LinkedText(source));
      READ_BY_SOURCE.put(source, read);
    }
    return read.contains(relation) || read.contains(Schema.companionOf(relation));
  }
}
