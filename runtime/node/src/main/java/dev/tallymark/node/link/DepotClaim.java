package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import java.util.List;

/**
 * What a depot's seal claims.
 *
 * @param length of its log, which tells how much of a backfill is left. It is sent only with one,
 *     or if it is late.
 * @param current whether every program that the depot can run has reached the end of its log
 * @param late whether the programs at the usual place are far behind the end of its log
 * @param backfilling the others that it runs and that are far behind. This flow does not move them.
 * @param holding what candidates that are pending at the depot itself wait for
 * @param suspended why the depot has stopped evaluating some programs
 * @param undefined how often a functor had no value, for the few programs where one had none
 * @param rows what it claims of the twin's arrangements
 * @param amendments how many the flow's order has had. It speaks of what was ordered then (I3).
 */
public record DepotClaim(
    Coverage coverage,
    long length,
    boolean current,
    boolean late,
    List<Long> backfilling,
    List<Holding> holding,
    List<Suspended> suspended,
    List<Undefined> undefined,
    RowClaim rows,
    long amendments) {
  /** For a flow whose order has not been amended. */
  public DepotClaim(
      Coverage coverage,
      long length,
      boolean current,
      boolean late,
      List<Long> backfilling,
      List<Holding> holding,
      List<Suspended> suspended,
      List<Undefined> undefined,
      RowClaim rows) {
    this(coverage, length, current, late, backfilling, holding, suspended, undefined, rows, 0);
  }

  /** For a flow that has ordered no arrangement. */
  public DepotClaim(
      Coverage coverage,
      long length,
      boolean current,
      boolean late,
      List<Long> backfilling,
      List<Holding> holding,
      List<Suspended> suspended,
      List<Undefined> undefined) {
    this(
        coverage, length, current, late, backfilling, holding, suspended, undefined, RowClaim.NONE);
  }

  public record Undefined(long program, long count) {}

  public record Holding(long program, int stream, long needed) {}

  /** Of a backfill flow, which says only how far it has come and whether that is the end. */
  public static DepotClaim ofBackfill(Coverage coverage, boolean ended) {
    return new DepotClaim(coverage, 0, ended, false, List.of(), List.of(), List.of(), List.of());
  }

  /**
   * What it says to a twin that now runs other programs. It says nothing of those {@code added}, so
   * they stay where the flow's {@code last} claim had them. That need not be the log's start:
   * {@link Order#STORE_READERS} can come back before the depot has confirmed that it left.
   */
  public DepotClaim forPrograms(ProgramSet running, ProgramSet added, Coverage last) {
    return new DepotClaim(
        coverage.retain(running).with(added, Reach.START).advance(added, last),
        length,
        current && added.isEmpty(),
        late,
        ProgramSet.of(backfilling).intersection(running),
        holding,
        suspended,
        undefined.stream().filter(one -> running.has(one.program)).toList(),
        rows,
        amendments);
  }

  /** Refuses a claim that does not fit a schema of so many streams. */
  public DepotClaim ofStreams(int streams) {
    return ofStreams(streams, streams);
  }

  /** The same for a schema that has grown. The depot may have heard of more of that, or less. */
  public DepotClaim ofStreams(int founding, int streams) {
    boolean fits = coverage.usual().fits(founding) && rows.fits(founding);
    for (Reach reach : coverage.places()) {
      fits &= reach.fits(founding);
    }
    for (Holding one : holding) {
      fits &= one.stream < streams;
    }
    if (!fits) {
      throw new In.Malformed("a seal of other streams");
    }
    return this;
  }

  /** With all its lists, as the first seal of a flow has it. */
  public byte[] encode() {
    return new ClaimCodec().encode(this, 1, 0);
  }

  /** For a claim that has all its lists. */
  public static DepotClaim decode(byte[] bytes) {
    return new ClaimCodec().decode(bytes);
  }
}
