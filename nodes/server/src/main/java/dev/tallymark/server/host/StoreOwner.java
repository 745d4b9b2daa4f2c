package dev.tallymark.server.host;

import dev.tallymark.depot.pair.SiteBackup;
import dev.tallymark.node.Batch;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.PermitFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Whose a store is. Every fleet names its nodes alike, so a store's place says nothing of that. A
 * stamp in the store does, under the store's checksums, and goes with every copy of it.
 *
 * @param holder a tally node, or a site, whose nodes may use each other's disks
 * @param adoptsUnstamped whether the node may have run here under a build that stamped nothing
 * @param first what this host remembers of the node's first store with a stamp
 * @param sites by node, its depot
 */
public record StoreOwner(
    String fleet,
    String holder,
    boolean adoptsUnstamped,
    Optional<FirstStore> first,
    Map<String, String> sites) {
  /** Above every {@code Space}. */
  static final byte[] KEY = {-1, -1, 4};

  private static final String ANY_HOLDER = "";

  StoreOwner(String fleet, String holder, boolean adoptsUnstamped) {
    this(fleet, holder, adoptsUnstamped, Optional.empty(), Map.of());
  }

  public static StoreOwner of(FleetDir dir, FleetConfig config, Endpoint node) {
    PermitFile permit = PermitFile.of(dir, config, node.name());
    var sites = new TreeMap<String, String>();
    config.nodes().forEach(one -> one.depot().ifPresent(depot -> sites.put(one.name(), depot)));
    // The command that placed the node may have been of a later build than the node.
    return new StoreOwner(
        config.fingerprint(),
        node.depot().orElse(node.name()),
        node.mayHaveUnstampedData() || permit.isUsed(),
        Optional.of(
            new FirstStore(
                permit.file().resolveSibling(node.name() + ".store"),
                config.fingerprint(),
                StoreWitness.of(dir, node.name()))),
        sites);
  }

  /** For a store that is not known to be, or not meant to be, one holder's alone. */
  public StoreOwner wholeFleet() {
    return new StoreOwner(fleet, ANY_HOLDER, adoptsUnstamped, first, sites);
  }

  /** For a store that the operator vouches for. Another's stamp is still refused. */
  public StoreOwner adoptingAny() {
    return new StoreOwner(fleet, holder, true, Optional.empty(), sites);
  }

  public Batch stamp(Batch batch) {
    return batch.put(KEY, ownStamp());
  }

  /** Stamps a store that has been accepted, unless it says whose it is. */
  void claim(RocksStore store, Path data) {
    first.ifPresent(it -> it.noteOnce(data));
    if (!namesItsHolder(store)) {
      store.write(stamp(new Batch()));
    }
  }

  /** Lets this node claim the store at its next start. Until then it still fits its own node. */
  public void adopt(Path data) throws IOException {
    first.orElseThrow().noteAdopted(data);
  }

  /** Formats 8 gave an upgraded store only the fleet's stamp. A site's also names its pair. */
  private boolean namesItsHolder(RocksStore store) {
    return store.get(KEY) instanceof byte[] stamp
        && (Arrays.equals(stamp, ownStamp()) || !SiteBackup.membersIn(store::get).isEmpty());
  }

  private byte[] ownStamp() {
    return new Out().text(fleet).text(holder).toBytes();
  }

  boolean owns(byte[] stamp) {
    var in = new In(stamp);
    return in.text().equals(fleet) && List.of(holder, ANY_HOLDER).contains(in.text());
  }

  void refuseAnothers(RocksStore store, Path data) {
    if (store.get(KEY) instanceof byte[] stamp && !owns(stamp)) {
      var in = new In(stamp);
      throw refusal(
          data, in.text().equals(fleet) ? in.text() + ", not of " + holder : "another fleet");
    }
    // A store from before stamps names no holder, but a site's names its pair.
    for (String member : SiteBackup.membersIn(store::get)) {
      if (sites.get(member) instanceof String depot && !depot.equals(holder)) {
        throw refusal(data, depot + ", not of " + holder);
      }
    }
  }

  /** For a store that is whole, since damage could have taken its stamp. */
  void refuseUnstamped(RocksStore store, Path data) {
    if (!namesItsHolder(store)
        && !store.isEmpty()
        && !first.map(it -> it.couldBe(data, adoptsUnstamped)).orElse(adoptsUnstamped)) {
      throw refusal(
          data,
          "an earlier build, perhaps of another fleet or node. If you are sure that it belongs here, run `tallymark restore NODE --adopt` on this machine");
    }
  }

  private static Store.Foreign refusal(Path data, String whose) {
    return new Store.Foreign(
        "%s has the data of %s. Nothing has been changed. Put this node's own disk there, or move the directory away to start on an empty one."
            .formatted(data, whose));
  }
}
