package dev.tallymark.tally.replace;

import java.util.OptionalLong;

/**
 * What a change of a program would read.
 *
 * @param millis empty if that is all facts
 * @param expiry what it means that some of those are gone
 */
public record RetentionForChanges(OptionalLong millis, Expiry expiry) {
  public enum Expiry {
    /** The shards hand the open waits over. */
    IS_HARMLESS,
    /** A change passes unless an expired fact names a deadline that is still ahead. */
    MUST_FOLLOW_DEADLINES,
    BARS_CHANGES
  }
}
