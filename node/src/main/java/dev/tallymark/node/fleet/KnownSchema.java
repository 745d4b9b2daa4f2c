package dev.tallymark.node.fleet;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Invariant;
import java.util.List;

/**
 * The revisions of the schema that one node has heard of. Any thread may use it.
 *
 * <p>A revision only adds, and is passed on only once the catalog has committed it. So a node takes
 * it from whatever brings it first: the catalog, a depot's log, or a twin's checkpoint.
 */
public final class KnownSchema {
  private record Known(SchemaChanges changes, List<Schema> revisions) {}

  private volatile Known known;

  public KnownSchema(Schema founding) {
    this(new Known(SchemaChanges.NONE, List.of(founding)));
  }

  private KnownSchema(Known known) {
    this.known = known;
  }

  public Schema founding() {
    return known.revisions.getFirst();
  }

  public Schema newest() {
    return known.revisions.getLast();
  }

  public SchemaChanges changes() {
    return known.changes;
  }

  /** Does nothing unless they reach further than what it knows. */
  public synchronized void learn(SchemaChanges changes) {
    if (changes.revision() > known.changes.revision()) {
      List<Schema> revisions = changes.revisions(founding());
      if (keepsProtection(revisions.getLast())) {
        known = new Known(changes, revisions);
      }
    }
  }

  /** Forged news could declare again, as open, a column that was added as private or blinded. */
  private boolean keepsProtection(Schema after) {
    List<Relation> streams = known.revisions.getLast().streams();
    for (int stream = 0; stream < Math.min(streams.size(), after.streams().size()); stream++) {
      List<Column> old = streams.get(stream).columns();
      List<Column> now = after.streams().get(stream).columns();
      for (int i = 0; i < Math.min(old.size(), now.size()); i++) {
        Column.Role role = old.get(i).role();
        if ((role == Column.Role.PRIVATE || role == Column.Role.BLINDED)
            && now.get(i).role() != role) {
          return false;
        }
      }
    }
    return true;
  }

  /** Learns each revision before the watchers that are added later hear of it. */
  public void follow(Catalog catalog) {
    learn(catalog.current().schema());
    catalog.watch(fleet -> learn(fleet.schema()));
  }

  /** A copy that ends with this revision, and hears of none that this one learns. */
  KnownSchema through(int revision) {
    Known now = known;
    Invariant.check(
        revision < now.revisions.size(), "a schema is known before a plan that needs it");
    var changes =
        revision == 0
            ? SchemaChanges.NONE
            : new SchemaChanges(now.changes.source(), now.changes.additions().subList(0, revision));
    return new KnownSchema(new Known(changes, now.revisions.subList(0, revision + 1)));
  }
}
