package dev.tallymark.simulator;

import java.util.Optional;
import java.util.SortedMap;

/**
 * How one seed went.
 *
 * @param failure the promise that was broken, or what a node threw
 * @param fired the faults that really took effect
 * @param seen how much of each thing of interest happened
 * @param trace equal for two runs only if they were the same, message for message
 */
public record Report(
    long seed,
    Shape shape,
    Optional<Throwable> failure,
    SortedMap<String, Long> fired,
    SortedMap<String, Long> seen,
    long trace) {}
