package dev.tallymark.cli.fleet;

import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How far a program may go before it is suspended. A node reads them when it starts. */
final class QuotaOptions {
  private static final int MOST = 1_000_000;
  private static final int MOST_PERCENT = 60;

  @Option(
      names = "--work-quota",
      paramLabel = "MILLIONS",
      description = "Steps that a program may take beyond what its input earns (default: 4000).")
  private @Nullable Integer work;

  @Option(
      names = "--output-quota",
      paramLabel = "MIB",
      description = "What a program may derive beyond what its input earns (default: 128).")
  private @Nullable Integer output;

  @Option(
      names = "--memory-quota",
      paramLabel = "PERCENT",
      description = "The part of a node's heap for all programs together (default: 40).")
  private @Nullable Integer memory;

  @Option(
      names = "--disk-quota",
      paramLabel = "MIB",
      description =
          "State that a tally node may keep on its disk (default: 1 TiB, or most of what is free).")
  private @Nullable Integer disk;

  /** One that is left out stays as it was. */
  void write(FleetDir dir) throws IOException {
    Quotas old = dir.quotas();
    var quotas =
        new Quotas(
            work == null ? old.work() : checked("--work-quota", work, MOST) * 1_000_000L,
            output == null
                ? old.outputBytes()
                : (long) checked("--output-quota", output, MOST) << 20,
            memory == null ? old.heapPercent() : checked("--memory-quota", memory, MOST_PERCENT),
            disk == null
                ? old.diskBytes()
                : (long) checked("--disk-quota", disk, Integer.MAX_VALUE) << 20);
    if (!quotas.equals(old)) {
      FleetDir.writeJson(dir.quotasFile(), quotas);
    }
  }

  private static int checked(String option, int value, int most) {
    if (value < 1 || value > most) {
      throw new BadConfig(option + " takes a number from 1 to " + most + ".");
    }
    return value;
  }
}
