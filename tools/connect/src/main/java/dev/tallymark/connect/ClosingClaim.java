package dev.tallymark.connect;

import dev.tallymark.client.SourceClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the depot which stream each of a source's topics feeds. While the depot has such a claim,
 * it refuses its own clock, and lets no other source close that stream past the topic's reader.
 */
final class ClosingClaim {
  private static final Logger LOG = LoggerFactory.getLogger(ClosingClaim.class);
  private static final String NOTE_ENDING = "//closes";
  private static final String FIRST_LOAD = "first-load/";
  private static final String EVERY_STREAM = "*";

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

  /**
   * At a first start, keeps the office from closing a new reference before this source has read its
   * backlog. The quickest of several sources would otherwise begin the closes.
   */
  void holdFirstClose() throws IOException, InterruptedException {
    var fresh = new TreeMap<>(streams);
    depot.offsets().keySet().forEach(partition -> fresh.remove(claimOf(partition)));
    var claims = new TreeMap<String, String>();
    fresh.forEach((name, stream) -> claims.put(FIRST_LOAD + name, stream));
    set(claims);
  }

  /** It is repeated, since a depot that was restored from a backup may lack it. */
  void make() throws IOException, InterruptedException {
    var claims = new TreeMap<>(streams);
    streams.keySet().forEach(name -> claims.put(FIRST_LOAD + name, ""));
    set(claims);
  }

  /** Only once the topics' records are in the depot, since others may then close over them. */
  void withdraw(Set<String> topics) throws IOException, InterruptedException {
    set(
        topics.stream()
            .flatMap(topic -> Stream.of(group + "/" + topic, FIRST_LOAD + group + "/" + topic))
            .collect(Collectors.toMap(name -> name, _ -> "")));
  }

  /** The claims of other sources on some streams. */
  Map<String, String> othersOn(List<String> closing) throws IOException, InterruptedException {
    var others = new TreeMap<>(depot.claims());
    others.keySet().removeAll(names());
    others.values().removeIf(stream -> !stream.equals(EVERY_STREAM) && !closing.contains(stream));
    return others;
  }

  private void set(Map<String, String> wanted) throws IOException, InterruptedException {
    takeOverNotes();
    Map<String, String> held = depot.claims();
    var changed = new TreeMap<>(wanted);
    changed.entrySet().removeIf(it -> it.getValue().equals(held.getOrDefault(it.getKey(), "")));
    if (!changed.isEmpty()) {
      // Such a claim is another source's, and this one is about to be stopped.
      depot
          .offsets()
          .forEach(
              (partition, offset) -> {
                if (streams.get(claimOf(partition)) instanceof String own
                    && TopicUse.of(offset).feedsAnotherThan(own)) {
                  changed.remove(claimOf(partition));
                }
              });
    }
    if (!changed.isEmpty()) {
      depot.setClaims(changed);
      if (changed.containsValue("")) {
        LOG.info("closes no longer wait for {}", changed.keySet());
      }
    }
  }

  /**
   * A log of formats 7 or earlier has one note for each group that closes, which names no stream.
   * So each of its topics claims them all, until its own source starts.
   */
  private void takeOverNotes() throws IOException, InterruptedException {
    for (String note : depot.notes().keySet()) {
      if (note.endsWith(NOTE_ENDING)) {
        String prefix = note.substring(0, note.length() - NOTE_ENDING.length()) + "/";
        var claims = new TreeMap<String, String>();
        depot.offsets().keySet().stream()
            .filter(partition -> partition.matches(Pattern.quote(prefix) + "[^/]+/\\d+"))
            .forEach(partition -> claims.put(claimOf(partition), EVERY_STREAM));
        claims.keySet().removeAll(depot.claims().keySet());
        if (!claims.isEmpty()) {
          depot.setClaims(claims);
        }
        depot.setNote(note, "");
      }
    }
  }

  private static String claimOf(String partition) {
    return partition.replaceFirst("/\\d+$", "");
  }
}
