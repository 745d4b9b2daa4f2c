package dev.tallymark.node.fleet;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog knows about blinded values. It never has the key.
 *
 * @param fingerprint of the key that every depot must have. A fleet that was founded by an earlier
 *     version has none until its operator makes a key.
 * @param caps by the {@linkplain DisclosureCap#ofProgram scope} that each limits
 * @param inferences by their {@linkplain InferenceAccount#key keys}. None is ever removed
 */
public record Blinding(
    OptionalLong fingerprint,
    SortedMap<String, DisclosureCap> caps,
    SortedMap<String, InferenceAccount> inferences) {
  // A cap is a strict bound on how many blinded values are disclosed. A fleet starts with none, and
  // a capped program depends on the catalog, which one with no cap does not. Set one with
  // `tallymark cap` where disclosure must be bounded. The gain was not measured. See
  // journal/the-ledger-reserves-ahead.md.
  public static final Blinding NONE = of(OptionalLong.empty());

  private static final int MAX_CAPS = 10_000;

  /** So many name a program, and as many again only an author. */
  private static final int MAX_NAMED_INFERENCES = 10_000;

  /** How many different guesses a person may make, unless the admin has set another limit. */
  public static final long USUAL_GUESSES = 1_000;

  /**
   * So many are remembered, of all people together. Every node holds them, and the whole catalog
   * must fit a message.
   */
  private static final long MAX_GUESSES = 256 << 10;

  public static Blinding of(OptionalLong fingerprint) {
    return new Blinding(fingerprint, Collections.emptySortedMap(), Collections.emptySortedMap());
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

  /** Whether a cap bounds what this person's program may have disclosed. */
  public boolean isCapped(String author, String program) {
    return caps.containsKey(DisclosureCap.ofAuthor(author))
        || caps.containsKey(DisclosureCap.ofProgram(program))
        || caps.containsKey(DisclosureCap.FLEET);
  }

  /** The cap on the questions about a program follows from the program's own, or the fleet's. */
  public Optional<DisclosureCap> cap(String scope) {
    if (!(DisclosureCap.questionedOf(scope).orElse(null) instanceof String program)) {
      return Optional.ofNullable(caps.get(scope));
    }
    Optional<String> shared = DisclosureCap.sharedOf(scope);
    return cap(shared.orElse(DisclosureCap.ofProgram(program)))
        .map(
            own ->
                caps.getOrDefault(scope, new DisclosureCap(own.id(), 0, 0, List.of()))
                    .withLimit(shared.isPresent() ? Math.ceilDiv(own.limit(), 4) : own.limit()));
  }

  /** Those of the guesses that the person has not made before. */
  public List<Long> newGuesses(String author, List<Long> guesses) {
    var fresh = new LinkedHashSet<>(guesses);
    if (caps.get(DisclosureCap.ofGuesses(author)) instanceof DisclosureCap held) {
      held.lastDraws().forEach(fresh::remove);
    }
    return List.copyOf(fresh);
  }

  /** Whether the person's limit leaves room for these guesses. */
  public boolean hasRoomFor(String author, List<Long> guesses) {
    DisclosureCap held = caps.get(DisclosureCap.ofGuesses(author));
    return newGuesses(author, guesses).size() <= (held == null ? USUAL_GUESSES : held.left());
  }

  static Transition charge(Fleet fleet, Change.ChargeGuesses charge) {
    SortedMap<String, DisclosureCap> caps = fleet.blinding().caps;
    String scope = DisclosureCap.ofGuesses(charge.author());
    DisclosureCap held =
        caps.getOrDefault(
            scope, new DisclosureCap(fleet.version() + 1, USUAL_GUESSES, 0, List.of()));
    List<Long> fresh = fleet.blinding().newGuesses(charge.author(), charge.guesses());
    if (fresh.isEmpty()
        || fresh.size() > held.left()
        || (caps.size() >= MAX_CAPS && !caps.containsKey(scope))) {
      return Transition.unchanged(fleet, fresh.isEmpty());
    }
    List<Long> all = Stream.concat(held.lastDraws().stream(), fresh.stream()).toList();
    var next = new TreeMap<>(caps);
    next.put(scope, new DisclosureCap(held.id(), held.limit(), held.drawn() + fresh.size(), all));
    makeRoom(next);
    return withCaps(fleet, next);
  }

  /** Forgets the oldest guesses of whoever has the most. Those count again if they are repeated. */
  private static void makeRoom(SortedMap<String, DisclosureCap> caps) {
    long excess =
        caps.values().stream().mapToLong(cap -> cap.lastDraws().size()).sum() - MAX_GUESSES;
    while (excess > 0) {
      Map.Entry<String, DisclosureCap> most =
          caps.entrySet().stream()
              .filter(one -> DisclosureCap.guesserOf(one.getKey()).isPresent())
              .max(Comparator.comparingInt(one -> one.getValue().lastDraws().size()))
              .orElseThrow();
      DisclosureCap cap = most.getValue();
      if (cap.lastDraws().isEmpty()) {
        return;
      }
      List<Long> kept = cap.lastDraws().stream().skip(excess).toList();
      excess -= cap.lastDraws().size() - kept.size();
      most.setValue(new DisclosureCap(cap.id(), cap.limit(), cap.drawn(), kept));
    }
  }

  /** Whether noting these tests would add nothing. */
  public boolean hasNoted(InferenceAccount more) {
    InferenceAccount after = accountAfter(more);
    return after.equals(inferences.get(after.key()));
  }

  /** The count so far of the account that these tests would be added to. */
  public long constantsNotedFor(InferenceAccount more) {
    return accountAfter(more.withConstants(0, 0)).tests().constants();
  }

  private InferenceAccount accountAfter(InferenceAccount more) {
    InferenceAccount filed = more;
    if (inferences.size() >= MAX_NAMED_INFERENCES && !inferences.containsKey(filed.key())) {
      filed = more.under(InferenceAccount.OTHERS, more.author());
    }
    if (inferences.size() >= 2 * MAX_NAMED_INFERENCES && !inferences.containsKey(filed.key())) {
      filed = more.under(InferenceAccount.OTHERS, InferenceAccount.OTHERS);
    }
    return inferences.get(filed.key()) instanceof InferenceAccount held ? held.plus(filed) : filed;
  }

  static Transition note(Fleet fleet, InferenceAccount more) {
    Blinding held = fleet.blinding();
    if (held.hasNoted(more)) {
      return Transition.unchanged(fleet, true);
    }
    var inferences = new TreeMap<>(held.inferences);
    InferenceAccount after = held.accountAfter(more);
    inferences.put(after.key(), after);
    var next =
        new Blinding(held.fingerprint, held.caps, Collections.unmodifiableSortedMap(inferences));
    return Transition.changed(fleet.with(fleet.version() + 1, next));
  }

  static Transition recordKey(Fleet fleet, long recorded) {
    Blinding held = fleet.blinding();
    return held.fingerprint.isPresent()
        ? Transition.unchanged(fleet, held.fingerprint.getAsLong() == recorded)
        : Transition.changed(
            fleet.with(
                fleet.version() + 1,
                new Blinding(OptionalLong.of(recorded), held.caps, held.inferences)));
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
    boolean yields = draw.scope().equals(DisclosureCap.FLEET_BUT_CRITICAL_PART);
    String scope = yields ? DisclosureCap.FLEET : draw.scope();
    DisclosureCap held = fleet.blinding().cap(scope).orElse(null);
    if (held == null
        || held.id() != draw.cap()
        || DisclosureCap.guesserOf(draw.scope()).isPresent()) {
      return Transition.unchanged(fleet, false);
    }
    boolean repeated = held.lastDraws().contains(draw.nonce());
    return repeated
            || draw.values() <= 0
            || draw.values() > held.left() - (yields ? held.criticalPart() : 0)
        ? Transition.unchanged(fleet, repeated)
        : withCap(fleet, scope, held.afterDraw(draw.values(), draw.nonce()));
  }

  private static Transition withCap(Fleet fleet, String scope, @Nullable DisclosureCap cap) {
    var caps = new TreeMap<>(fleet.blinding().caps);
    caps.compute(scope, (_, _) -> cap);
    if (cap == null) {
      DisclosureCap.programOf(scope).map(DisclosureCap::ofQuestionsAbout).ifPresent(caps::remove);
      caps.keySet().removeIf(other -> DisclosureCap.sharedOf(other).equals(Optional.of(scope)));
    }
    return withCaps(fleet, caps);
  }

  private static Transition withCaps(Fleet fleet, SortedMap<String, DisclosureCap> caps) {
    var next =
        new Blinding(
            fleet.blinding().fingerprint,
            Collections.unmodifiableSortedMap(caps),
            fleet.blinding().inferences);
    return Transition.changed(fleet.with(fleet.version() + 1, next));
  }
}
