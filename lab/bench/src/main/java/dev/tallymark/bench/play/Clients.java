package dev.tallymark.bench.play;

import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.FaultProxy;
import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Health;
import dev.tallymark.client.Patience;
import dev.tallymark.client.TallyClient;
import dev.tallymark.client.Trust;
import java.net.URI;
import java.util.List;

/** Clients for a fleet's nodes, each with the least token that serves. */
public record Clients(Cluster cluster, Patience patience, Trust trust) {
  public Clients(Cluster cluster, Patience patience) {
    this(cluster, patience, Trust.of(cluster.authority()));
  }

  public DepotClient depot(String name) {
    return depotAt(cluster.site(name));
  }

  public DepotClient depotAt(List<Cluster.Node> nodes) {
    return new DepotClient(urls(nodes), nodes.getFirst().token(), patience, trust);
  }

  public TallyClient analyst() {
    return analystAt(cluster.tallies());
  }

  public TallyClient analystAt(List<Cluster.Node> nodes) {
    return new TallyClient(urls(nodes), cluster.analystToken(), patience, trust);
  }

  public TallyClient admin() {
    return new TallyClient(urls(cluster.tallies()), cluster.token(), patience, trust);
  }

  public FaultProxy proxy() {
    return new FaultProxy(URI.create(cluster.proxy().orElseThrow()));
  }

  public boolean serves(Cluster.Node node) {
    return Health.serves(URI.create(node.url()), patience, trust);
  }

  private static List<URI> urls(List<Cluster.Node> nodes) {
    return nodes.stream().map(node -> URI.create(node.url())).toList();
  }
}
