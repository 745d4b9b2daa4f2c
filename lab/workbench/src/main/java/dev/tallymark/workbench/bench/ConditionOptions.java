package dev.tallymark.workbench.bench;

import static java.util.Objects.requireNonNullElse;

import dev.tallymark.bench.run.Conditions;
import dev.tallymark.bench.run.Pauses;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The lines, disks and pauses that {@code bench} gives its fleet. */
final class ConditionOptions {
  @Option(
      names = "--real",
      description =
          "The real conditions: --spares 1 --tls --office --line-delay 20-40 --slow-machines 20 --thin-sites 50 --pauses one. Each can be overridden.")
  private boolean real;

  @Option(names = "--spares", description = "Spares at each site (default: 0).")
  private @Nullable Integer spares;

  @Option(names = "--tls", negatable = true, description = "TLS everywhere (default: off).")
  private @Nullable Boolean tls;

  @Option(
      names = "--office",
      negatable = true,
      description = "An office beside the tally nodes, which can disclose (default: off).")
  private @Nullable Boolean office;

  @Option(
      names = "--line-delay",
      paramLabel = "MS-MS",
      description = "Each site's line takes a time of this range each way (default: 0).")
  private @Nullable String lineDelay;

  @Option(
      names = "--slow-machines",
      paramLabel = "N",
      description =
          "One machine in N has slow syncs, and at most one a site (default: 0, for none). Needs Linux and `cc`.")
  private @Nullable Integer slowMachines;

  @Option(
      names = "--slow-syncs",
      paramLabel = "MS-MS",
      description = "What each of their syncs takes (default: 50-200).")
  private @Nullable String slowSyncs;

  @Option(
      names = "--thin-sites",
      paramLabel = "N",
      description = "One site in N has a thin line (default: 0, for none).")
  private @Nullable Integer thinSites;

  @Option(names = "--thin-kbit", description = "The rate of such a line, in kbit/s.")
  private int thinKbit = Conditions.REAL.thinKbitPerSecond();

  @Option(
      names = "--pauses",
      description =
          "Pauses `one` node, all `depots` or `all` nodes for 2 s each minute (default: none).")
  private @Nullable String pauses;

  /** {@code isOwnFleet} is false for one that runs already. */
  Conditions conditions(boolean isOwnFleet) {
    Conditions usual = real ? Conditions.REAL : Conditions.LOOPBACK;
    var chosen =
        new Conditions(
            lineDelay == null ? usual.delayMs() : Conditions.Range.parse(lineDelay),
            requireNonNullElse(slowMachines, usual.slowMachinesOneIn()),
            slowSyncs == null ? usual.syncMs() : Conditions.Range.parse(slowSyncs),
            requireNonNullElse(thinSites, usual.thinSitesOneIn()),
            thinKbit);
    if (!isOwnFleet && (chosen.slowsDisks() || !upOptions(chosen).isEmpty())) {
      throw new IllegalArgumentException(
          "With --cluster, the fleet has its own machines, lines and disks. Only --pauses applies.");
    }
    return chosen;
  }

  Pauses.Mode pauses() {
    return Pauses.Mode.valueOf(
        requireNonNullElse(pauses, real ? "one" : "none").toUpperCase(Locale.ROOT));
  }

  List<String> upOptions(Conditions conditions) {
    var options = new ArrayList<String>();
    if (spares != null || real) {
      options.add("--spares=" + requireNonNullElse(spares, 1));
    }
    if (requireNonNullElse(tls, real)) {
      options.add("--tls");
    }
    if (requireNonNullElse(office, real)) {
      options.add("--office");
    }
    if (conditions.shapesLines()) {
      options.add("--proxy");
    }
    return options;
  }
}
