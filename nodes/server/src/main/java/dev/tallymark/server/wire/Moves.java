package dev.tallymark.server.wire;

import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the old machine of a node that was moved out of the fleet.
 *
 * <p>A node says in each greeting when it was last moved. Its peers put that on their disks before
 * they hear anything else from it, and from then on refuse whoever gives that name with an earlier
 * time. A new member is filled from its partner, so even the partner's old machine knows of it, and
 * two old machines cannot form a pair, wherever they are cut off.
 */
public final class Moves {
  @FunctionalInterface
  public interface Saver {
    void save(SortedMap<String, Long> movedAt) throws IOException;
  }

  /** The time of a node that has never been moved. */
  static final long NEVER = 0;

  private static final Logger LOG = LoggerFactory.getLogger(Moves.class);

  private final String name;
  private final long own;
  private final Predicate<String> mayRetireThisNode;
  private final Saver saver;
  private SortedMap<String, Long> known;
  private Runnable onSuperseded = () -> {};

  /**
   * @param configured when each node was last moved, by this machine's configuration
   * @param heard the same, as this node has saved it
   */
  public Moves(
      String name,
      Map<String, Long> configured,
      Map<String, Long> heard,
      Predicate<String> mayRetireThisNode,
      Saver saver) {
    this.name = name;
    this.mayRetireThisNode = mayRetireThisNode;
    this.saver = saver;
    own = configured.getOrDefault(name, NEVER);
    known = new TreeMap<>(heard);
    configured.forEach((node, time) -> known.merge(node, time, Math::max));
  }

  /** For a process that is never moved, and keeps nothing. */
  static Moves unsaved(String name) {
    return new Moves(name, Map.of(), Map.of(), _ -> false, _ -> {});
  }

  /** Runs the task when this node learns that it is the old one, or at once if it knows. */
  public synchronized void whenSuperseded(Runnable task) {
    onSuperseded = task;
    if (isSuperseded(name, own)) {
      task.run();
    }
  }

  /** Whether this node has run on another machine before. */
  public boolean wasMoved() {
    return own != NEVER;
  }

  long own() {
    return own;
  }

  synchronized long latestOf(String node) {
    return known.getOrDefault(node, NEVER);
  }

  boolean isSuperseded(String node, long movedAt) {
    return movedAt < latestOf(node);
  }

  /** Whether to talk with a peer that has proved its greeting. */
  synchronized boolean admits(String peer, long movedAt) {
    return !isSuperseded(name, own)
        && !isSuperseded(peer, movedAt)
        && (movedAt == latestOf(peer) || (!peer.equals(name) && save(peer, movedAt)));
  }

  /** A peer has refused this node, since it knows of a later machine with its name. */
  synchronized void refusedBy(String peer, long movedAt) {
    if (mayRetireThisNode.test(peer) && movedAt > latestOf(name)) {
      LOG.error("{} says that {} has been moved to another machine", peer, name);
      save(name, movedAt);
      known.put(name, movedAt);
      onSuperseded.run();
    }
  }

  private boolean save(String node, long movedAt) {
    var next = new TreeMap<>(known);
    next.put(node, movedAt);
    try {
      saver.save(next);
      known = next;
      return true;
    } catch (IOException e) {
      LOG.warn("could not record that {} has been moved: {}", node, e.toString());
      return false;
    }
  }
}
