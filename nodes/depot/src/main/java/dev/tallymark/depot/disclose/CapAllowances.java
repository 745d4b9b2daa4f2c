package dev.tallymark.depot.disclose;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.DisclosureCap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
   * @param program empty if somebody asks about a program, which is not that program's doing
   * @param yields whether it must leave the last part of the fleet's cap to the critical lane
   */
  record Payer(Optional<String> program, String author, boolean yields) {}

  sealed interface Verdict {}

  record Allowed() implements Verdict {}

  /** It will know more when the catalog has replied. */
  record Drawing() implements Verdict {}

  record Exceeded(String reason) implements Verdict {}

  /** A node draws ahead as much as it has used, but at most this fraction of what is left. */
  private static final int SHARES = 16;

  /** One part in so many of the fleet's cap is kept for critical programs, if there are any. */
  private static final int CRITICAL_PART = 4;

  private static final class Allowance {
    long left;
    long used;
    boolean drawing;
  }

  private final Host host;
  private final Proposer catalog;
  private final Runnable drawn;

  /** By the cap's id. */
  private final Map<Long, Allowance> allowances = new HashMap<>();

  private SortedMap<String, DisclosureCap> caps = Collections.emptySortedMap();

  CapAllowances(Host host, Proposer catalog, Runnable drawn) {
    this.host = host;
    this.catalog = catalog;
    this.drawn = drawn;
  }

  void follow(Blinding blinding) {
    caps = blinding.caps();
    if (!allowances.isEmpty()) {
      allowances
          .keySet()
          .retainAll(caps.values().stream().map(DisclosureCap::id).collect(Collectors.toSet()));
    }
  }

  /** Draws what is lacking, unless some cap cannot give it. */
  Verdict check(Payer payer, long values) {
    if (payer.yields()
        && values > 0
        && caps.get(DisclosureCap.FLEET) instanceof DisclosureCap all
        && held(DisclosureCap.FLEET) + all.left() - values < all.limit() / CRITICAL_PART) {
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
    lacking.forEach(scope -> draw(scope, values - held(scope)));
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

  private void draw(String scope, long lacking) {
    DisclosureCap cap = capOf(scope);
    Allowance allowance = allowanceOf(scope);
    if (allowance.drawing) {
      return;
    }
    allowance.drawing = true;
    long values = Math.max(lacking, Math.min(cap.left() / SHARES, lacking + allowance.used));
    catalog.propose(
        new Change.DrawDisclosures(scope, cap.id(), values, host.random().nextLong()),
        outcome -> {
          allowance.drawing = false;
          if (outcome == Catalog.Outcome.CHANGED || outcome == Catalog.Outcome.ALREADY_SO) {
            allowance.left += values;
          }
          drawn.run();
        });
  }

  private List<String> scopesOf(Payer payer) {
    return caps.isEmpty()
        ? List.of()
        : Stream.concat(
                payer.program().map(DisclosureCap::ofProgram).stream(),
                Stream.of(DisclosureCap.ofAuthor(payer.author()), DisclosureCap.FLEET))
            .filter(caps::containsKey)
            .toList();
  }

  private DisclosureCap capOf(String scope) {
    return requireNonNull(caps.get(scope));
  }

  private Allowance allowanceOf(String scope) {
    return allowances.computeIfAbsent(capOf(scope).id(), _ -> new Allowance());
  }
}
