package dev.tallymark.node.link;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * How a twin opens a flow from a depot: the programs that it runs, and what it has of each. The
 * flow's seals speak of these programs and no others, so none can be sealed empty unheard of (I3).
 *
 * @param furthest the most of the log that the twin's node has seen, which after a restart may be
 *     more than the twin has
 * @param fingerprint of the blinding key that the depot must have, if the catalog records one
 * @param schemaDigests of the additions to the schema, as the twin knows them
 */
public record Order(
    List<Long> programs,
    Reigns reigns,
    Coverage have,
    LogPoint furthest,
    RowOrder rows,
    OptionalLong fingerprint,
    List<Long> schemaDigests) {
  /**
   * An id that stands for all of a twin's programs with an empty outline. Nothing is derived for
   * it, so every depot can seal it without the catalog, and no depot hears when one comes or goes.
   */
  public static final long STORE_READERS = Deployment.NO_ID;

  public Order(
      List<Long> programs, Reigns reigns, Coverage have, LogPoint furthest, RowOrder rows) {
    this(programs, reigns, have, furthest, rows, OptionalLong.empty(), List.of());
  }

  public Order(List<Long> programs, Reigns reigns, Coverage have) {
    this(programs, reigns, have, LogPoint.START, RowOrder.NONE);
  }

  /** Every point of the depot's log that the twin knows to be committed. */
  public Stream<LogPoint> points() {
    return Stream.concat(
        Stream.of(furthest), Stream.concat(reaches(), rows.reaches()).map(Reach::point));
  }

  /** A program of the depot's by whose id the twin means another. */
  public Optional<Deployment> clashWith(Fleet own) {
    return own.programs().values().stream()
        .filter(program -> !reigns.agreeWith(program) && programs.contains(program.id()))
        .findFirst();
  }

  public Order having(Coverage other) {
    return new Order(programs, reigns, other, furthest, rows, fingerprint, schemaDigests);
  }

  public Order withRows(RowOrder other) {
    return new Order(programs, reigns, have, furthest, other, fingerprint, schemaDigests);
  }

  public Order requiringKey(OptionalLong key) {
    return new Order(programs, reigns, have, furthest, rows, key, schemaDigests);
  }

  public Order underSchema(List<Long> digests) {
    return new Order(programs, reigns, have, furthest, rows, fingerprint, digests);
  }

  /** A quick test, which spares nearly every {@link #clashWith}. */
  public boolean mayClashWith(List<Reigns.Span> own) {
    return programs.stream()
        .filter(id -> id != STORE_READERS)
        .limit(1)
        .anyMatch(least -> !own.stream().allMatch(span -> reigns.agreeWith(span, least)));
  }

  /** The greatest id that it names, of a program or of an arrangement's reader. */
  public long newestProgram() {
    return Stream.concat(
            Stream.of(programs), rows.arrangements().stream().map(RowOrder.Wanted::readers))
        .mapToLong(ids -> ids.isEmpty() ? STORE_READERS : ids.getLast())
        .max()
        .orElseThrow();
  }

  /** Where its programs are. */
  public Stream<Reach> reaches() {
    ProgramSet ordered = ProgramSet.of(programs);
    Coverage own = have.retain(ordered);
    return own.listed().size() < ordered.size() ? own.reaches() : own.places().stream();
  }

  public byte[] encode() {
    var out = ProgramSet.of(programs).write(new Out());
    reigns.write(out);
    have.write(out);
    furthest.write(out);
    rows.write(out);
    out.flag(fingerprint.isPresent());
    fingerprint.ifPresent(out::fixed);
    if (!schemaDigests.isEmpty()) {
      out.list(schemaDigests, (digest, o) -> o.fixed(digest));
    }
    return out.toBytes();
  }

  public static Order decode(byte[] bytes) {
    return decode(bytes, ProgramSet.NONE);
  }

  /** Quicker if its programs are the likely ones. */
  public static Order decode(byte[] bytes, ProgramSet likely) {
    var in = new In(bytes);
    return new Order(
        ProgramSet.read(in, likely),
        Reigns.read(in),
        Coverage.read(in),
        LogPoint.read(in),
        RowOrder.read(in),
        in.flag() ? OptionalLong.of(in.fixed()) : OptionalLong.empty(),
        in.hasMore() ? in.list(In::fixed) : List.of());
  }
}
