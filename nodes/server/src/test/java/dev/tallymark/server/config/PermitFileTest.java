package dev.tallymark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Disk;
import dev.tallymark.node.Permit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PermitFileTest {
  @TempDir Path root;

  @Test
  void aHostPermitsEachNodeOfEachFleetToBeginOnce() throws IOException {
    FleetConfig fleet = foundedOn("one", "two");
    assertThat(permitAfterAStart(fleet, "d000-a")).isEqualTo(Permit.FOUNDING);
    assertThat(permitAfterAStart(fleet, "d000-a")).isEqualTo(Permit.FOUNDING);
    PermitFile.of(new FleetDir(root), fleet, "d000-a").use();

    assertThat(permitAfterAStart(fleet, "d000-a")).isEqualTo(Permit.NONE);
    assertThat(permitAfterAStart(fleet, "t0")).isEqualTo(Permit.FOUNDING);
    assertThat(permitAfterAStart(foundedOn("one", "two"), "d000-a")).isEqualTo(Permit.FOUNDING);
  }

  @Test
  void aPermitThatCannotBeMarkedAsUsedStopsItsNode() throws IOException {
    PermitFile permit = PermitFile.of(new FleetDir(root), fleetOn("one", "two"), "t0");
    Files.createDirectories(permit.file());

    assertThatThrownBy(permit::use).isInstanceOf(Disk.Failure.class);
  }

  @Test
  void butNotANodeThatWasMovedThere() throws IOException {
    Path moves = new FleetDir(root).movesFile();
    FleetConfig fleet = foundedOn("one", "two");
    FleetDir.writeJson(moves, MovedNodes.of(new TreeMap<>(Map.of("t0", 1L)), fleet.fingerprint()));
    assertThat(permitAfterAStart(fleet, "t0")).isEqualTo(Permit.NONE);
  }

  @Test
  void aUsedPermitWithAFlippedBitIsNotGrantedAgain() throws IOException {
    FleetConfig fleet = foundedOn("one", "two");
    PermitFile permit = PermitFile.of(new FleetDir(root), fleet, "t0");
    permit.write(Permit.NONE);
    byte[] good = Files.readAllBytes(permit.file());
    for (int bit = 0; bit < 8 * good.length; bit++) {
      byte[] bad = good.clone();
      bad[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(permit.file(), bad);
      assertThat(permitAfterAStart(fleet, "t0")).as("bit %d", bit).isEqualTo(Permit.NONE);
    }
  }

  @Test
  void theConfigurationOfAFleetOnOneMachineFoundsNothingElsewhere() throws IOException {
    assertThat(permitAfterAStart(fleetOn("one"), "t0")).isEqualTo(Permit.NONE);
  }

  @Test
  void norDoesThatOfAnyOtherWithoutTheTicketsOfThatFleet() throws IOException {
    assertThat(permitAfterAStart(fleetOn("one", "two"), "d000-a")).isEqualTo(Permit.NONE);

    var _ = foundedOn("one", "two");
    assertThat(permitAfterAStart(fleetOn("one", "two"), "t0")).isEqualTo(Permit.NONE);
  }

  @Test
  void aHostThatIsInstalledDaysLaterNeedsTheOperatorsWordAndHeedsItOnce() throws IOException {
    FleetConfig fleet = foundedOn("one", "two");
    long later = System.currentTimeMillis() + Duration.ofHours(25).toMillis();
    assertThat(permitAfterAStart(fleet, "d000-a", false, later)).isEqualTo(Permit.NONE);
    assertThat(permitAfterAStart(fleet, "d000-a", false, 0)).as("in 1970").isEqualTo(Permit.NONE);
    assertThat(permitAfterAStart(fleet, "d000-a", true, later)).isEqualTo(Permit.FOUNDING);

    for (String node : List.of("d000-a", "d000-b")) {
      PermitFile.of(new FleetDir(root), fleet, node).use();
      assertThat(permitAfterAStart(fleet, node, true, later)).isEqualTo(Permit.NONE);
    }
  }

  private FleetConfig foundedOn(String... hosts) throws IOException {
    FleetConfig config = fleetOn(hosts);
    PermitFile.grantAtFounding(new FleetDir(root), config, config.nodes());
    return config;
  }

  private Permit permitAfterAStart(FleetConfig config, String node) throws IOException {
    return permitAfterAStart(config, node, false, System.currentTimeMillis());
  }

  private Permit permitAfterAStart(FleetConfig config, String node, boolean isNew, long now)
      throws IOException {
    var dir = new FleetDir(root);
    PermitFile.grantAtFirstStart(dir, config, List.of(config.process(node)), isNew, now);
    return PermitFile.of(dir, config, node).read();
  }

  private static FleetConfig fleetOn(String... hosts) {
    var blueprint =
        new Blueprint(1, 0, 1, 1, OptionalLong.empty(), false, List.of(hosts), List.of(hosts));
    return blueprint.place(Tokens.create(blueprint.depotNames()), _ -> 1);
  }
}
