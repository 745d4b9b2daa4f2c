package dev.tallymark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One reading of all of a program's answers so far. A node's last page ends only what that node
 * has, so the others are read too if it is cut off or behind, or if the reading began elsewhere.
 */
final class AnswerPages {
  private static final long PAUSE_MILLIS = 200;

  private final Nodes nodes;
  private final String path;
  private final Predicate<AnswerQuery.Page> reader;
  private AnswerQuery query;
  private boolean stopped;

  /** The furthest progress that a node has shown. The reading is not whole before it. */
  private long goal = Long.MIN_VALUE;

  /** The most answers that a node had while it had more to give. Some run ahead of progress. */
  private long mostAnswers;

  /**
   * For each node that had more to give, the summary of its answers, until a last page shows that
   * the reading has had them. It is empty for an earlier build, which only its own last page ends.
   */
  private final Map<URI, String> unfinished = new LinkedHashMap<>();

  private record Reply(URI node, AnswerQuery.Page page) {}

  AnswerPages(Nodes nodes, String path, AnswerQuery query, Predicate<AnswerQuery.Page> reader) {
    this.nodes = nodes;
    this.path = path;
    this.query = query;
    this.reader = reader;
  }

  /** Whether the reading ended at a node that is neither cut off nor behind, or was stopped. */
  boolean read() throws IOException, InterruptedException {
    var visited = new HashSet<URI>();
    Reply last;
    do {
      last = nodes.insist(node -> new Reply(node, pageAt(node)));
      visited.add(last.node);
      take(last.node, last.page);
    } while (last.page.more() && !stopped);
    boolean whole = isWhole(last.page);
    if (stopped || (whole && unfinished.isEmpty() && visited.size() == 1)) {
      return true;
    }

    // A node that was cut off a moment ago does not know it, so after a change all are asked.
    boolean askAll = visited.size() > 1;
    List<URI> order = new ArrayList<>(nodes.urls());
    Collections.rotate(order, -order.indexOf(last.node));
    long deadline = System.nanoTime() + nodes.patience().attempt().toNanos();
    while (true) {
      for (URI node : order) {
        whole |= readToEnd(node);
        if (stopped || (whole && unfinished.isEmpty() && !askAll)) {
          return true;
        }
      }
      if (whole && unfinished.isEmpty()) {
        return true;
      }
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  /** Whether the node gave all that it has, and is neither cut off nor behind. */
  private boolean readToEnd(URI node) throws InterruptedException {
    try {
      AnswerQuery.Page page;
      do {
        page = pageAt(node);
        take(node, page);
      } while (page.more() && !stopped);
      return isWhole(page);
    } catch (IOException _) {
      return false;
    }
  }

  private AnswerQuery.Page pageAt(URI node) throws IOException, InterruptedException {
    var target = new StringBuilder(path + query.query());
    unfinished.values().stream()
        .filter(summary -> !summary.isEmpty())
        .forEach(summary -> target.append("&reach=").append(URLEncoder.encode(summary, UTF_8)));
    return AnswerQuery.Page.of(nodes.once(node, "GET", target.toString(), ""));
  }

  private void take(URI node, AnswerQuery.Page page) {
    goal = Math.max(goal, Math.max(time(page, "through"), time(page, "node_through")));
    if (page.more()) {
      mostAnswers = Math.max(mostAnswers, page.json().path("node_answers").asLong(0));
      if (page.json().has("node_answers")) {
        unfinished.putIfAbsent(node, page.json().path("node_summary").asString(""));
      }
    } else {
      unfinished.remove(node, "");
      page.json()
          .path("reached")
          .forEach(it -> unfinished.values().removeIf(it.asString()::equals));
    }
    query = query.following(page);
    stopped = !reader.test(page);
  }

  private boolean isWhole(AnswerQuery.Page last) {
    return !last.json().path("cut_off").asBoolean(false)
        && time(last, "through") >= goal
        && last.json().path("node_answers").longValueOpt().orElse(mostAnswers) >= mostAnswers;
  }

  private static long time(AnswerQuery.Page page, String member) {
    return page.json().path(member).longValueOpt().orElse(Long.MIN_VALUE);
  }
}
