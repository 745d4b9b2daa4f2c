package dev.tallymark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.server.Json;
import dev.tallymark.server.wire.Address;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class BlueprintTest {
  @Property(tries = 300, seed = "1")
  void copiesNeverShareAHost(
      @ForAll @IntRange(min = 3, max = 7) int hostCount,
      @ForAll @IntRange(min = 1, max = 9) int depots,
      @ForAll @IntRange(min = 2, max = 9) int tallies,
      @ForAll @IntRange(min = 1, max = 9) int shards) {
    List<String> hosts = IntStream.range(0, hostCount).mapToObj(i -> "h" + i).toList();
    var blueprint =
        new Blueprint(depots, 1, tallies, shards, OptionalLong.of(5), false, hosts, hosts);
    var ports = new AtomicInteger();
    FleetConfig config =
        blueprint.place(Tokens.create(blueprint.depotNames()), _ -> ports.incrementAndGet());

    assertThat(ports).hasValue(blueprint.ports());
    assertThat(config.shards()).hasSize(shards).allMatch(twins -> twins.size() == 2);
    assertThat(config.sites().values()).hasSize(depots).allMatch(nodes -> nodes.size() == 3);
    Stream.concat(config.shards().stream(), config.sites().values().stream())
        .forEach(
            names ->
                assertThat(names).map(name -> config.process(name).host()).doesNotHaveDuplicates());
    assertThat(Json.MAPPER.readValue(Json.pretty(config), FleetConfig.class)).isEqualTo(config);
  }

  @Test
  void nodesAreGivenNoToken() {
    var here = List.of(Address.LOOPBACK);
    var tokens = Tokens.create(List.of("d000"));
    FleetConfig config =
        new Blueprint(1, 0, 1, 1, OptionalLong.empty(), true, here, here).place(tokens, _ -> 1);
    assertThat(Json.pretty(config))
        .doesNotContain(tokens.admin(), tokens.analyst(), tokens.depots().get("d000"));
    assertThat(config.founding().tokens())
        .containsEntry(
            Tokens.hash(tokens.analyst()), Bearer.forEver("analyst", new Grant.Analyst()));
    assertThat(config.shards()).containsExactly(List.of("t0"));
  }
}
