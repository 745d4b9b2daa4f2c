package dev.tallymark.client;

import dev.tallymark.client.DepotClient.Fate;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds each fact's fate, though a depot takes a batch whole. A fact with a column that the depot
 * does not know must wait for the catalog, which may be out of reach. So those go apart, and last.
 */
final class Offer {
  /** With a full batch beside it, and three bytes for each character, this is under 16 MiB. */
  private static final int MAX_FACT_CHARS = 4 << 20;

  private final Nodes nodes;
  private final String path;
  private final List<String> facts;
  private final @Nullable Fate[] fates;
  private final IdempotencyKeys keys = new IdempotencyKeys();
  private final BitSet unconfirmed = new BitSet();
  private final Deque<List<Integer>> batches = new ArrayDeque<>();

  Offer(Nodes nodes, String path, List<String> facts) {
    this.nodes = nodes;
    this.path = path;
    this.facts = facts;
    fates = new Fate[facts.size()];
  }

  List<Fate> settle() throws IOException, InterruptedException {
    settleKnown();
    settleUnconfirmed();
    return IntStream.range(0, fates.length).mapToObj(i -> fateOf(i).orElseThrow()).toList();
  }

  /** Empty while it is not known. */
  Optional<Fate> fateOf(int position) {
    return Optional.ofNullable(fates[position]);
  }

  /** Leaves out the facts that have unknown columns. */
  void settleKnown() throws IOException, InterruptedException {
    sendUnsettled(path + "&confirm=false");
  }

  void settleUnconfirmed() throws IOException, InterruptedException {
    // A line is unconfirmed again only behind one that is refused, so this ends.
    do {
      unconfirmed.clear();
      sendUnsettled(path);
    } while (!unconfirmed.isEmpty());
  }

  private void sendUnsettled(String target) throws IOException, InterruptedException {
    int chars = 0;
    for (int i = 0; i < facts.size(); i++) {
      String fact = facts.get(i);
      if (fates[i] != null) {
        continue;
      }
      if (fact.isBlank() || fact.length() > MAX_FACT_CHARS) {
        fates[i] = new Fate.Rejected(fact.isBlank() ? "It is empty." : "It is too long.");
        continue;
      }
      if (!Nodes.isWhole(fact)) {
        fates[i] = new Fate.Rejected("It has half of a character.");
        continue;
      }
      if (batches.isEmpty() || chars >= DepotClient.BATCH_CHARS) {
        batches.add(new ArrayList<>());
        chars = 0;
      }
      batches.getLast().add(i);
      chars += fact.length() + 1;
    }
    while (!batches.isEmpty()) {
      List<Integer> batch =
          batches.remove().stream().filter(i -> fates[i] == null && !unconfirmed.get(i)).toList();
      if (!batch.isEmpty()) {
        send(target, batch);
      }
    }
  }

  private void send(String target, List<Integer> batch) throws IOException, InterruptedException {
    // A return is white space wherever a newline is, and like it is not allowed inside a string.
    List<String> lines = batch.stream().map(i -> facts.get(i).replace('\n', '\r')).toList();
    try {
      Posted posted = nodes.postLines(target, lines, keys, (_, _) -> {});
      batch.subList(0, posted.lines()).forEach(i -> fates[i] = new Fate.Stored());
      batches.push(batch.subList(posted.lines(), batch.size()));
      posted
          .reply()
          .path("late")
          .forEach(line -> fates[batch.get(line.intValue())] = new Fate.KeptLate());
      posted
          .reply()
          .path("too_late")
          .forEach(line -> fates[batch.get(line.intValue())] = new Fate.TooLate());
    } catch (Refused e) {
      SortedMap<Integer, String> reasons = reasonsByLine(e);
      batches.push(batch.subList(reasons.firstKey(), batch.size()));
      batches.push(batch.subList(0, reasons.firstKey()));
      for (JsonNode line : e.problem().path("unconfirmed")) {
        reasons.remove(line.intValue());
        unconfirmed.set(batch.get(line.intValue()));
      }
      reasons.forEach((line, why) -> fates[batch.get(line)] = new Fate.Rejected(why));
    }
  }

  /** Throws the refusal again if it blames no line. */
  static SortedMap<Integer, String> reasonsByLine(Refused refusal) throws Refused {
    JsonNode problem = refusal.problem();
    var reasons = new TreeMap<Integer, String>();
    if (problem.has("line")) {
      // The line's number means nothing to the caller.
      String detail = problem.path("detail").asString().replaceFirst("^Line .*?\\)", "It");
      reasons.put(problem.get("line").intValue(), detail.replace(" Nothing was stored.", ""));
    }
    problem
        .path("refused")
        .forEachEntry((why, lines) -> lines.forEach(line -> reasons.put(line.intValue(), why)));
    String whyLate =
        problem.has("expired_through") ? "It is older than the retention." : "Its time is closed.";
    problem.path("late").forEach(line -> reasons.put(line.intValue(), whyLate));
    problem
        .path("far_ahead")
        .forEach(line -> reasons.put(line.intValue(), "Its time is too far ahead."));
    problem
        .path("conflicts")
        .forEach(line -> reasons.put(line.intValue(), "Its key has another row at that time."));
    if (reasons.isEmpty()) {
      throw refusal;
    }
    return reasons;
  }
}
