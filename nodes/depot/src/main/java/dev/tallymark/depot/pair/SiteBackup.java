package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.SetAsideFacts;
import dev.tallymark.node.Batch;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What taking and restoring a backup must know of a store of a site's node. */
public final class SiteBackup {
  /** Any member that was ever whole has at least as strong a claim. */
  static final long WEAKEST_TERM = 1;

  private SiteBackup() {}

  /** Why this store, which is read by key, is no use as a backup, if it is not. */
  public static Optional<String> objection(Function<byte[], byte @Nullable []> store, String node) {
    if (SetAsideFacts.areStrandedIn(store)) {
      return Optional.empty();
    }
    Optional<Standing> standing = standingIn(store);
    if (standing.isEmpty() || (standing.get().synced() == 0 && !standing.get().registered())) {
      return Optional.of(node + " has no copy of the depot's log");
    }
    return standing
        .filter(it -> it.synced() == 0 && it.pair().has(node))
        .map(_ -> node + " has not finished copying the depot's log");
  }

  /**
   * What to write into a backup as it is restored. Its log then counts as whole, even that of a
   * spare, but no pair goes on from it until the tally nodes have confirmed it.
   */
  public static Batch restoring(Function<byte[], byte @Nullable []> store) {
    var batch = new Batch().put(Self.RESTORED, new byte[0]);
    standingIn(store)
        .filter(standing -> standing.synced() == 0 && standing.registered())
        .ifPresent(
            spare ->
                batch.put(Standing.KEY, spare.syncedIn(WEAKEST_TERM, spare.ancestry()).encode()));
    return batch;
  }

  /**
   * What to write into a store that was put back by hand, if a pair could go on from it. The pair
   * that it names does not matter, since its node may have become a member since.
   */
  public static Optional<Batch> puttingBack(Function<byte[], byte @Nullable []> store) {
    return standingIn(store)
        .filter(standing -> standing.synced() > 0)
        .map(_ -> new Batch().put(Self.RESTORED, new byte[0]));
  }

  /** Whether this store, which is read by key, has all of the depot's log as it once was. */
  public static boolean isWhole(Function<byte[], byte @Nullable []> store) {
    return standingIn(store).filter(it -> it.synced() > 0 && it.registered()).isPresent();
  }

  /**
   * What to write into any node's store, so that a member takes all that the site's damaged stores
   * still have for a backup, although they do not say where the log ended.
   */
  public static Batch restoringFromDamagedStores() {
    return new Batch().put(Mending.CONSENT, new byte[0]);
  }

  /** The pair that this store last knew. Empty unless a node of a site has used it. */
  public static List<String> membersIn(Function<byte[], byte @Nullable []> store) {
    return standingIn(store)
        .map(it -> List.of(it.pair().owner(), it.pair().replica()))
        .orElse(List.of());
  }

  private static Optional<Standing> standingIn(Function<byte[], byte @Nullable []> store) {
    return Optional.ofNullable(store.apply(Standing.KEY)).map(Standing::decode);
  }
}
