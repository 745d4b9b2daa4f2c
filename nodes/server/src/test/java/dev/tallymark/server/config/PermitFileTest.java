package dev.tallymark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Disk;
import dev.tallymark.node.Permit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    FleetConfig fleet = fleetOn("one", "two");
    assertThat(permitAfterAStart(fleet, "d000-a")).isEqualTo(Permit.FOUNDING);
    assertThat(permitAfterAStart(fleet, "d000-a")).isEqualTo(Permit.FOUNDING);
    PermitFile.of(new FleetDir(root), fleet, "d000-a").use();

    assertThat(permitAfterAStart(fleet, "d000-a")).isEqualTo(Permit.NONE);
    assertThat(permitAfterAStart(fleet, "t0")).isEqualTo(Permit.FOUNDING);
    assertThat(permitAfterAStart(fleetOn("one", "two"), "d000-a")).isEqualTo(Permit.FOUNDING);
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
    FleetConfig fleet = fleetOn("one", "two");
    FleetDir.writeJson(moves, MovedNodes.of(new TreeMap<>(Map.of("t0", 1L)), fleet.fingerprint()));
    assertThat(permitAfterAStart(fleet, "t0")).isEqualTo(Permit.NONE);
  }

  @Test
  void aUsedPermitWithAFlippedBitIsNotGrantedAgain() throws IOException {
    FleetConfig fleet = fleetOn("one", "two");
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

  private Permit permitAfterAStart(FleetConfig config, String node) throws IOException {
    var dir = new FleetDir(root);
    PermitFile.grantAtFirstStart(dir, config, List.of(config.process(node)));
    return PermitFile.of(dir, config, node).read();
  }

  private static FleetConfig fleetOn(String... hosts) {
    var blueprint =
        new Blueprint(1, 0, 1, 1, OptionalLong.empty(), false, List.of(hosts), List.of(hosts));
    return blueprint.place(Tokens.create(blueprint.depotNames()), _ -> 1);
  }
}
