package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.node.RunawayGuard;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A program at this depot. What it derives from a prefix of the log is a set that the prefix alone
 * decides, so a position in the log means the same at every member, after any restart.
 *
 * <p>Most programs can match nothing here, or only read shared extracts, and have no engine.
 */
final class Program implements PartContext {
  private static final long UNKNOWN = -1;

  /** Guards up to this size are no more than the program's place in the catalog. */
  private static final long SMALL_GUARD_BYTES = 1 << 10;

  /** One of its sends, and the engine that it needs if the extract is too heavy to share. */
  static final class Read {
    final int send;
    final SharedExtract extract;

    private @Nullable StatelessPart alone;

    Read(int send, SharedExtract extract) {
      this.send = send;
      this.extract = extract;
    }
  }

  /** Whether it is kept out of the packs for its cost. Only {@link Extracts} changes this. */
  boolean isSetAside;

  private final Deployment deployment;
  private final Works works;
  private final Parts parts;
  private final List<Read> reads;
  private final @Nullable StatefulPart stateful;
  private @Nullable RunawayGuard guard;
  private long first = UNKNOWN;

  Program(Deployment deployment, Outline outline, Works works, Parts parts) {
    this.deployment = deployment;
    this.works = works;
    this.parts = parts;
    var possible = new ArrayList<Read>();
    for (var extract : outline.extracts()) {
      parts
          .extracts()
          .add(extract.form(), this)
          .ifPresent(shared -> possible.add(new Read(extract.send(), shared)));
    }
    reads = List.copyOf(possible);
    stateful = outline.remainder().flatMap(left -> StatefulPart.of(left, works, this)).orElse(null);
  }

  @Override
  public long id() {
    return deployment.id();
  }

  @Override
  public long mark() {
    return deployment.mark();
  }

  @Override
  public long since() {
    // A reference's row of any age may still hold.
    return works.siteStreams().areReferences() ? Time.NEVER : deployment.since();
  }

  @Override
  public long neededFrom() {
    return works.siteStreams().areReferences() ? deployment.firstRead() : since();
  }

  /** Whether it derives anything from this site's facts, apart from its arrangements. */
  boolean readsHere() {
    return !reads.isEmpty() || stateful != null;
  }

  String author() {
    return deployment.author();
  }

  List<Read> reads() {
    return reads;
  }

  @Nullable StatefulPart stateful() {
    return stateful;
  }

  /** Counts its guards against its room, which may stop it or another. Returns their size. */
  long weighGuards() {
    long bytes = stateful == null ? 0 : stateful.guard().bytes();
    for (Read read : reads) {
      bytes += read.extract.guard().bytes();
    }
    if (bytes > SMALL_GUARD_BYTES) {
      guard().keepsRules(bytes);
      weigh();
    }
    return bytes;
  }

  /** Whether it derives nothing from the entries before the first that reaches its since. */
  boolean startsAtSince() {
    return stateful == null || stateful.needsAFact();
  }

  /** Whether {@link #first} needs no search of the log. */
  boolean hasFoundFirst() {
    return first >= works.log().start();
  }

  /** It derives nothing from the entries before this one. */
  long first() {
    if (!readsHere()) {
      return works.log().length();
    }
    if (first < works.log().start()) {
      first = startsAtSince() ? works.log().firstFor(since()) : works.log().start();
    }
    return first;
  }

  /** A twin that is before this position lacks something that can no longer be derived. */
  long servedFrom() {
    if (works.log().hasAllSince(neededFrom()) || !readsHere()) {
      return 0;
    }
    return Math.max(
        works.log().wholeFrom(), stateful == null ? 0 : stateful.derivations().keptFrom());
  }

  StatelessPart alone(Read read) {
    if (read.alone == null) {
      parts.dropLoneEnginesOfStopped();
      read.alone =
          new StatelessPart(works, read.extract.form(), read.send, this, parts.loneEntries());
    }
    return read.alone;
  }

  /**
   * A reader has taken all that follows from an entry. Where room is short, a program that keeps no
   * state then gives back what its lone engines have taken.
   */
  void passedEntry() {
    if (stateful == null
        && guard != null
        && parts.loneEntries().isRoomShort()
        && lone().anyMatch(StatelessPart::hasGrown)
        && lone().allMatch(StatelessPart::isIdle)) {
      lone().forEach(StatelessPart::shed);
      guard.release();
      var _ = weighGuards();
      weigh();
    }
  }

  /** Gives time to the extracts that it evaluates alone. */
  void workAlone() {
    lone().forEach(StatelessPart::work);
  }

  Optional<String> stopped() {
    return guard == null ? Optional.empty() : guard.stopped();
  }

  /** Whether health waits for it to catch up. */
  boolean isAwaited() {
    return guard == null || (guard.stopped().isEmpty() && !guard.strains());
  }

  /** Of its own engines. */
  long undefinedResults() {
    long count = stateful == null ? 0 : stateful.undefinedResults();
    for (Read read : reads) {
      count += read.alone == null ? 0 : read.alone.undefinedResults();
    }
    return count;
  }

  /** Only once it is stopped. */
  void dropLoneEngines() {
    lone().forEach(StatelessPart::drop);
    guard().letGoOfPages();
  }

  /** Gives up its engines, and its part in the extracts. */
  void release() {
    lone().forEach(StatelessPart::drop);
    reads.forEach(read -> parts.extracts().remove(read.extract, this));
    if (stateful != null) {
      stateful.drop();
    }
    if (guard != null) {
      guard.release();
    }
  }

  @Override
  public RunawayGuard guard() {
    if (guard == null) {
      guard = parts.guard(this, deployment);
    }
    return guard;
  }

  @Override
  public long turn() {
    return parts.turn();
  }

  @Override
  public void wake() {
    parts.wake(this);
  }

  @Override
  public void weigh() {
    long bytes = stateful == null ? 0 : stateful.bytes();
    for (Read read : reads) {
      bytes += read.alone == null ? 0 : read.alone.bytes();
    }
    guard().weigh(bytes);
  }

  @Override
  public void stored(long bytes) {
    parts.derivationGuard().wrote(this, bytes);
  }

  private Stream<StatelessPart> lone() {
    return reads.stream().flatMap(read -> Stream.ofNullable(read.alone));
  }
}
