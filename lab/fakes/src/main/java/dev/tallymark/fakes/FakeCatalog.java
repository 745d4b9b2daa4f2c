package dev.tallymark.fakes;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A catalog without consensus: one fleet in memory, of which each node has a view that may lag. It
 * does not use the network, so cuts pass it by: use {@link #setCutOff}.
 */
public final class FakeCatalog {
  private static final long GIVE_UP_MILLIS = 1_000;

  private final World world;
  private final List<Fleet> versions = new ArrayList<>();
  private final Map<String, View> views = new TreeMap<>();
  private final Set<String> cutOff = new HashSet<>();
  private boolean down;
  private boolean readOnly;
  private long maxLagMillis = 2;

  public FakeCatalog(World world, Genesis genesis) {
    this.world = world;
    versions.add(genesis.fleet());
  }

  /** Call it at each start of a node, which goes on from the version that its disk has. */
  public Catalog at(Host host) {
    var view = new View(host);
    views.put(host.name(), view);
    view.hearLater();
    return view;
  }

  /** The newest version. */
  public Fleet fleet() {
    return versions.getLast();
  }

  /** Makes a change at once, even while the catalog is down. */
  public Outcome apply(Change change) {
    Transition transition = Transition.of(fleet(), change);
    if (transition.outcome() == Outcome.CHANGED) {
      // A change that adds several runs takes as many versions.
      while (versions.size() <= transition.fleet().version()) {
        versions.add(transition.fleet());
      }
      views.values().forEach(View::hearLater);
    }
    return transition.outcome();
  }

  /**
   * As if the voters had lost every change since that fleet, and gone on without asking everybody.
   */
  public void loseChangesSince(Fleet old) {
    Fleet next = old.with(fleet().version() + Change.SkipVersions.COUNT, old.retention());
    while (versions.size() <= next.version()) {
      versions.add(next);
    }
    views.values().forEach(View::hearLater);
  }

  /** While it is down, no node changes it or hears from it. */
  public void setDown(boolean down) {
    this.down = down;
    views.values().forEach(View::hearLater);
  }

  /** As if the voters' disks hung: it answers reads, but commits nothing. */
  public void setReadOnly(boolean readOnly) {
    this.readOnly = readOnly;
  }

  /** As {@link #setDown}, for one node. */
  public void setCutOff(String node, boolean off) {
    if (off) {
      cutOff.add(node);
    } else {
      cutOff.remove(node);
    }
    views.values().forEach(View::hearLater);
  }

  /** Each request, reply and piece of news takes up to this long. */
  public void setMaxLagMillis(long millis) {
    maxLagMillis = millis;
  }

  private long lag() {
    return world.random().nextLong(maxLagMillis + 1);
  }

  private final class View implements Catalog {
    private final byte[] key = Space.CATALOG.key().toBytes();
    private final Host host;
    private final List<Consumer<Fleet>> watchers = new ArrayList<>();
    private Fleet current;

    View(Host host) {
      this.host = host;
      byte[] saved = host.disk().get(key);
      current = versions.get(saved == null ? 0 : new In(saved).index());
    }

    @Override
    public Fleet current() {
      return current;
    }

    @Override
    public void watch(Consumer<Fleet> watcher) {
      watchers.add(watcher);
    }

    @Override
    public void propose(Change change, Consumer<Outcome> done) {
      ask(() -> readOnly ? Outcome.UNKNOWN : apply(change), Outcome.UNKNOWN, done);
    }

    @Override
    public void refresh(Consumer<Boolean> done) {
      ask(() -> true, false, done);
    }

    /** The request goes on when its sender has died, and the reply can be lost. */
    private <R> void ask(Supplier<R> work, R unknown, Consumer<R> done) {
      world.after(
          lag(),
          () -> {
            R result = reachable() ? work.get() : unknown;
            Fleet then = fleet();
            host.clock()
                .after(
                    lag(),
                    () -> {
                      if (reachable() && !result.equals(unknown)) {
                        learn(then);
                        done.accept(result);
                      } else {
                        host.clock().after(GIVE_UP_MILLIS, () -> done.accept(unknown));
                      }
                    });
          });
    }

    void hearLater() {
      Fleet news = fleet();
      host.clock()
          .after(
              lag(),
              () -> {
                if (reachable()) {
                  learn(news);
                }
              });
    }

    private boolean reachable() {
      return !down && !cutOff.contains(host.name());
    }

    private void learn(Fleet fleet) {
      if (fleet.version() > current.version()) {
        current = fleet;
        host.disk().write(new Batch().put(key, new Out().natural(fleet.version()).toBytes()));
        List.copyOf(watchers).forEach(watcher -> watcher.accept(fleet));
      }
    }
  }
}
