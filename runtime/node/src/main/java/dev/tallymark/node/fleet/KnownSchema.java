package dev.tallymark.node.fleet;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Invariant;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The revisions of the schema that one node has heard of. Any thread may use it.
 *
 * <p>A revision only adds, and is passed on only once the catalog has committed it. So a node takes
 * it from whatever brings it first: the catalog, a depot's log, or a twin's checkpoint.
 *
 * <p>A catalog that has lost a revision can give its number to another. A node that hears of both
 * can no longer tell what its rows hold in the columns and streams that were added from there on.
 */
public final class KnownSchema {
  private record Known(SchemaChanges changes, List<Schema> revisions, List<Long> digests) {}

  private volatile Known known;

  /** The first revision of which this node has heard two accounts. */
  private volatile OptionalInt disputed;

  /** So many revisions are in this node's log, whose rows have their meaning by them. */
  private int logged;

  /** The catalog brings the same changes again with each of its versions. */
  private SchemaChanges lastHeard = SchemaChanges.NONE;

  public KnownSchema(Schema founding) {
    this(new Known(SchemaChanges.NONE, List.of(founding), List.of()), OptionalInt.empty());
  }

  private KnownSchema(Known known, OptionalInt disputed) {
    this.known = known;
    this.disputed = disputed;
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

  /** The {@linkplain SchemaChanges#digests digests} of its additions. */
  public List<Long> digests() {
    return known.digests;
  }

  /** The first revision of which this node has heard two accounts. */
  public OptionalInt disputed() {
    return disputed;
  }

  /**
   * The first revision that is disputed here, or that a node with these digests knows otherwise.
   */
  public OptionalInt disputedWith(List<Long> theirs) {
    return IntStream.concat(disputed.stream(), differingFrom(theirs)).min();
  }

  private IntStream differingFrom(List<Long> theirs) {
    List<Long> own = known.digests;
    return IntStream.rangeClosed(1, Math.min(own.size(), theirs.size()))
        .filter(revision -> !own.get(revision - 1).equals(theirs.get(revision - 1)));
  }

  /** The last revision before a disputed one. */
  public Schema before(int disputedRevision) {
    List<Schema> revisions = known.revisions;
    return revisions.get(Math.min(disputedRevision, revisions.size()) - 1);
  }

  /** Takes them only if they reach further than what it knows, and agree with a depot's log. */
  public synchronized void learn(SchemaChanges changes) {
    if (!changes.equals(lastHeard)) {
      lastHeard = changes;
      hear(changes, false);
    }
  }

  /** The same for the account of this node's own log, which outranks any other. */
  public synchronized void learnFromLog(SchemaChanges changes) {
    hear(changes, true);
    logged = Math.max(logged, Math.min(changes.revision(), known.changes.revision()));
  }

  private void hear(SchemaChanges changes, boolean isOfTheLog) {
    if (changes.equals(known.changes)) {
      return;
    }
    List<Long> digests = changes.digests();
    OptionalInt differing = differingFrom(digests).min();
    disputed = disputedWith(digests);
    if (differing.isPresent() && differing.getAsInt() <= logged) {
      return;
    }
    boolean outranks = isOfTheLog && differing.isPresent();
    if (outranks || changes.revision() > known.changes.revision()) {
      List<Schema> revisions = changes.revisions(founding());
      if (keepsProtection(revisions.getLast())) {
        known = new Known(changes, revisions, digests);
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
    return new KnownSchema(
        new Known(
            changes, now.revisions.subList(0, revision + 1), now.digests.subList(0, revision)),
        disputed);
  }
}
