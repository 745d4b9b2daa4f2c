package dev.tallymark.server.http;

import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ReadRights;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.view.TwinView;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * How far the streams that programs read should be closed by the time of day. Sites that all stand
 * still together are level with each other, and so is the office with itself.
 */
final class DueCloses {
  /** Longer than a failover, and than the grace after it. */
  private static final long PATIENCE_MILLIS = 15_000;

  private final Fleet fleet;
  private final OptionalLong allowance;
  private final long now;
  private final Map<String, Boolean> read = new HashMap<>();

  DueCloses(Fleet fleet, Genesis genesis, long now) {
    this.fleet = fleet;
    this.now = now;
    allowance =
        Stream.of(
                ClosingClock.allowanceOf(fleet, genesis),
                genesis.foundingAllowanceMillis(),
                genesis.liveAllowanceMillis())
            .flatMapToLong(OptionalLong::stream)
            .findFirst();
  }

  /** No close is due in a fleet that has never followed the time of day. */
  long of(String stream) {
    return allowance.isPresent() && isRead(stream) ? now - allowance.getAsLong() : Time.NEVER;
  }

  /** Whether the close stands still, well behind its time. A site may have its own allowance. */
  boolean isOverdue(String stream, TwinView.Close close, OptionalLong ownAllowance) {
    return allowance.isPresent()
        && close.stillMillis() > PATIENCE_MILLIS
        && close.mark().through()
            < now - ownAllowance.orElse(allowance.getAsLong()) - PATIENCE_MILLIS
        && isRead(stream);
  }

  boolean isRead(String stream) {
    return read.computeIfAbsent(
        stream,
        _ ->
            fleet.programs().values().stream()
                .anyMatch(program -> ReadRights.reads(program.source(), stream)));
  }
}
