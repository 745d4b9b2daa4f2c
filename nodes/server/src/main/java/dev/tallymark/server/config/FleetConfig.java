package dev.tallymark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.SiteStatus;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What every process of a fleet is told: {@code config/fleet.json}.
 *
 * @param secret what a connection between processes must prove that it knows
 * @param closeAllowanceMillis empty with a manual clock
 * @param tokenHashes of the founding tokens
 * @param foundingTallies the others have joined through the catalog
 * @param shards as they were at the founding
 * @param nodes a depot's are in the order owner, replica, spares
 * @param retention as it was at the founding; the catalog has what it is now
 * @param blindingFingerprint of the blinding key, in hexadecimal. Earlier versions made no key.
 * @param foundingDigests so that no copy of {@code config/} can lack them. Earlier versions had
 *     none.
 * @param liveAllowanceMillis of a fleet that is founded for its history, and then follows the clock
 */
public record FleetConfig(
    String secret,
    OptionalLong closeAllowanceMillis,
    Tokens tokenHashes,
    List<String> foundingTallies,
    List<List<String>> shards,
    Optional<Endpoint> proxy,
    List<Endpoint> nodes,
    @JsonIncludeProperties({"factsMillis", "answersMillis", "expiredThrough"}) Retention retention,
    Optional<String> blindingFingerprint,
    NodeChanges changes,
    Optional<FoundingDigests> foundingDigests,
    OptionalLong liveAllowanceMillis) {

  /** A file from before nodes could be removed or moved has no changes. */
  public FleetConfig {
    changes = Objects.requireNonNullElse(changes, NodeChanges.NONE);
    // What the file lacks has been read as 0, and nothing has expired at the founding.
    retention = Retention.FOR_EVER.keeping(retention.factsMillis(), retention.answersMillis());
  }

  /** Tells this fleet from any other, even one that the same script has set up. */
  public String fingerprint() {
    return UUID.nameUUIDFromBytes(secret.getBytes(UTF_8)).toString();
  }

  /** The proxy, if there is one, and then the nodes. */
  public List<Endpoint> processes() {
    return Stream.concat(proxy.stream(), nodes.stream()).toList();
  }

  public Endpoint process(String name) {
    return processes().stream()
        .filter(process -> process.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new BadConfig("The fleet has no node `" + name + "`."));
  }

  public List<String> tallies() {
    return nodes.stream().filter(node -> node.depot().isEmpty()).map(Endpoint::name).toList();
  }

  /** The names of each depot's nodes. */
  public SortedMap<String, List<String>> sites() {
    var sites = new TreeMap<String, List<String>>();
    for (Endpoint node : nodes) {
      node.depot()
          .ifPresent(
              depot -> sites.computeIfAbsent(depot, _ -> new ArrayList<>()).add(node.name()));
    }
    return sites;
  }

  /** With nodes that join. That leaves {@link #founding} as it was. */
  public FleetConfig with(List<Endpoint> joining) {
    var all = Stream.concat(nodes.stream(), joining.stream()).toList();
    return with(all, changes);
  }

  public FleetConfig withSpare(Endpoint spare) {
    return with(List.of(spare)).with(changing(spare).withCalling(spare.name()));
  }

  public FleetConfig without(Endpoint node) {
    return with(
        nodes.stream().filter(other -> !other.equals(node)).toList(),
        changing(node).withRemoved(node.name()));
  }

  /** With the node of that name at another address. */
  public FleetConfig withMoved(Endpoint moved) {
    return with(
        nodes.stream().map(node -> node.name().equals(moved.name()) ? moved : node).toList(),
        changes.withCalling(moved.name()));
  }

  private NodeChanges changing(Endpoint node) {
    return node.depot()
        .map(depot -> changes.beforeChanging(depot, requireNonNull(sites().get(depot))))
        .orElse(changes);
  }

  private FleetConfig with(NodeChanges next) {
    return with(nodes, next);
  }

  private FleetConfig with(List<Endpoint> all, NodeChanges next) {
    return new FleetConfig(
        secret,
        closeAllowanceMillis,
        tokenHashes,
        foundingTallies,
        shards,
        proxy,
        all,
        retention,
        blindingFingerprint,
        next,
        foundingDigests,
        liveAllowanceMillis);
  }

  /** The nodes that may not know this one's address, so that it must keep a connection to each. */
  public List<String> toCall(Endpoint self) {
    boolean calling = changes.calling().contains(self.name());
    // A depot's node talks only with its own site and the tally nodes, and a tally node with
    // everyone.
    Stream<String> peers =
        self.depot()
            .map(
                depot ->
                    calling
                        ? Stream.concat(
                            tallies().stream(), requireNonNull(sites().get(depot)).stream())
                        : tallies().stream().filter(_ -> !foundingDepots().contains(depot)))
            .orElseGet(
                () ->
                    nodes.stream()
                        .map(Endpoint::name)
                        .filter(_ -> calling || !foundingTallies.contains(self.name())));
    return peers.filter(name -> !name.equals(self.name())).toList();
  }

  public FleetConfig with(Retention kept) {
    return new FleetConfig(
        secret,
        closeAllowanceMillis,
        tokenHashes,
        foundingTallies,
        shards,
        proxy,
        nodes,
        kept,
        blindingFingerprint,
        changes,
        foundingDigests,
        liveAllowanceMillis);
  }

  public FleetConfig with(FoundingDigests digests) {
    return new FleetConfig(
        secret,
        closeAllowanceMillis,
        tokenHashes,
        foundingTallies,
        shards,
        proxy,
        nodes,
        retention,
        blindingFingerprint,
        changes,
        Optional.of(digests),
        liveAllowanceMillis);
  }

  public FleetConfig withLiveAllowance(OptionalLong millis) {
    return new FleetConfig(
        secret,
        closeAllowanceMillis,
        tokenHashes,
        foundingTallies,
        shards,
        proxy,
        nodes,
        retention,
        blindingFingerprint,
        changes,
        foundingDigests,
        millis);
  }

  public FleetConfig withBlindingKey(long fingerprint) {
    return new FleetConfig(
        secret,
        closeAllowanceMillis,
        tokenHashes,
        foundingTallies,
        shards,
        proxy,
        nodes,
        retention,
        Optional.of(HexFormat.of().toHexDigits(fingerprint)),
        changes,
        foundingDigests,
        liveAllowanceMillis);
  }

  /** The other depots have joined through the catalog, and older configurations lack them. */
  public Set<String> foundingDepots() {
    return tokenHashes.depots().keySet();
  }

  /** Version 0 of the catalog. */
  public Fleet founding() {
    var sites = new TreeMap<String, Site>();
    sites()
        .forEach(
            (depot, names) ->
                sites.put(
                    depot,
                    foundingSite(depot, changes.foundingSites().getOrDefault(depot, names))));
    sites.keySet().retainAll(foundingDepots());
    var grants = new TreeMap<String, Bearer>();
    grants.put(tokenHashes.admin(), Bearer.forEver(Bearer.ADMIN, new Grant.Admin()));
    grants.put(tokenHashes.analyst(), Bearer.forEver("analyst", new Grant.Analyst()));
    tokenHashes
        .depots()
        .forEach((depot, hash) -> grants.put(hash, Bearer.forEver(depot, new Grant.Depot(depot))));
    OptionalLong key =
        blindingFingerprint.stream().mapToLong(HexFormat::fromHexDigitsToLong).findFirst();
    return new Fleet(0, sites, foundingTallies, shards, new TreeMap<>(), grants, retention)
        .with(0, Blinding.of(key));
  }

  private static Site foundingSite(String depot, List<String> names) {
    List<String> spares = List.copyOf(names.subList(2, names.size()));
    return new Site(
        depot,
        0,
        names.get(0),
        names.get(1),
        spares,
        OptionalLong.empty(),
        OptionalLong.of(Time.NEVER),
        // Founding depots are numbered, so none has this name.
        depot.equals(Reference.OFFICE) ? SiteStatus.OFFICE : SiteStatus.ORDINARY);
  }
}
