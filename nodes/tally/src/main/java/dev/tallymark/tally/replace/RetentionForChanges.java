package dev.tallymark.tally.replace;

import java.util.OptionalLong;

/**
 * What a change of a program would read.
 *
 * @param millis empty if that is all facts
 * @param handsWaitsOver whether the facts that the fleet keeps are enough even so
 */
public record RetentionForChanges(OptionalLong millis, boolean handsWaitsOver) {}
