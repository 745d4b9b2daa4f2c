package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreOwnerTest {
  private static final byte[] KEY = {1};
  private static final StoreOwner OURS = new StoreOwner("ours", "d000", false);
  private static final StoreOwner TRIAL = new StoreOwner("trial", "d000", true);

  @TempDir Path data;

  @Test
  void anotherFleetsOrSitesStoreIsRefusedAndLeftAsItIs() throws IOException {
    fill(place().ownedBy(OURS));
    Map<String, Integer> before = files();

    assertThatThrownBy(place().ownedBy(TRIAL)::open)
        .isInstanceOf(Store.Foreign.class)
        .hasMessageContaining("data of another fleet");
    assertThatThrownBy(place().ownedBy(new StoreOwner("ours", "d001", true))::open)
        .hasMessageContaining("data of d000, not of d001");
    assertThat(files()).isEqualTo(before);
    assertFilled(OURS);
  }

  @Test
  void aStoreWithNoStampIsAdoptedOnlyInAnUpgradeAndOnlyOnce() {
    fill(place());
    assertThatThrownBy(place().ownedBy(OURS)::open).isInstanceOf(Store.Foreign.class);

    assertFilled(new StoreOwner("ours", "d000", true));
    assertThatThrownBy(place().ownedBy(TRIAL)::open).isInstanceOf(Store.Foreign.class);
    assertFilled(OURS);
  }

  @Test
  void afterItsUpgradeANodeAdoptsOnlyAnEarlierStateOfItsOwnStore(@TempDir Path host)
      throws IOException {
    var upgraded = upgradedOn(host);
    Path store = data.resolve("store");
    Path snapshot = Files.createDirectory(host.resolve("snapshot"));
    fill(witnessedOn(host));
    for (String name : RocksPlace.namesIn(store)) {
      Files.copy(store.resolve(name), snapshot.resolve(name));
    }
    assertFilled(upgraded);

    Files.move(store, host.resolve("lost"));
    fill(place());
    assertThatThrownBy(place().ownedBy(upgraded)::open).hasMessageContaining("--adopt");
    place().ownedBy(upgraded.adoptingAny()).amend(_ -> upgraded.stamp(new Batch()));
    assertFilled(upgraded);

    Files.move(store, host.resolve("lost too"));
    Files.move(snapshot, store);
    assertFilled(upgraded);
  }

  @Test
  void atItsUpgradeItAdoptsOnlyTheStoreThatItLastRanOn(@TempDir Path host, @TempDir Path other)
      throws IOException {
    Path store = data.resolve("store");
    fill(witnessedOn(host));
    Files.move(store, host.resolve("own"));
    fill(witnessedOn(other));

    assertThatThrownBy(place().ownedBy(upgradedOn(host))::open).hasMessageContaining("--adopt");

    Files.move(store, other.resolve("own"));
    Files.move(host.resolve("own"), store);
    assertFilled(upgradedOn(host));
  }

  @Test
  void norAnothersIfItHasLostTheRecordOfItsLastRun(@TempDir Path host, @TempDir Path other) {
    fill(witnessedOn(other));

    assertThatThrownBy(() -> assertFilled(upgradedOn(host))).isInstanceOf(Store.Foreign.class);
  }

  @Test
  void aTallyNodeRefusesAnothersUpgradedStore() {
    fill(place());
    assertFilled(new StoreOwner("ours", "t0", true));

    assertThatThrownBy(() -> assertFilled(new StoreOwner("ours", "t1", true)))
        .isInstanceOf(Store.Foreign.class);
  }

  @Test
  void alsoOneThatFormats8HaveUpgraded(@TempDir Path host, @TempDir Path other) {
    var t0 = upgradedOn(host, "t0");
    var t1 = upgradedOn(other, "t1");
    fill(witnessedOn(host).ownedBy(t0.wholeFleet()));
    fill(new RocksPlace(other.resolve("data"), RocksSettings.DEPOT).ownedBy(t1.wholeFleet()));

    for (StoreOwner stranger : List.of(t1, new StoreOwner("ours", "t3", false), OURS)) {
      assertThatThrownBy(() -> assertFilled(stranger)).isInstanceOf(Store.Foreign.class);
    }
    assertFilled(t0);
    assertThatThrownBy(() -> assertFilled(t1.adoptingAny())).hasMessageContaining("t0, not of t1");
  }

  @Test
  void aNodeTakesAnAdoptedStoreAndStillItsOwn(@TempDir Path host, @TempDir Path other)
      throws IOException {
    var t0 = upgradedOn(host, "t0");
    var adopted = new RocksPlace(other, RocksSettings.DEPOT);
    fill(adopted);
    t0.adopt(other);
    fill(witnessedOn(host));

    assertFilled(t0);
    fill(adopted.ownedBy(t0));
  }

  private static StoreOwner upgradedOn(Path host) {
    return upgradedOn(host, "d000");
  }

  private static StoreOwner upgradedOn(Path host, String holder) {
    var first = new FirstStore(host.resolve("first"), "ours", new StoreWitness(host));
    return new StoreOwner("ours", holder, true, Optional.of(first), Map.of());
  }

  private RocksPlace witnessedOn(Path host) {
    return new RocksPlace(
        data,
        RocksSettings.DEPOT,
        _ -> Optional.empty(),
        Optional.of(new StoreWitness(host)),
        Optional.empty(),
        Optional.empty());
  }

  @Test
  void nothingIsMendedFromAnotherFleetsDamagedStore() {
    fill(place().ownedBy(TRIAL));
    place().setAside();
    try (Store store = place().ownedBy(OURS).open()) {
      assertThat(store.damagedStores()).isEmpty();
    }

    place().setAside();
    try (Store store = place().ownedBy(OURS).open()) {
      assertThat(store.damagedStores()).hasSize(1);
    }
  }

  private RocksPlace place() {
    return new RocksPlace(data, RocksSettings.DEPOT);
  }

  private static void fill(RocksPlace place) {
    try (Store store = place.open()) {
      store.write(new Batch().put(KEY, KEY));
      store.sync();
    }
  }

  private void assertFilled(StoreOwner owner) {
    try (Store store = place().ownedBy(owner).open()) {
      assertThat(store.get(KEY)).isEqualTo(KEY);
    }
  }

  private Map<String, Integer> files() throws IOException {
    var hashes = new TreeMap<String, Integer>();
    for (String name : RocksPlace.namesIn(data.resolve("store"))) {
      hashes.put(name, Arrays.hashCode(Files.readAllBytes(data.resolve("store").resolve(name))));
    }
    return hashes;
  }
}
