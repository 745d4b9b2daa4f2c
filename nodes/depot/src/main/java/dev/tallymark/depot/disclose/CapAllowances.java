package dev.tallymark.depot.disclose;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.DisclosureCap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The parts of the operator's caps that this node has drawn from the catalog and not used yet. They
 * are kept in memory only, so a crash can waste a part but never use it twice.
 */
final class CapAllowances {
  /** The catalog, from another thread. It calls back on this one. */
  interface Proposer {
    void propose(Change change, Consumer<Catalog.Outcome> done);
  }

  /**
   * Whose caps a request draws on, besides the fleet's.
   *
   * @param scopes that of a program, or those of the questions about it
   * @param yields whether it must leave the last part of the fleet's cap to the critical lane
   */
  record Payer(List<String> scopes, String author, boolean yields) {}

  sealed interface Verdict {}

  record Allowed() implements Verdict {}

  /** It will know more when the catalog has replied. */
  record Drawing() implements Verdict {}

  record Exceeded(String reason) implements Verdict {}

  /** A node draws ahead as much as it has used, but at most this fraction of what is left. */
  private static final int SHARES = 16;

  /** A cap that is lifted and set again has another id. */
  private record Key(String scope, long id) {}

  private static final class Allowance {
    long left;
    long used;
    boolean drawing;
  }

  private final Host host;
  private final Proposer catalog;
  private final Runnable drawn;

  private final Map<Key, Allowance> allowances = new HashMap<>();

  private Blinding blinding = Blinding.NONE;

  CapAllowances(Host host, Proposer catalog, Runnable drawn) {
    this.host = host;
    this.catalog = catalog;
    this.drawn = drawn;
  }

  void follow(Blinding newer) {
    blinding = newer;
    allowances
        .keySet()
        .removeIf(key -> newer.cap(key.scope).filter(cap -> cap.id() == key.id).isEmpty());
  }

  /** Draws what is lacking, unless some cap cannot give it. */
  Verdict check(Payer payer, long values) {
    if (payer.yields()
        && values > 0
        && blinding.caps().get(DisclosureCap.FLEET) instanceof DisclosureCap all
        && held(DisclosureCap.FLEET) + all.left() - values < all.criticalPart()) {
      return new Exceeded(
          "it must disclose %d more blinded values, and what is left of the cap of %d on the fleet is kept for critical programs. The operator can raise the cap"
              .formatted(values, all.limit()));
    }
    List<String> lacking = scopesOf(payer).stream().filter(scope -> held(scope) < values).toList();
    for (String scope : lacking) {
      DisclosureCap cap = capOf(scope);
      if (!allowanceOf(scope).drawing && held(scope) + cap.left() < values) {
        return new Exceeded(
            "it must disclose %d more blinded values, which the cap of %d on %s does not allow. The operator can raise the cap"
                .formatted(
                    values, cap.limit(), scope.equals(DisclosureCap.FLEET) ? "the fleet" : scope));
      }
    }
    lacking.forEach(
        scope ->
            draw(scope, values - held(scope), payer.yields() && scope.equals(DisclosureCap.FLEET)));
    return lacking.isEmpty() ? new Allowed() : new Drawing();
  }

  /** Only values that have just been {@link Allowed}. */
  void use(Payer payer, long values) {
    for (String scope : scopesOf(payer)) {
      allowanceOf(scope).left -= values;
      allowanceOf(scope).used += values;
    }
  }

  /** A cap that has been lowered below what was drawn takes back what is unused. */
  private long held(String scope) {
    return capOf(scope).drawn() > capOf(scope).limit() ? 0 : allowanceOf(scope).left;
  }

  private void draw(String scope, long lacking, boolean yields) {
    DisclosureCap cap = capOf(scope);
    Allowance allowance = allowanceOf(scope);
    if (allowance.drawing) {
      return;
    }
    allowance.drawing = true;
    long left = cap.left() - (yields ? cap.criticalPart() : 0);
    long values = Math.max(lacking, Math.min(left / SHARES, lacking + allowance.used));
    catalog.propose(
        new Change.DrawDisclosures(
            yields ? DisclosureCap.FLEET_BUT_CRITICAL_PART : scope,
            cap.id(),
            values,
            host.random().nextLong()),
        outcome -> {
          allowance.drawing = false;
          if (outcome == Catalog.Outcome.CHANGED || outcome == Catalog.Outcome.ALREADY_SO) {
            allowance.left += values;
          }
          drawn.run();
        });
  }

  private List<String> scopesOf(Payer payer) {
    return blinding.caps().isEmpty()
        ? List.of()
        : Stream.concat(
                payer.scopes().stream(),
                Stream.of(DisclosureCap.ofAuthor(payer.author()), DisclosureCap.FLEET))
            .filter(scope -> blinding.cap(scope).isPresent())
            .toList();
  }

  private DisclosureCap capOf(String scope) {
    return blinding.cap(scope).orElseThrow();
  }

  private Allowance allowanceOf(String scope) {
    return allowances.computeIfAbsent(new Key(scope, capOf(scope).id()), _ -> new Allowance());
  }
}
