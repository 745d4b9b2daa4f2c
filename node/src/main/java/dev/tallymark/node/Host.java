package dev.tallymark.node;

import java.util.random.RandomGenerator;

/**
 * All that a node has of the world. The server hands it real parts and the simulator fake ones.
 * Each state machine stays on one thread.
 *
 * @param random differs with each start, so a name drawn from it is fresh even on an old disk
 */
public record Host(
    String name,
    Clock clock,
    RandomGenerator random,
    Network network,
    Disk disk,
    Threads threads) {}
