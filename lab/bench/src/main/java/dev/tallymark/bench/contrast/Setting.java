package dev.tallymark.bench.contrast;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.bench.run.Workload;
import dev.tallymark.bench.traffic.NorthgateSchema;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Genesis;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** What the designs under comparison have in common: the nodes, the static data and the script. */
record Setting(long seed, Genesis genesis, Script script) {
  private static final long MINUTE = 60_000;
  private static final long PAUSE = 2_000;

  /** Two tally nodes for each shard. {@code home} is the repository. */
  static Setting of(Path home, long seed, int shards, Script script) throws IOException {
    // The other designs have no tokens, and some of the loads compute from parcel numbers.
    String schema = NorthgateSchema.withoutBlinding(home);
    var statics = new TreeMap<String, List<byte[]>>();
    script
        .geography()
        .statics()
        .forEach((name, rows) -> statics.put(name, rows.stream().map(Values::encode).toList()));
    return new Setting(
        seed,
        new Genesis(
            Language.schema(new Source("schema.dl", schema)).orElseThrow(),
            statics,
            OptionalLong.empty(),
            SmallFleet.fleet(script.geography().depots(), 0, 2 * shards, shards)),
        script);
  }

  /** One of this package's programs, or one that the benchmark knows. */
  static Source program(Path home, String name) throws IOException {
    try (InputStream own = Setting.class.getResourceAsStream(name + ".dl")) {
      return new Source(
          name,
          own == null
              ? Workload.named(name, home).source()
              : new String(own.readAllBytes(), UTF_8));
    }
  }

  List<String> depots() {
    return script.geography().depots();
  }

  int shards() {
    return genesis.fleet().shards().size();
  }

  /**
   * Each machine stops for two seconds in every minute of the script, at a phase that its name
   * decides.
   */
  void pauseEveryNode(World world) {
    for (Machine<?> machine : world.machines()) {
      long phase =
          new SplittableRandom(seed * 31 + machine.name().hashCode()).split().nextLong(MINUTE);
      for (long at = Script.START + phase; at < Script.momentOf(script.seconds()); at += MINUTE) {
        world.after(at - world.now(), machine::pause);
        world.after(at + PAUSE - world.now(), machine::resume);
      }
    }
  }
}
