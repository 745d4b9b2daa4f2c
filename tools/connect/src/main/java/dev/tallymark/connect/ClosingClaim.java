package dev.tallymark.connect;

import dev.tallymark.client.SourceClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells the depot which stream each of a source's topics feeds. While the depot has such a claim,
 * it refuses its own clock, and lets no other source close that stream past the topic's reader.
 */
final class ClosingClaim {
  private final SourceClient depot;
  private final String group;

  /** By the name of the claim. */
  private final Map<String, String> streams = new TreeMap<>();

  ClosingClaim(SourceClient depot, String group, Map<String, String> streamsByTopic) {
    this.depot = depot;
    this.group = group;
    streamsByTopic.forEach((topic, stream) -> streams.put(group + "/" + topic, stream));
  }

  Set<String> names() {
    return streams.keySet();
  }

  /** It is repeated, since a depot that was restored from a backup may lack it. */
  void make() throws IOException, InterruptedException {
    set(streams);
  }

  void withdraw() throws IOException, InterruptedException {
    var none = new TreeMap<>(streams);
    none.replaceAll((_, _) -> "");
    set(none);
  }

  /** The claims of other sources on some streams. */
  Map<String, String> othersOn(List<String> closing) throws IOException, InterruptedException {
    var others = new TreeMap<>(depot.claims());
    others.keySet().removeAll(names());
    others.values().retainAll(closing);
    return others;
  }

  private void set(Map<String, String> wanted) throws IOException, InterruptedException {
    Map<String, String> held = depot.claims();
    var changed = new TreeMap<>(wanted);
    changed.entrySet().removeIf(it -> it.getValue().equals(held.getOrDefault(it.getKey(), "")));
    if (!changed.isEmpty()) {
      depot.setClaims(changed);
    }
    // A log of formats 7 or earlier has this note instead.
    String note = group + "//closes";
    if (depot.note(note).isPresent()) {
      depot.setNote(note, "");
    }
  }
}
