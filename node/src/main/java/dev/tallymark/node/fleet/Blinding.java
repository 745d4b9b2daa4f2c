package dev.tallymark.node.fleet;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog knows about blinded values. It never has the key.
 *
 * @param fingerprint of the key that every depot must have. A fleet that was founded by an earlier
 *     version has none until its operator makes a key.
 * @param caps by the {@linkplain DisclosureCap#ofProgram scope} that each limits
 */
public record Blinding(OptionalLong fingerprint, SortedMap<String, DisclosureCap> caps) {
  public static final Blinding NONE = of(OptionalLong.empty());

  private static final int MAX_CAPS = 10_000;

  public static Blinding of(OptionalLong fingerprint) {
    return new Blinding(fingerprint, Collections.emptySortedMap());
  }

  /** A schema that blinds nothing needs no key. */
  public static boolean isNeededBy(Schema schema) {
    return schema.streams().stream()
        .anyMatch(stream -> stream.columnsWith(Column.Role.BLINDED).length > 0);
  }

  /** Whether a depot with the key of that fingerprint, or with none, may blind and disclose. */
  public boolean accepts(OptionalLong held) {
    return held.isPresent() && (fingerprint.isEmpty() || fingerprint.equals(held));
  }

  static Transition recordKey(Fleet fleet, long recorded) {
    Blinding held = fleet.blinding();
    return held.fingerprint.isPresent()
        ? Transition.unchanged(fleet, held.fingerprint.getAsLong() == recorded)
        : Transition.changed(
            fleet.with(fleet.version() + 1, new Blinding(OptionalLong.of(recorded), held.caps)));
  }

  static Transition setCap(Fleet fleet, Change.CapDisclosures change) {
    SortedMap<String, DisclosureCap> caps = fleet.blinding().caps;
    DisclosureCap held = caps.get(change.scope());
    if (change.values().isEmpty()) {
      return held == null
          ? Transition.unchanged(fleet, true)
          : withCap(fleet, change.scope(), null);
    }
    long limit = change.values().getAsLong();
    if (held == null) {
      return caps.size() >= MAX_CAPS
          ? Transition.unchanged(fleet, false)
          : withCap(
              fleet, change.scope(), new DisclosureCap(fleet.version() + 1, limit, 0, List.of()));
    }
    return held.limit() == limit
        ? Transition.unchanged(fleet, true)
        : withCap(fleet, change.scope(), held.withLimit(limit));
  }

  static Transition draw(Fleet fleet, Change.DrawDisclosures draw) {
    DisclosureCap held = fleet.blinding().caps.get(draw.scope());
    if (held == null || held.id() != draw.cap()) {
      return Transition.unchanged(fleet, false);
    }
    boolean repeated = held.lastDraws().contains(draw.nonce());
    return repeated || draw.values() <= 0 || draw.values() > held.left()
        ? Transition.unchanged(fleet, repeated)
        : withCap(fleet, draw.scope(), held.afterDraw(draw.values(), draw.nonce()));
  }

  private static Transition withCap(Fleet fleet, String scope, @Nullable DisclosureCap cap) {
    var caps = new TreeMap<>(fleet.blinding().caps);
    caps.compute(scope, (_, _) -> cap);
    var next = new Blinding(fleet.blinding().fingerprint, Collections.unmodifiableSortedMap(caps));
    return Transition.changed(fleet.with(fleet.version() + 1, next));
  }
}
