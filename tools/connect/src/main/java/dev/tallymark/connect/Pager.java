package dev.tallymark.connect;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.Refused;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a program's answers page by page. A node that is cut off still replies, so after a time
 * without news it goes on at the next.
 */
final class Pager {
  private static final Logger LOG = LoggerFactory.getLogger(Pager.class);

  private final List<TallyClient> tallies;
  private final String program;
  private final Duration quiet;

  /** Those since the last progress. A node goes on from its own cursor without reading its log. */
  private final Map<Integer, String> ownCursors = new HashMap<>();

  private Optional<String> cursor;
  private int at;
  private long through = Long.MIN_VALUE;
  private long newsAt = System.nanoTime();

  Pager(List<TallyClient> tallies, String program, Optional<String> cursor, Duration quiet) {
    this.tallies = tallies;
    this.program = program;
    this.cursor = cursor;
    this.quiet = quiet;
  }

  /** The page before must have been stored, since this one's {@code next} speaks for both. */
  AnswerQuery.Page next(int limit) throws InterruptedException {
    AnswerQuery.Page page = read(limit, Optional.ofNullable(ownCursors.get(at)).or(() -> cursor));
    long told = page.json().path("through").asLong(Long.MIN_VALUE);
    boolean progressed = told > through;
    if (progressed) {
      through = told;
      ownCursors.clear();
    }
    cursor = Optional.of(page.next());
    ownCursors.put(at, page.next());
    if (progressed || page.more() || !page.answers().isEmpty()) {
      newsAt = System.nanoTime();
    } else if (System.nanoTime() - newsAt >= quiet.toNanos()) {
      at = (at + 1) % tallies.size();
      newsAt = System.nanoTime();
    }
    return page;
  }

  private AnswerQuery.Page read(int limit, Optional<String> after) throws InterruptedException {
    while (true) {
      try {
        return tallies
            .get(at)
            .page(program, new AnswerQuery(Optional.empty(), List.of(), limit, after));
      } catch (Refused e) {
        if (after.isPresent() && (e.status() == 400 || e.status() == 410)) {
          throw new Stop(
              "The tables for `%s` hold the answers of another program or another fleet. Drop them and delete their rows from _progress, or give another --schema."
                  .formatted(program));
        }
        throw new Stop("The fleet refused a call with " + e.getMessage());
      } catch (IOException e) {
        LOG.warn("still trying the tally nodes: {}", e.getMessage());
      }
    }
  }
}
