package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.Optional;

/**
 * The state that a caller means to change, as its {@code If-Match} gave it.
 *
 * @param tags {@link EntityTags} of which one must be current, or {@link #ANY}
 */
public record Precondition(Resource resource, List<String> tags) {
  /** Matches whatever is there, but not a name that holds no program. */
  public static final String ANY = "*";

  public boolean holdsIn(Fleet fleet) {
    var current = new EntityTags(fleet);
    return tags.stream()
        .anyMatch(
            tag ->
                tag.equals(ANY) ? !current.isFreeName(resource) : current.isCurrent(resource, tag));
  }

  /** A call that is made in steps may go on while the last change is its own. */
  boolean allows(Change change, Fleet fleet) {
    Optional<Long> last = fleet.revisions().stamps().of(resource).flatMap(ChangeStamps.Stamp::call);
    return holdsIn(fleet) || (last.isPresent() && last.equals(callOf(change)));
  }

  /**
   * A program's runs are resumed or moved one at a time. This names the call that such a step is
   * part of, by what it found and what it wants, so a retry at another node can finish it.
   */
  Optional<Long> callOf(Change step) {
    Optional<String> goal =
        switch (step) {
          case Change.SetPriority set -> Optional.of(set.priority().word());
          case Change.ResumeProgram resume -> Optional.of("quotas " + resume.quotas());
          default -> Optional.empty();
        };
    return goal.map(wanted -> VersionGap.digestOf(tags + wanted));
  }

  public void write(Out out) {
    new TaggedFields()
        .put(1, resource.key(), (key, o) -> o.text(key))
        .put(2, tags, (all, o) -> o.list(all, (tag, each) -> each.text(tag)))
        .write(out);
  }

  public static Precondition read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    return new Precondition(
        new Resource(fields.get(1, In::text).orElse("")),
        fields.get(2, field -> List.copyOf(field.list(In::text))).orElse(List.of()));
  }
}
