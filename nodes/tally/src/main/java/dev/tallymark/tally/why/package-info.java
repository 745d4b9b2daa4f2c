/**
 * Explains why a row is an answer, or is not. Nothing is recorded for this in advance, and nothing
 * here evaluates a rule. It writes small programs, called probes, and runs them as questions. So an
 * explanation shows only what its reader could have had from a program of their own.
 */
package dev.tallymark.tally.why;
