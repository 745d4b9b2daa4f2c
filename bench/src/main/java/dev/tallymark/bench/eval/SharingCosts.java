package dev.tallymark.bench.eval;

import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.tally.share.Sharing;
import dev.tallymark.tally.share.Tuning;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * What one twin's thread pays for programs, with sharing and with plain fan-out: {@code
 * SharingCosts NORTHGATE-DIR PROGRAMS COUNT FACTS-A-SECOND SPEED SECONDS [fan-out]}. {@code
 * PROGRAMS} is {@code missing}, for copies with bounds an hour apart, or a pattern for the names of
 * analysts' shapes. There is one shard, 600 depots and a close each second. The figures are for the
 * last third.
 *
 * <p>It measures from decoding extracts' tuples to deriving answers. What a depot's stateful parts
 * would send is left out, as are flows, outboxes and checkpoints.
 */
public final class SharingCosts {
  private static final int TURNS_A_SECOND = 10;

  private final List<Tenant> tenants = new ArrayList<>();
  private final Sharing sharing;

  private SharingCosts(Tuning tuning) {
    sharing = new Sharing(new Kennel(Quotas.DEFAULT), tuning);
  }

  public static void main(String[] arguments) throws IOException {
    Path northgate = Path.of(arguments[0]);
    long rate = Long.parseLong(arguments[3]);
    long speed = Long.parseLong(arguments[4]);
    Profile profile = Profile.of(1, 600, rate * 3600 / speed).flat().withLateShare(0);
    Genesis genesis = genesis(northgate, new Traffic(profile));
    List<Planned> programs =
        sources(northgate, arguments[1], profile)
            .limit(Integer.parseInt(arguments[2]))
            .gather(
                Gatherers.scan(
                    () -> new Deployment(0, "", "", 0),
                    (last, source) ->
                        new Deployment(last.id() + 1, source.name(), source.text(), 0)))
            .map(program -> Planned.of(program, genesis))
            .toList();
    var costs = new SharingCosts(arguments.length > 6 ? Tuning.FAN_OUT : Tuning.USUAL);
    for (Planned planned : programs) {
      costs.tenants.add(new Tenant(planned.program().name(), planned, costs.sharing));
    }
    costs.play(
        profile, genesis, new Extracted(genesis, programs), speed, Integer.parseInt(arguments[5]));
  }

  private void play(Profile profile, Genesis genesis, Extracted depots, long speed, int seconds) {
    var traffic = new Traffic(profile);
    var roster = new Roster(traffic.geography().depots());
    int measured = seconds / 3;
    long nanos = 0;
    long facts = 0;
    for (int turn = 1; turn <= seconds * TURNS_A_SECOND; turn++) {
      if (turn == (seconds - measured) * TURNS_A_SECOND + 1) {
        nanos = 0;
        facts = 0;
        tenants.forEach(tenant -> tenant.handed = tenant.nanos = tenant.answers = 0);
      }
      long time = turn * speed * 1000 / TURNS_A_SECOND;
      var uploaded = new ArrayList<Fact>();
      traffic.until(time, upload -> uploaded.addAll(upload.facts()));
      facts += uploaded.size();
      byte[] body = depots.of(uploaded);
      Optional<Cut> cut =
          Optional.of(
              Cut.level(roster, genesis.schema().streams().size(), profile.closableAt(time)));
      nanos += turn(body, turn % TURNS_A_SECOND == 0 ? cut : Optional.empty(), turn % 2 == 0);
    }
    System.out.printf(
        "%.3f cores, %d ns a fact, %d MiB, %d answers, %s%n",
        nanos / 1e9 / measured,
        nanos / facts,
        sum(tenants, Tenant::bytes) >> 20,
        sum(tenants, tenant -> tenant.answers),
        sharing.census());
    tenants.stream().collect(Collectors.groupingBy(tenant -> tenant.shape)).values().stream()
        .sorted(Comparator.comparingLong(like -> -sum(like, tenant -> tenant.nanos)))
        .forEach(
            like ->
                System.out.printf(
                    "%5d %-28s %9d tuples/s %7.3f s/s %6d MiB %7d answers/s%n",
                    like.size(),
                    like.getFirst().shape,
                    sum(like, tenant -> tenant.handed) / measured,
                    sum(like, tenant -> tenant.nanos) / 1e9 / measured,
                    sum(like, Tenant::bytes) >> 20,
                    sum(like, tenant -> tenant.answers) / measured));
  }

  /** Returns the thread's CPU time. */
  private long turn(byte[] body, Optional<Cut> cut, boolean tidy) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Item.readAll(body).forEach(item -> sharing.take((Item.Shared) item));
    tenants.forEach(tenant -> tenant.work(cut));
    while (tidy && sharing.tidy()) {}
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }

  /** Each is named after its shape. */
  private static Stream<Source> sources(Path northgate, String which, Profile profile)
      throws IOException {
    if (which.equals("missing")) {
      String text = Files.readString(northgate.resolve("programs/missing.dl"));
      return Stream.iterate(0, i -> i + 1)
          .map(i -> new Source(which, text.replace("t + 24h", "t + " + (1 + (i + 23) % 50) + "h")));
    }
    return Stream.generate(new Programs(profile)::next)
        .filter(program -> program.shape().name().matches(which))
        .map(program -> new Source(program.shape().name(), program.source()));
  }

  private static Genesis genesis(Path northgate, Traffic traffic) throws IOException {
    var schema = new Source("schema", Files.readString(northgate.resolve("schema.dl")));
    var statics = new TreeMap<String, List<byte[]>>();
    traffic
        .geography()
        .statics()
        .forEach((name, rows) -> statics.put(name, rows.stream().map(Values::encode).toList()));
    return new Genesis(
        Language.schema(schema).orElseThrow(),
        statics,
        OptionalLong.empty(),
        SmallFleet.fleet(traffic.geography().depots(), 0, 2, 1));
  }

  private static long sum(List<Tenant> some, ToLongFunction<Tenant> figure) {
    return some.stream().mapToLong(figure).sum();
  }
}
