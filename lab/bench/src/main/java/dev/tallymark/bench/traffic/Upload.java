package dev.tallymark.bench.traffic;

import java.util.List;

/**
 * What one scanner sends to its depot at one time. No fact is in two uploads.
 *
 * @param time when it is sent, in event time
 * @param late whether the scanner was offline, so that the depot may have closed the facts' time
 * @param facts never empty, of any streams, and in no order
 */
public record Upload(String depot, long time, boolean late, List<Fact> facts) {}
