/** A whole cluster in one thread, replayable from a seed. */
package dev.tallymark.simulator;
