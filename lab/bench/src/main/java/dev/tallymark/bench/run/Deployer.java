package dev.tallymark.bench.run;

import dev.tallymark.bench.programs.Program;
import io.vertx.core.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Adds programs to a fleet, so that their answers start at a time.
 *
 * <p>An older fleet has no {@code start}, only a {@code since} that hides facts. There it goes back
 * by the sum of the spans that the program mentions, so that the windows are as full.
 */
final class Deployer {
  private static final String PROBE = "/v1/programs/benchmark_probe";
  private static final Pattern SPAN = Pattern.compile("(?:(\\d+) \\* )?\\b(\\d+)([smhd])\\b");
  private static final Pattern COMMENT = Pattern.compile("//.*");

  /** Longer than any window, and than any difference between two machines' clocks. */
  private static final long WEEK = Duration.ofDays(7).toMillis();

  /**
   * Which answers a program has.
   *
   * @param since facts before this time are hidden from it
   * @param start it need not give the answers that follow from the facts and closes up to this time
   */
  record Terms(long since, long start, String coordination) {}

  private final Http http;
  private final Timetable timetable;
  private final long firstFact;
  private final boolean hasStart;

  Deployer(Http http, Run run) {
    this.http = http;
    timetable = run.timetable();
    firstFact = run.settings().history().from();
    List<Cluster.Node> tallies = run.cluster().tallies();
    // Without a since, a fleet that has let facts expire would refuse it.
    String probe = PROBE + "?since=" + Math.max(0, timetable.eventTime(Timetable.now()));
    hasStart =
        http.insist(
                HttpMethod.PUT, tallies, probe, ".decl probe(n: number) .output probe probe(1).")
            .join()
            .json()
            .has("reads_from");
    remove(tallies, PROBE).join();
  }

  /** With no {@code start}, its answers start now. It fails if the program is refused. */
  CompletableFuture<Terms> add(
      List<Cluster.Node> nodes, Program program, OptionalLong start, boolean critical) {
    long time = Math.max(firstFact - 1, start.orElse(timetable.eventTime(Timetable.now())));
    long since = Math.max(firstFact, hasStart ? 0 : time - lookBack(program.source()));
    // The default start depends on the depots' clocks, which the benchmark switches as it begins.
    var query = new ArrayList<String>();
    query.add(hasStart && time >= 0 ? "start=" + time : "since=" + since);
    if (critical) {
      query.add("priority=critical");
    }
    return http.insist(
            HttpMethod.PUT,
            nodes,
            path(program.name()) + "?" + String.join("&", query),
            program.source())
        .thenApply(
            reply ->
                new Terms(
                    hasStart ? Math.max(0, firstFact - WEEK) : since,
                    time,
                    reply.json().findValue("outputs").findValue("coordination").asString()));
  }

  /** A 404 is a removal whose first reply was lost, so no refusal counts. */
  CompletableFuture<?> remove(List<Cluster.Node> nodes, String path) {
    return http.insist(HttpMethod.DELETE, nodes, path, "").handle((_, _) -> true);
  }

  static String path(String program) {
    return "/v1/programs/" + program;
  }

  static long lookBack(String source) {
    return SPAN.matcher(COMMENT.matcher(source).replaceAll(""))
        .results()
        .mapToLong(
            span ->
                (span.group(1) == null ? 1 : Long.parseLong(span.group(1)))
                    * Duration.parse(
                            (span.group(3).equals("d") ? "P" : "PT")
                                + span.group(2)
                                + span.group(3))
                        .toMillis())
        .distinct()
        .sum();
  }
}
