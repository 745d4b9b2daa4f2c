package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.Optional;

/**
 * What the catalog knows of a site that is silent or lost.
 *
 * @param lacks a part of the log that a tally node has seen and the site's disks do not have, so
 *     they are old copies. No pair serves until its log passes through this point.
 * @param closedAhead its last close ahead of the clock
 */
public record SiteStatus(
    Optional<LogPoint> lacks, Optional<ClosedAhead> closedAhead, Optional<WriteOff> writeOff) {
  public static final SiteStatus ORDINARY =
      new SiteStatus(Optional.empty(), Optional.empty(), Optional.empty());

  private static final int LACKS_TAG = 1;
  private static final int CLOSED_AHEAD_TAG = 2;
  private static final int WRITE_OFF_TAG = 3;

  SiteStatus lacking(Optional<LogPoint> point) {
    return new SiteStatus(point, closedAhead, writeOff);
  }

  SiteStatus with(ClosedAhead ahead) {
    return new SiteStatus(lacks, Optional.of(ahead), writeOff);
  }

  SiteStatus with(WriteOff written) {
    return new SiteStatus(lacks, closedAhead, Optional.of(written));
  }

  public void write(Out out) {
    new TaggedFields()
        .putIfPresent(LACKS_TAG, lacks, LogPoint::write)
        .putIfPresent(CLOSED_AHEAD_TAG, closedAhead, ClosedAhead::write)
        .putIfPresent(WRITE_OFF_TAG, writeOff, WriteOff::write)
        .write(out);
  }

  public static SiteStatus read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    return new SiteStatus(
        fields.get(LACKS_TAG, LogPoint::read),
        fields.get(CLOSED_AHEAD_TAG, ClosedAhead::read),
        fields.get(WRITE_OFF_TAG, WriteOff::read));
  }
}
