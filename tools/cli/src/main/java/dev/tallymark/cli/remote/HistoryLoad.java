package dev.tallymark.cli.remote;

import dev.tallymark.cli.remote.Receipt.Late;
import dev.tallymark.cli.remote.SortedRun.Dated;
import dev.tallymark.client.Calls;
import dev.tallymark.client.Refused;
import dev.tallymark.depot.SourceClaim;
import dev.tallymark.language.core.Reference;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends sorted history to its depots, closes behind it, and then hands them over to the clock. In
 * the order of time and with closes, a depot's index stays small, and programs need keep only a
 * window.
 */
final class HistoryLoad {
  static final class Options {
    @Option(
        names = "--history",
        required = true,
        paramLabel = "DIR",
        description =
            "Loads all files under DIR/STREAM, in any order, into depots that close manually, and then lets their clocks take over.")
    Path directory = Path.of("");

    @Option(
        names = "--work",
        paramLabel = "DIR",
        description =
            "For the sorted rows, and how far it has come. Default: .sorted in the history's directory.")
    private @Nullable Path work;

    @Option(
        names = "--allowance",
        paramLabel = "TIME",
        converter = Times.SpanConverter.class,
        description =
            "How far behind the clock the depots are then to close. Default: as the fleet was founded.")
    private @Nullable Duration allowance;

    // Lets more history follow, since a close cannot be taken back. It is off because a log with no
    // closes makes a program keep all of it at once. Turn it on for every load but the last, if a
    // depot's history comes in parts. The gain was not measured. See
    // journal/history-is-sorted-before-it-is-sent.md.
    @Option(
        names = "--keep-open",
        description =
            "Closes nothing and leaves the clocks alone, so that more history can follow.")
    private boolean keepOpen;

    Path work() {
      return work == null ? directory.resolve(".sorted") : work;
    }
  }

  // Even at three bytes a character this is below what a depot takes at once.
  private static final int BATCH_CHARS = 4 << 20;
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Scanners that are live already may still be sending facts of the last day. */
  private static final long UNCLOSED_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final Options options;
  private final Fleet fleet;
  private final Receipt receipt;
  private final boolean keepLate;
  private final FactSender sender;
  private final Consumer<String> note;
  private final long lastClose = System.currentTimeMillis() - UNCLOSED_MILLIS;
  private final Set<String> manual = new TreeSet<>();
  private long told = System.nanoTime();

  HistoryLoad(
      Options options,
      Fleet fleet,
      Receipt receipt,
      FactSender.LatePolicy policy,
      Consumer<String> note) {
    this.options = options;
    this.fleet = fleet;
    this.receipt = receipt;
    keepLate = policy == FactSender.LatePolicy.KEEP;
    this.note = note;
    sender = new FactSender(fleet, receipt, policy);
  }

  /** Returns a sentence on how it has left the depots. */
  String run(SortedHistory history) throws IOException, InterruptedException {
    history.sort(this::tell);
    SortedHistory.Progress begun = history.progress();
    checkDepots(begun.depots(), begun.sentBefore() == Long.MAX_VALUE);
    // No Kafka source closes past the claim. However this run stops, that stays for the next.
    Together.each(manual, depot -> setClaim(sender.site(depot), Optional.of("*")));
    send(history);
    if (!options.keepOpen) {
      Together.each(manual, depot -> withdrawClaim(fleet.asAdminAt(depot)));
    }
    var handed = new TreeSet<>(begun.depots());
    handed.add(Reference.OFFICE);
    ObjectNode wall = Json.object().put("mode", "wall");
    String clock =
        (options.allowance == null ? wall : wall.put("allowance_ms", options.allowance.toMillis()))
            .toString();
    if (!options.keepOpen && !manual.isEmpty() && hasOfficeOfAManualFleet()) {
      // It has no history to wait for, and its clock closes no reference before the first snapshot.
      // It goes first, since the fleet is no longer manual once its depots have gone.
      var _ = handOver(Reference.OFFICE, clock);
    }
    List<String> listed =
        options.keepOpen
            ? List.of()
            : Together.each(manual, depot -> handOver(depot, clock)).stream()
                .flatMap(Optional::stream)
                .toList();
    history.deleteRows();
    if (options.keepOpen) {
      return "Nothing is closed, and Kafka sources wait for the last load.";
    }
    return "Those depots close by the clock"
        + (listed.isEmpty()
            ? "."
            : ", but for those with a Kafka source or in config/manual-depots.txt: "
                + String.join(", ", listed)
                + ".")
        + (handed.containsAll(fleet.depots())
            ? ""
            : " The others are as they were. If they have no history to come, run `tallymark depot end-history` and `tallymark depot clock` for them.");
  }

  private boolean hasOfficeOfAManualFleet() throws IOException, InterruptedException {
    if (!fleet.urls().isEmpty() || !fleet.depots().contains(Reference.OFFICE)) {
      return false;
    }
    JsonNode schema = sender.site(Reference.OFFICE).get("/v1/schema");
    return !schema.path("references").isEmpty()
        && schema.path("clock").asString().equals("manual")
        && schema.path("fleet_clock").asString().equals("manual");
  }

  static JsonNode withdrawClaim(Calls asAdmin) throws IOException, InterruptedException {
    return setClaim(asAdmin, Optional.empty());
  }

  private static JsonNode setClaim(Calls site, Optional<String> stream)
      throws IOException, InterruptedException {
    ObjectNode claim = Json.object().put(SourceClaim.HISTORY, stream.orElse(null));
    return site.changeSources(Json.object().set("claims", claim));
  }

  /** Returns the depot if it stays manual, because its clients close it. */
  private Optional<String> handOver(String depot, String clock)
      throws IOException, InterruptedException {
    try {
      fleet.asAdminAt(depot).call("PUT", "/v1/clock", clock);
      return Optional.empty();
    } catch (Refused e) {
      if (e.status() != 409) {
        throw e;
      }
      return Optional.of(depot);
    }
  }

  private void checkDepots(List<String> depots, boolean allSent)
      throws IOException, InterruptedException {
    if (!fleet.urls().isEmpty() && depots.size() > 1) {
      throw Failure.usage(
          "--url names one depot, but the files have rows of "
              + depots.size()
              + ". Nothing was sent.");
    }
    List<String> modes =
        Together.each(depots, depot -> sender.site(depot).get("/v1/clock").path("mode").asString());
    for (int i = 0; i < depots.size(); i++) {
      if (modes.get(i).equals("manual")) {
        manual.add(depots.get(i));
      } else if (!keepLate && !allSent) {
        throw new Failure(
            Exit.NO,
            depots.get(i)
                + " closes by the clock, so its history would be late. Nothing was sent. If an earlier load of these files ran to its end, all is stored. Otherwise found a fleet with `--history` to load history into it."
                + " Where answers have relied on those times, --keep-late puts it in the streams' _late companions.");
      }
    }
    if (!options.keepOpen && !manual.isEmpty()) {
      // The hand-over takes the admin's token, and must not be where the lack of it shows.
      JsonNode caller = fleet.asAdminAt(manual.iterator().next()).get("/v1/me");
      if (!caller.path("role").asString().equals("admin")) {
        throw Failure.usage("Setting a depot's clock takes the admin's token. Nothing was sent.");
      }
    }
  }

  /**
   * Always from the first row. An earlier run may have been for another fleet, or for a site that
   * has been restored since, and a depot acknowledges again what it holds.
   */
  private void send(SortedHistory history) throws IOException, InterruptedException {
    SortedHistory.Progress begun = history.progress();
    try (SortedRun rows = history.open()) {
      long passed = 0;
      Dated next = rows.next();

      while (next != null) {
        var batch = new ArrayList<Dated>();
        for (long chars = 0; next != null && chars < BATCH_CHARS; next = rows.next()) {
          batch.add(next);
          chars += next.row().fact().length() + 1;
        }
        // The next batch may begin with more rows of this one's last millisecond.
        long last = batch.getLast().clock();
        sendAndClose(batch, last - 1);

        passed += batch.size();
        tell(
            "Sent %d%% of %s, through %s"
                .formatted(
                    100 * passed / begun.rows(),
                    Table.count(begun.rows(), "row"),
                    Times.show(last)));
      }
    }
    history.markSentBefore(Long.MAX_VALUE);
  }

  private void sendAndClose(List<Dated> batch, long through)
      throws IOException, InterruptedException {
    var byDepot = new TreeMap<String, Map<String, List<FactRow>>>();
    for (Dated one : batch) {
      byDepot
          .computeIfAbsent(one.row().depot(), _ -> new TreeMap<>())
          .computeIfAbsent(one.stream(), _ -> new ArrayList<>())
          .add(one.row());
    }
    Together.each(byDepot.values(), this::sendStreams);
    // A row that has expired is counted, and no option could store it.
    if (receipt.count(Late.REFUSED) > 0) {
      throw new Failure(
          Exit.IN_PART,
          receipt.firstRefused()
              + ". Its depot had closed that time already, so the load has stopped. With --keep-late it goes on, and puts such rows in the _late companions."
              + " Kafka sources wait until it has ended, or until you give it up with `tallymark depot end-history`.");
    }
    if (!options.keepOpen) {
      // A close that names a claim is bound by all others, so it overtakes no Kafka source.
      String close =
          Json.object()
              .put("through", Math.min(through, lastClose))
              .set("claims", Json.tree(List.of(SourceClaim.HISTORY)))
              .toString();
      Together.each(
          byDepot.keySet().stream().filter(manual::contains).toList(),
          depot -> sender.site(depot).call("POST", "/v1/close?time_unit=ms", close));
    }
  }

  private int sendStreams(Map<String, List<FactRow>> ofOneDepot)
      throws IOException, InterruptedException {
    int stored = 0;
    for (var stream : ofOneDepot.entrySet()) {
      stored += sender.send(stream.getKey(), stream.getValue());
    }
    return stored;
  }

  private void tell(String progress) {
    if (System.nanoTime() - told > PROGRESS_NANOS) {
      told = System.nanoTime();
      note.accept(progress);
    }
  }
}
