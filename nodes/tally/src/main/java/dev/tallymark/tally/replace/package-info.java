/**
 * Gives programs new versions at an event time, one at a time or all that read a static relation.
 * {@link dev.tallymark.tally.replace.Cutover} has the protocol.
 */
package dev.tallymark.tally.replace;
