/** A load for tally nodes alone: thousands of programs, and the seals of hundreds of depots. */
package dev.tallymark.cli.crowd;
