package dev.tallymark.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.EndedSources;
import dev.tallymark.node.fleet.Fleet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * On disk and in news for depots, each {@linkplain EndedSources ended source} of a long history is
 * an item of its own. Otherwise every change of such a program would send megabytes to each depot.
 */
final class SourceItems {
  private static final char KIND = 'v';

  /** For each such item on this node's disk, a version since which every fleet has had it. */
  private final SortedMap<String, Long> heldSince = new TreeMap<>();

  SourceItems(Collection<String> itemsOnDisk, long version) {
    itemsOnDisk.stream()
        .filter(item -> item.charAt(0) == KIND)
        .forEach(item -> heldSince.put(item, version));
  }

  /** The program with its sources, from these items or else from the fleet that they change. */
  static Deployment complete(Deployment program, Map<String, byte[]> items, Fleet base) {
    Map<Integer, String> held =
        base.programs().get(program.name()) instanceof Deployment old
            ? EndedSources.allOf(old)
            : Map.of();
    return EndedSources.putBack(
        program,
        number ->
            Optional.ofNullable(items.get(item(program.name(), number)))
                .map(source -> new String(source, UTF_8))
                .or(() -> Optional.ofNullable(held.get(number))));
  }

  /** Notes a step of this node's copy, and gives the items to write and to delete on its disk. */
  Delta advance(Delta delta, Fleet before, Fleet after) {
    var gone = new ArrayList<String>();
    if (delta.isWhole()) {
      heldSince.clear();
    }
    for (String name : delta.programNames()) {
      // One that was removed and added again may have lacked an equal source in between.
      Map<Integer, String> had =
          originOf(before, name) == originOf(after, name) ? sourcesOf(before, name) : Map.of();
      SortedMap<String, Long> held = heldSince.subMap(prefix(name), prefix(name) + "~");
      var kept = new TreeMap<String, Long>();
      sourcesOf(after, name)
          .forEach(
              (number, source) -> {
                String item = item(name, number);
                kept.put(
                    item,
                    source.equals(had.get(number))
                        ? held.getOrDefault(item, after.version())
                        : after.version());
              });
      held.keySet().stream().filter(item -> !kept.containsKey(item)).forEach(gone::add);
      held.clear();
      held.putAll(kept);
    }
    Delta stored = split(delta, after, before.version());
    gone.forEach(item -> stored.items().put(item, new byte[0]));
    return stored;
  }

  /** The same news for a node at that version, without the ended sources that it has already. */
  Delta split(Delta delta, Fleet after, long version) {
    var items = new TreeMap<>(delta.items());
    items.keySet().removeIf(item -> item.charAt(0) == KIND);
    for (String name : delta.programNames()) {
      Map<Integer, String> sources = sourcesOf(after, name);
      if (!sources.isEmpty() && after.programs().get(name) instanceof Deployment program) {
        items.put(
            Delta.programItem(name), Forms.bytes(EndedSources.takeOut(program), Deployment::write));
        sources.forEach(
            (number, source) -> {
              String item = item(name, number);
              if (delta.isWhole() || heldSince.getOrDefault(item, Long.MAX_VALUE) > version) {
                items.put(item, Delta.sharing(delta.items().get(item), source.getBytes(UTF_8)));
              }
            });
      }
    }
    return new Delta(delta.from(), delta.to(), items);
  }

  private static Map<Integer, String> sourcesOf(Fleet fleet, String name) {
    return fleet.programs().get(name) instanceof Deployment program
        ? EndedSources.of(program)
        : Map.of();
  }

  private static long originOf(Fleet fleet, String name) {
    return fleet.programs().get(name) instanceof Deployment program
        ? program.origin()
        : Deployment.NO_ID;
  }

  private static String item(String program, int number) {
    return prefix(program) + number;
  }

  private static String prefix(String program) {
    return KIND + program + "\n";
  }
}
