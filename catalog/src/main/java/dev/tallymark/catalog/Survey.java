package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Site;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When no voter has stayed up, all their disks may be old or empty. Before they go on, they look
 * for a newer copy at the other nodes.
 */
final class Survey {
  private static final Logger LOG = LoggerFactory.getLogger(Survey.class);

  private static final long CHECK_MILLIS = 20;
  private static final long PULL_MILLIS = 200;

  /** How long the last few nodes are waited for. */
  private static final long GRACE_MILLIS = 500;

  /** How long a node that has claimed a newer copy is waited for, unless the voters are blind. */
  private static final long PATIENCE_MILLIS = 10_000;

  private final Host host;
  private final Copy copy;
  private final Herald herald;

  Survey(Host host, Copy copy, Herald herald) {
    this.host = host;
    this.copy = copy;
    this.herald = herald;
  }

  /**
   * @param blind whether no voter has a log, or there is only one. Then only the sites can say what
   *     has been committed, and half of them must. A newer copy that was claimed is waited for
   *     without end: to go on would lose confirmed changes, and could use their versions again.
   */
  void run(boolean blind, Runnable done) {
    check(blind, 0, done);
  }

  private void check(boolean blind, long waited, Runnable done) {
    long newest = herald.audience().stream().mapToLong(herald::versionAt).max().orElse(0);
    if (newest > copy.version() && (blind || waited < PATIENCE_MILLIS)) {
      List<String> ahead =
          herald.audience().stream().filter(node -> herald.versionAt(node) == newest).toList();
      if (waited < PATIENCE_MILLIS && waited + PULL_MILLIS >= PATIENCE_MILLIS) {
        LOG.warn("{} cannot fetch version {} of the catalog from {}", host.name(), newest, ahead);
      }
      host.network()
          .send(
              ahead.get(host.random().nextInt(ahead.size())),
              Topic.CATALOG,
              new Message.Pull(copy.version()).encode());
      host.clock().after(PULL_MILLIS, () -> check(blind, waited + PULL_MILLIS, done));
    } else if (blind && !halfOfTheSitesHeard()) {
      host.clock().after(CHECK_MILLIS, () -> check(blind, 0, done));
    } else if (waited < GRACE_MILLIS && !herald.audience().stream().allMatch(this::heard)) {
      host.clock().after(CHECK_MILLIS, () -> check(blind, waited + CHECK_MILLIS, done));
    } else {
      done.run();
    }
  }

  private boolean halfOfTheSitesHeard() {
    Collection<Site> sites = copy.genesis().sites().values();
    return 2 * sites.stream().filter(site -> site.nodes().stream().anyMatch(this::heard)).count()
        >= sites.size();
  }

  private boolean heard(String node) {
    return herald.versionAt(node) != Herald.UNHEARD;
  }
}
