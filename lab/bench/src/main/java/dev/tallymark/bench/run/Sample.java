package dev.tallymark.bench.run;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The facts that are kept to check answers with, and the answers that they decide.
 *
 * <p>Nobody could keep a ledger of two billion facts. So it has every fact of some journeys, of
 * some routes and of some depots. An answer is checked if it names one of those, and its shape says
 * that no other fact bears on it. A history's facts are made again from the seed.
 */
public final class Sample {
  /** About how many facts each of the three parts should have. */
  private static final long FACTS_IN_A_PART = 3_000_000;

  private static final Pattern BARCODE = Pattern.compile("[A-Z]{2}\\d{14}");
  private static final Pattern ROUTE = Pattern.compile("r\\d+|" + Hot.ROUTE_NAME);
  private static final Pattern DEPOT = Pattern.compile("d\\d+");

  private final Profile profile;
  private final Traffic traffic;
  private final long oneIn;
  private final Set<String> routes;
  private final Set<String> depots;
  private final List<EarlierRuns.Played> earlierRuns;

  Sample(Settings settings) {
    this(settings, List.of());
  }

  Sample(Settings settings, List<EarlierRuns.Played> earlierRuns) {
    this.earlierRuns = earlierRuns;
    profile = settings.profile();
    traffic = new Traffic(profile);
    long facts =
        profile.factsPerHour() * settings.history().millis() / 3_600_000
            + settings.rate()
                * settings.peak().times()
                * (settings.warmupSeconds() + settings.seconds());
    oneIn =
        settings.history().sampleOneIn() > 0
            ? settings.history().sampleOneIn()
            : facts < 3 * FACTS_IN_A_PART ? 1 : facts / FACTS_IN_A_PART;
    var random = new Random(settings.seed());
    routes = draw(traffic.geography().routes(), random);
    // The hub alone could be too much, and idle depots have nothing.
    List<String> all = traffic.geography().depots();
    int active = all.size() - traffic.geography().idleDepots().size();
    depots = draw(all.subList(Math.min(1, active - 1), active), random);
  }

  boolean holds(Fact fact) {
    return oneIn == 1 || depots.contains(fact.depot()) || isOnASampledJourney(fact);
  }

  /** Appends the ledger's line for a fact that it holds. */
  void describe(Fact fact, long sent, StringBuilder lines) {
    boolean onJourney = oneIn == 1 || isOnASampledJourney(fact);
    fact.appendLine(lines.append(onJourney).append('\t').append(sent).append('\t'));
  }

  /** Whether it may decide any answer of this program. */
  boolean decidesSomeOf(Program program) {
    if (program.query().isEmpty()) {
      return false;
    }
    return oneIn == 1
        || switch (program.shape().scope()) {
          case PARCEL -> true;
          case ROUTE -> program.symbol("route").map(routes::contains).orElse(true);
          case DEPOT -> program.symbol("depot").map(depots::contains).orElse(true);
          case FLEET -> false;
        };
  }

  /** {@code row} has its values with spaces between. */
  boolean decides(Program program, String row) {
    if (program.query().isEmpty()) {
      return false;
    }
    return oneIn == 1
        || switch (program.shape().scope()) {
          case PARCEL ->
              first(BARCODE, row)
                  .or(() -> program.symbol("parcel"))
                  .filter(this::holdsParcel)
                  .isPresent();
          case ROUTE ->
              program
                  .symbol("route")
                  .or(() -> first(ROUTE, row))
                  .filter(routes::contains)
                  .isPresent();
          case DEPOT ->
              program
                  .symbol("depot")
                  .or(() -> first(DEPOT, row))
                  .filter(depots::contains)
                  .isPresent();
          case FLEET -> false;
        };
  }

  /** Writes its part of what a {@link Loader} sends up to a time, and of the earlier peaks. */
  void writeHistory(Ledger ledger, long until) {
    write(new Traffic(profile, Selection.ofJourneys(this::holdsJourney)), _ -> true, ledger, until);
    if (oneIn > 1) {
      write(
          new Traffic(profile, Selection.ofDepots(depots::contains, Long.MIN_VALUE)),
          fact -> !isOnASampledJourney(fact),
          ledger,
          until);
    }
    for (EarlierRuns.Played run : earlierRuns) {
      run.peak()
          .forEach(layer -> write(layer.traffic(profile), this::holds, ledger, layer.until()));
    }
  }

  String text() {
    return oneIn == 1
        ? "all answers"
        : "those about one journey in %d, %d routes and %d depots"
            .formatted(oneIn, routes.size(), depots.size());
  }

  private void write(Traffic played, Predicate<Fact> wanted, Ledger ledger, long until) {
    var line = new StringBuilder();
    played.until(
        until,
        upload -> {
          boolean wasSent = earlierRuns.stream().noneMatch(run -> run.skipped(upload.time()));
          for (Fact fact : upload.facts()) {
            if (wasSent && !upload.late() && wanted.test(fact)) {
              line.setLength(0);
              describe(fact, 0, line);
              ledger.add(fact.stream(), line);
            }
          }
        });
  }

  private boolean isOnASampledJourney(Fact fact) {
    return holdsParcel((String) fact.values().getFirst())
        || (fact instanceof Fact.Scan scan && routes.contains(scan.route()));
  }

  private boolean holdsParcel(String barcode) {
    return !barcode.equals(Hot.BARCODE) && holdsJourney(traffic.journeyOf(barcode));
  }

  private boolean holdsJourney(long number) {
    return number % oneIn == 0 || routes.contains(traffic.routeOf(number));
  }

  private Set<String> draw(List<String> names, Random random) {
    var shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled, random);
    return Set.copyOf(shuffled.subList(0, (int) Math.max(1, names.size() / oneIn)));
  }

  private static Optional<String> first(Pattern form, String row) {
    return Stream.of(row.split(" ", -1)).filter(form.asMatchPredicate()).findFirst();
  }
}
