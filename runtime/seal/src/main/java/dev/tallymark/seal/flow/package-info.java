/**
 * Flows: numbered messages, and the seals that count them (I3). Bodies and claims are opaque here,
 * and there is no I/O and no clock. {@code lab/models/seal.pml} checks the same protocol
 * exhaustively.
 */
package dev.tallymark.seal.flow;
