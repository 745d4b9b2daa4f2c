package dev.tallymark.flink.job;

/**
 * What was tuned. The rest is in {@code config.yaml}.
 *
 * @param bufferMillis how long a network buffer may wait to fill
 * @param closesAsData whether the regional count keeps each depot's close itself
 * @param fetchMillis how long a broker gathers records for one fetch, or 0 to reply at once
 */
public record Tuning(
    int parallelism,
    int bufferMillis,
    boolean eagerTimers,
    boolean closesAsData,
    int checkpointSeconds,
    int fetchMillis) {}
