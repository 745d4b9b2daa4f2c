package dev.tallymark.bench.run;

import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * How many facts a fleet holds, by the depots' own counts at their last closes.
 *
 * @param hours of event time that they span
 * @param inWindow how many lie in the last 24 hours. The traffic is even, so this is pro rata
 * @param uncounted how many depots did not say
 */
public record Census(long facts, long atHub, double hours, long inWindow, long uncounted) {
  private static final double WINDOW_HOURS = 24;
  private static final Pattern COUNT =
      Pattern.compile("^tallymark_closed_facts\\S* (\\d+)$", Pattern.MULTILINE);

  /** {@code spanMillis} is the event time from the first fact to the last close. */
  static Census take(Http http, Cluster cluster, long spanMillis) {
    List<OptionalLong> counts =
        cluster.depots().parallelStream().map(depot -> count(http, cluster.site(depot))).toList();
    long facts = counts.stream().mapToLong(count -> count.orElse(0)).sum();
    long uncounted = counts.stream().filter(OptionalLong::isEmpty).count();
    return of(facts, counts.getFirst().orElse(0), spanMillis, uncounted);
  }

  public static Census of(long facts, long atHub, long spanMillis, long uncounted) {
    double hours = spanMillis / 3.6e6;
    return new Census(
        facts, atHub, hours, Math.round(facts * Math.min(1, WINDOW_HOURS / hours)), uncounted);
  }

  String text() {
    return String.format(
        Locale.ROOT,
        "%,d facts stored over %.1f hours, %.1f%% of them at the hub; %,d in the window of 24 hours%s",
        facts,
        hours,
        100.0 * atHub / facts,
        inWindow,
        uncounted == 0 ? "" : "; " + uncounted + " depots did not say");
  }

  /** Only the member that leads has the counts. */
  private static OptionalLong count(Http http, List<Cluster.Node> site) {
    for (Cluster.Node node : site) {
      String metrics =
          http.ask(HttpMethod.GET, node.url() + "/metrics", "").join().body().toString();
      OptionalLong sum =
          COUNT
              .matcher(metrics)
              .results()
              .mapToLong(found -> Long.parseLong(found.group(1)))
              .reduce(Long::sum);
      if (sum.isPresent()) {
        return sum;
      }
    }
    return OptionalLong.empty();
  }
}
